#pragma once

// The maintenance requests that a server passes on to an authority, or to the content store.

#include "common/base/task.h"
#include "server/maintenance/maintenance_environment.h"

namespace fieldlock {

Task<MaintenanceResult> forward_request(const MaintenanceEnvironment& environment, CollectionRequest request);
Task<MaintenanceResult> forward_request(const MaintenanceEnvironment& environment, MarkerRequest request);

}  // namespace fieldlock
