#pragma once

// Descriptions for logs and terminals. Text that a client chose is quoted and escaped.

#include <string>
#include <string_view>

#include "fieldlock/monitoring.h"

namespace fieldlock {

[[nodiscard]] std::string format_client_id(std::uint64_t id);
[[nodiscard]] std::string describe_client(const ClientDescription& client);
[[nodiscard]] std::string describe_holder(const LockHolder& holder);
[[nodiscard]] std::string describe_slow_operation(const SlowOperation& operation);

[[nodiscard]] std::string_view get_wait_reason_name(WaitReason reason);
[[nodiscard]] std::string_view get_holder_kind_name(HolderKind kind);
[[nodiscard]] std::string_view get_lock_state_name(LockState state);
/// Returns "name" for Groups::none.
[[nodiscard]] std::string_view get_lock_name(Groups group);

}  // namespace fieldlock
