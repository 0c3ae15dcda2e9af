#pragma once

#include "fieldlock/client.h"

namespace fieldlock::client {

/// If `error` rejects an argument of `request` and has no message, adds one that names the argument. Results
/// carry only a status, so the cause is derived from the request.
void explain_argument_error(const AnyRequest& request, Error& error);

}  // namespace fieldlock::client
