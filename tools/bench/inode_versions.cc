#include "bench/inode_versions.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace fieldlock::bench {

InodeVersions::Writes InodeVersions::export_writes() const {
  const std::lock_guard lock{mutex_};
  return {{newest_versions_.begin(), newest_versions_.end()}, {floors_.begin(), floors_.end()}, unapplied_};
}

void InodeVersions::import_writes(const Writes& writes) {
  const std::lock_guard lock{mutex_};
  for (std::size_t index = 0; index < field_count; ++index) {
    newest_versions_.at(index) = writes.newest_versions.at(index);
    floors_.at(index) = writes.floors.at(index);
  }
  unapplied_ = writes.unapplied;
  has_failures_ = !unapplied_.empty();
}

InodeVersions::Write InodeVersions::begin_write(Field field) {
  const std::lock_guard lock{mutex_};
  const std::uint32_t version = ++newest_versions_.at(std::to_underlying(field));
  unapplied_.push_back({field, State::pending, version});
  const auto oldest = std::ranges::find_if(unapplied_, [&](const Unapplied& write) {
    return write.field == field && write.state == State::pending;
  });
  return {field, version, oldest->version};
}

void InodeVersions::end_write(const Write& write, Outcome outcome) {
  const std::lock_guard lock{mutex_};
  const auto entry = std::ranges::find_if(unapplied_, [&](const Unapplied& candidate) {
    return candidate.field == write.field && candidate.version == write.version;
  });
  if (outcome == Outcome::applied) {
    unapplied_.erase(entry);
    auto& floor = floors_.at(std::to_underlying(write.field));
    floor = std::max(floor.load(), write.oldest_concurrent_version);
  } else {
    entry->state = outcome == Outcome::unknown ? State::unknown : State::rejected;
    has_failures_ = true;
  }
}

VersionFloors InodeVersions::get_floors() const {
  VersionFloors floors;
  std::ranges::copy(floors_, floors.begin());
  return floors;
}

Violation InodeVersions::check_read(Field field, const VersionFloors& floors, std::uint64_t code,
                                    std::uint64_t modulus) const {
  if (foreign_fields_[std::to_underlying(field)]) return std::nullopt;
  const std::uint32_t floor = floors.at(std::to_underlying(field));
  const std::uint32_t newest = newest_versions_.at(std::to_underlying(field));
  for (std::uint64_t version = code; version <= newest; version += modulus) {
    if (version >= floor ? !has_failed(field, version, State::rejected)
                         : has_failed(field, version, State::unknown)) {
      return std::nullopt;
    }
  }
  constexpr std::array<std::string_view, field_count> names{"mode", "owner", "size", "xattr"};
  return fmt::format("{} has version code {}; expected a write from version {} to {} that was not rejected",
                     names.at(std::to_underlying(field)), code, floor, newest);
}

bool InodeVersions::has_failed(Field field, std::uint64_t version, State state) const {
  if (!has_failures_) return false;
  const std::lock_guard lock{mutex_};
  return std::ranges::any_of(unapplied_, [&](const Unapplied& write) {
    return write.field == field && write.version == version && write.state == state;
  });
}

}  // namespace fieldlock::bench
