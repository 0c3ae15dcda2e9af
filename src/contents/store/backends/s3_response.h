#pragma once

#include <string>

#include "common/protocol/store_location.h"
#include "contents/store/backends/http_client.h"
#include "contents/store/store_request.h"

namespace fieldlock {

/// Converts the answer to `request`, and checks that it has the form that S3 specifies.
[[nodiscard]] StoreResult<StoreReply> parse_s3_response(const StoreLocation& location,
                                                        const StoreRequest& request, HttpResponse response);

}  // namespace fieldlock
