#include "common/protocol/mutation_weight.h"

#include <span>

#include "common/base/encoded_size.h"
#include "common/base/overloaded.h"

namespace fieldlock {

std::size_t count_variable_bytes(const Mutation& mutation) {
  const std::size_t operation_bytes =
      std::visit(Overloaded{
                     [](const SetXattrOperation& operation) { return operation.xattr.value.size(); },
                     [](const SymlinkOperation& operation) { return operation.link_target.size(); },
                     [](const auto& operation) { return get_max_encoded_size(operation); },
                 },
                 mutation.operation);
  return operation_bytes + std::span{mutation.credentials.supplementary_gids}.size_bytes() +
         std::span{mutation.fences}.size_bytes() + std::span{mutation.lock_fences}.size_bytes() +
         std::span{mutation.retained_sequences}.size_bytes();
}

}  // namespace fieldlock
