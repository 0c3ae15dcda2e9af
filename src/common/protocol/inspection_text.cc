#include "common/protocol/inspection_text.h"

#include <fmt/format.h>

#include <array>

#include "common/json/enum_names.h"

namespace fieldlock {
namespace {

template <class Enum, class... Names>
std::string_view select_name(Enum value, const Names&... names) {
  static_assert(sizeof...(names) == std::to_underlying(Enum::last) + 1);
  return std::array{std::string_view{std::data(names)}...}.at(std::to_underlying(value));
}

}  // namespace

std::string format_client_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::string describe_client(const ClientDescription& client) {
  if (client.id == 0) return "a server";
  if (!client.process) return fmt::format("client {} (no session)", format_client_id(client.id));
  return fmt::format("client {} ({:?}, pid {} on {:?}, user {:?})", format_client_id(client.id),
                     client.process->program, client.process->pid, client.process->host,
                     client.process->user);
}

std::string describe_holder(const LockHolder& holder) {
  const std::string_view mode = holder.is_exclusive ? "exclusive" : "shared";
  const std::string_view recall = holder.is_recalled ? "recalled " : "";
  switch (holder.kind) {
    case HolderKind::explicit_lock:
      return fmt::format("{} explicit lock of {}", mode, describe_client(holder.client));
    case HolderKind::transaction:
      return fmt::format("{} transaction lock of {}", mode, describe_client(holder.client));
    case HolderKind::grant:
      return fmt::format("{}grant of {} via server {}, lease ends in {} ms", recall,
                         describe_client(holder.client), holder.server, holder.lease_remaining_ms);
    case HolderKind::cached_value:
      break;
  }
  return fmt::format("{}replica on server {}", recall, holder.server);
}

std::string describe_slow_operation(const SlowOperation& operation) {
  return fmt::format("{} {:?} by uid {} of {} has waited {} ms for {}: {}", operation.operation,
                     operation.path, operation.uid, describe_client(operation.client), operation.age_ms,
                     get_wait_reason_name(operation.reason), operation.detail);
}

std::string_view get_wait_reason_name(WaitReason reason) {
  return select_name(reason, "recall", "explicit_lock", "transaction_lock", "grant_recovery", "commit",
                     "disk", "leader", "other");
}

std::string_view get_holder_kind_name(HolderKind kind) {
  return select_name(kind, "explicit_lock", "transaction", "grant", "replica");
}

std::string_view get_lock_state_name(LockState state) {
  return select_name(state, "unknown", "recovering", "shared", "recalling", "fencing", "exclusive", "cooling",
                     "scattered", "gathering");
}

std::string_view get_lock_name(Groups group) { return group == Groups::none ? "name" : get_enum_name(group); }

}  // namespace fieldlock
