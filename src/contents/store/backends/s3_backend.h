#pragma once

#include <memory>

#include "contents/store/backends/store_backend.h"

namespace fieldlock {

/// Returns a store in a bucket of an S3 service. Requests are in path style, and all name the first endpoint
/// as their host, so that a signature holds at every endpoint.
[[nodiscard]] std::shared_ptr<StoreBackend> open_s3_backend(const StoreConfig& config);

}  // namespace fieldlock
