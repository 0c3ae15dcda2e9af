#include "mount/operations/quota_usage.h"

#include <algorithm>
#include <optional>

namespace fieldlock::mount {
namespace {

struct Capacity {
  std::uint64_t limit = 0;
  std::uint64_t free_count = 0;
};

std::optional<Capacity> find_tightest(std::span<const Quota> quotas,
                                      std::optional<std::uint64_t> Quota::* limit_field,
                                      std::uint64_t Quota::* count_field) {
  std::optional<Capacity> tightest;
  for (const Quota& quota : quotas) {
    const std::optional<std::uint64_t> limit = quota.*limit_field;
    if (!limit) continue;
    const Capacity capacity{*limit, *limit - std::min(*limit, quota.*count_field)};
    if (!tightest || capacity.free_count < tightest->free_count) tightest = capacity;
  }
  return tightest;
}

}  // namespace

void apply_quotas(struct statvfs& usage, std::span<const Quota> quotas) {
  if (const std::optional<Capacity> bytes = find_tightest(quotas, &Quota::byte_limit, &Quota::byte_count)) {
    // df omits a file system without blocks.
    usage.f_blocks = std::max<std::uint64_t>(bytes->limit / usage.f_frsize, 1);
    usage.f_bfree = bytes->free_count / usage.f_frsize;
    usage.f_bavail = std::min(usage.f_bavail, usage.f_bfree);
  }
  if (const std::optional<Capacity> files = find_tightest(quotas, &Quota::file_limit, &Quota::file_count)) {
    usage.f_files = files->limit;
    usage.f_ffree = usage.f_favail = files->free_count;
  }
}

}  // namespace fieldlock::mount
