#include "server/namespace/mutation_planner.h"

namespace fieldlock {

Status plan_operation(MutationPlanner& /*planner*/, const ContentOperation& /*operation*/) {
  return Status::not_supported;
}

}  // namespace fieldlock
