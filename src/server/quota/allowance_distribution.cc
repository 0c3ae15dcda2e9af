#include "server/quota/allowance_distribution.h"

#include <algorithm>

namespace fieldlock {
namespace {

// No namespace reaches these, and no sum or product below overflows with them.
constexpr std::uint64_t max_file_limit = std::uint64_t{1} << 60U;
constexpr __int128 max_byte_limit = __int128{1} << 100U;

Usage get_limits(const QuotaDefinition& quota) {
  return Usage::make(std::min(quota.file_limit.value_or(max_file_limit), max_file_limit),
                     quota.byte_limit ? __int128{*quota.byte_limit} : max_byte_limit);
}

Usage clamp_to_zero(const Usage& usage) {
  return Usage::combine([](__int128 count) { return std::max<__int128>(count, 0); }, usage);
}

/// A quarter of `pool` is divided evenly, so that a shard's first growth need not wait. The rest follows the
/// demand.
__int128 compute_share(__int128 pool, __int128 demand, __int128 total_demand, std::int64_t shard_count) {
  constexpr int weight_scale = 1 << 16;
  if (total_demand == 0) return pool / shard_count;
  return (pool / 4 / shard_count) +
         ((pool - (pool / 4)) * (demand * weight_scale / total_demand) / weight_scale);
}

}  // namespace

AllowanceDistribution distribute_allowance(const QuotaDefinition& quota,
                                           std::span<const AllowanceReport> reports) {
  Usage remainder = get_limits(quota);
  Usage held;
  for (const AllowanceReport& report : reports) {
    remainder -= report.usage;
    held += report.held;
  }
  AllowanceDistribution distribution{std::vector<Usage>(reports.size()), clamp_to_zero(remainder)};
  Usage pool = clamp_to_zero(remainder - held);
  Usage total_demand;
  for (std::size_t index = 0; index < reports.size(); ++index) {
    for (const Usage& need : reports[index].needs) {
      if (pool.covers(need)) {
        pool -= need;
        distribution.increases[index] += need;
      } else if (distribution.remainder.covers(need)) {
        distribution.has_unmet_need = true;
      }
    }
    total_demand += reports[index].demand + distribution.increases[index];
  }
  if (distribution.has_unmet_need) return distribution;
  const auto compute_shard_share = [&](__int128 pool_count, __int128 demand, __int128 total) {
    return compute_share(pool_count, demand, total, std::ssize(reports));
  };
  for (std::size_t index = 0; index < reports.size(); ++index) {
    Usage& increase = distribution.increases[index];
    increase += Usage::combine(compute_shard_share, pool, reports[index].demand + increase, total_demand);
  }
  return distribution;
}

}  // namespace fieldlock
