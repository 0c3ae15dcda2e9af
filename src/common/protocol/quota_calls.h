#pragma once

// The call behind the library's requests on quotas and usage.

#include <cstdint>
#include <optional>
#include <vector>

#include "fieldlock/quota_types.h"
#include "fieldlock/status.h"

namespace fieldlock {

enum class QuotaAction : std::uint8_t { get, list, get_usage, set, remove, last = remove };

/// The fields are those of GetQuota, ListQuotas, GetUsage, SetQuota and RemoveQuota.
struct QuotaCall {
  Credentials credentials;
  InodeId inode{};
  QuotaAction action = QuotaAction::get;
  std::optional<std::uint64_t> file_limit;
  std::optional<std::uint64_t> byte_limit;
  std::uint64_t change_id = 0;  ///< Random. The copies of a change share it.

  [[nodiscard]] bool is_change() const { return action >= QuotaAction::set; }
};

struct QuotaResult {
  Status status = Status::ok;
  std::vector<Quota> quotas;
  std::vector<OwnerUsage> users;
  std::vector<OwnerUsage> groups;
  bool is_counting = false;  ///< Of `users` and `groups`.
};

}  // namespace fieldlock
