#pragma once

#include <span>
#include <vector>

#include "common/protocol/quota_messages.h"

namespace fieldlock {

struct AllowanceDistribution {
  std::vector<Usage> increases;  ///< One for each report.
  Usage remainder;               ///< The limit minus the usage, and at least zero.
  /// A need is within `remainder`, but the allowances that the shards have kept leave too little for it.
  bool has_unmet_need = false;
};

/// Divides what the limits leave beyond the usage and the holdings of all shards. The needs come first.
[[nodiscard]] AllowanceDistribution distribute_allowance(const QuotaDefinition& quota,
                                                         std::span<const AllowanceReport> reports);

}  // namespace fieldlock
