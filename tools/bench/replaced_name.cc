#include "bench/replaced_name.h"

#include <algorithm>

namespace fieldlock::bench {

void ReplacedName::begin_replacement(InodeId inode) {
  const std::lock_guard lock{mutex_};
  replacements_[inode] = {.start_time = ++clock_};
}

void ReplacedName::end_replacement(InodeId inode, Outcome outcome) {
  const std::lock_guard lock{mutex_};
  if (outcome == Outcome::rejected) replacements_.erase(inode);
  if (outcome != Outcome::applied) return;
  Replacement& replacement = replacements_[inode];
  replacement.end_time = ++clock_;
  floor_ = std::max(floor_, replacement.start_time);
}

ReplacedName::Time ReplacedName::begin_read() const {
  const std::lock_guard lock{mutex_};
  return floor_;
}

Violation ReplacedName::check_read(Time floor, InodeId inode) const {
  const std::lock_guard lock{mutex_};
  const auto replacement = replacements_.find(inode);
  if (replacement == replacements_.end())
    return has_foreign_writers_ ? Violation{} : "the inode was never renamed to the name";
  return replacement->second.end_time < floor ? "the inode had been replaced before the call" : Violation{};
}

}  // namespace fieldlock::bench
