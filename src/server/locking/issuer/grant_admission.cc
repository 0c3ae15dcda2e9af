#include "server/locking/issuer/grant_admission.h"

#include <xxhash.h>
#include <algorithm>
#include <array>
#include <span>
#include <utility>

namespace fieldlock {
namespace {

/// A shard grants keys at their first read at this rate, in bursts of up to a second.
constexpr Duration free_admission_cost = 2ms;
constexpr Duration free_admission_burst = 1s;
/// In a nearly full table each new key costs an eviction, so only keys that are read again enter, at this
/// rate.
constexpr Duration evicting_admission_cost = 5ms;
constexpr std::size_t recent_read_count = 8192;
/// A key replaces a random one of this many recent reads. With one slot per key, two keys that share it and
/// are read in turn would never be granted.
constexpr std::size_t recent_read_set_size = 4;
constexpr std::size_t recent_unlink_count = 1024;
constexpr Duration recent_unlink_duration = 5s;

std::size_t hash_directory(InodeId directory) {
  return XXH3_64bits(&directory, sizeof(directory)) % recent_unlink_count;
}

/// Returns the first index of the set of `key` among the recent reads, and its tag.
std::pair<std::size_t, std::uint32_t> hash_read(const GrantKey& key) {
  const std::array<std::uint64_t, 3> fields{std::to_underlying(key.inode), std::to_underlying(key.group),
                                            key.name_hash};
  const std::uint64_t hash = XXH3_64bits(fields.data(), sizeof(fields));
  return {hash % (recent_read_count / recent_read_set_size) * recent_read_set_size,
          static_cast<std::uint32_t>(hash >> 32U)};
}

}  // namespace

bool GrantAdmission::admit(const GrantKey& key, bool is_absent_name) {
  if (locks_.contains(key)) return true;
  const TimePoint time = context_.scheduler.get_time();
  const auto take_token = [&](Duration cost) {
    free_admission_time_ = std::max(free_admission_time_, time - free_admission_burst);
    if (free_admission_time_ >= time) return false;
    free_admission_time_ += cost;
    return true;
  };
  const bool is_nearly_full = locks_.is_nearly_full();
  const bool may_precede_write =
      is_absent_name || (key.group == Groups::none && has_recent_unlink(key.inode));
  if (!is_nearly_full && !may_precede_write && take_token(free_admission_cost)) return true;
  const auto [index, tag] = hash_read(key);
  recent_read_tags_.resize(recent_read_count);
  if (is_recent_read(index, tag)) return !is_nearly_full || take_token(evicting_admission_cost);
  recent_read_tags_[index + (context_.random() % recent_read_set_size)] = tag;
  return false;
}

void GrantAdmission::record_unlink(InodeId directory) {
  recent_unlinks_.resize(recent_unlink_count);
  recent_unlinks_[hash_directory(directory)] = {directory, context_.scheduler.get_time()};
}

bool GrantAdmission::has_recent_unlink(InodeId directory) const {
  if (recent_unlinks_.empty()) return false;
  const Unlink& unlink = recent_unlinks_[hash_directory(directory)];
  return unlink.directory == directory &&
         context_.scheduler.get_time() - unlink.time < recent_unlink_duration;
}

bool GrantAdmission::is_recent_read(std::size_t index, std::uint32_t tag) const {
  return !recent_read_tags_.empty() &&
         std::ranges::count(std::span{recent_read_tags_}.subspan(index, recent_read_set_size), tag) != 0;
}

bool GrantAdmission::is_popular(const GrantKey& key) const {
  const auto [index, tag] = hash_read(key);
  return locks_.contains(key) || is_recent_read(index, tag);
}

}  // namespace fieldlock
