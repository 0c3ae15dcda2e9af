#include "bench/tracked_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace fieldlock::bench {
namespace {

constexpr std::int64_t creation_ring_size = 1U << 20U;

bool is_creation(Change change) { return change == Change::create || change == Change::create_temporary; }

}  // namespace

Violation check_presence(NameForm form, FileState before, FileState after, bool is_present) {
  const auto is_added = [form](FileState state, auto has) {
    if (form == NameForm::temporary) return (state.*has)(Change::create_temporary);
    return form == NameForm::final && ((state.*has)(Change::create) || (state.*has)(Change::publish));
  };
  const auto is_removed = [form](FileState state, auto has) {
    return (state.*has)(Change::remove) || (form == NameForm::temporary && (state.*has)(Change::publish));
  };
  if (is_present) {
    if (!is_added(after, &FileState::has_started)) return "the name exists, but was never created";
    if (is_removed(before, &FileState::has_applied))
      return "the name exists after its removal was acknowledged";
  } else if (is_added(before, &FileState::has_applied) && !is_removed(after, &FileState::has_started)) {
    return "the name is absent after its creation was acknowledged";
  }
  return std::nullopt;
}

TrackedDirectory::TrackedDirectory(Options options)
    : options_(std::move(options)),
      is_partial_(options_.process.count > 1),
      own_versions_(options_.foreign_writes.directory_fields),
      preloaded_versions_(options_.foreign_writes.preloaded_file_fields),
      oldest_index_(round_to_own_index(options_.retained_file_count)),
      next_index_(options_.process.index) {}

void TrackedDirectory::write_file_path(std::string& path, FileName name) const {
  path.assign(options_.path).push_back('/');
  options_.names.append_name(path, name);
}

std::uint64_t TrackedDirectory::allocate_file(std::size_t creator_index, bool is_link) {
  const std::uint64_t index = next_index_.fetch_add(options_.process.count);
  states_[index] = (creator_index << FileState::creator_shift) | (is_link ? FileState::link_flag : 0U);
  return index;
}

std::uint64_t TrackedDirectory::get_ranked_file(std::uint64_t rank) const {
  if (rank < options_.retained_file_count || !options_.has_cleaner) return rank;
  const std::uint64_t index = oldest_index_ + rank - options_.retained_file_count;
  return is_foreign_file(index) ? round_to_own_index(index) : index;
}

std::uint64_t TrackedDirectory::get_published_file(double fraction) const {
  const std::uint64_t first_index =
      round_to_own_index(std::max(oldest_index_.load(), options_.preload_count));
  const std::uint64_t file_count = (next_index_ - first_index) / options_.process.count;
  return first_index +
         (static_cast<std::uint64_t>(fraction * static_cast<double>(file_count)) * options_.process.count);
}

std::uint64_t TrackedDirectory::round_to_own_index(std::uint64_t index) const {
  return (options_.process.get_share(index) * options_.process.count) + options_.process.index;
}

void TrackedDirectory::add_replaced_name(InodeId inode) {
  replacements_.begin_replacement(inode);
  replacements_.end_replacement(inode, Outcome::applied);
  ++files_.additions.started;
  ++files_.additions.acknowledged;
}

std::optional<FileName> TrackedDirectory::claim_oldest_file() {
  std::uint64_t index = oldest_index_;
  while (get_file_state(index).is_released()) {
    if (!oldest_index_.compare_exchange_weak(index, index + options_.process.count)) continue;
    const FileState state = get_file_state(index);
    if (!state.has_started(Change::remove)) {
      const bool is_temporary =
          state.has_started(Change::create_temporary) && !state.has_applied(Change::publish);
      return FileName{index, is_temporary ? NameForm::temporary : NameForm::final};
    }
    index += options_.process.count;
  }
  return std::nullopt;
}

void TrackedDirectory::begin_change(std::uint64_t index, Change change) {
  const FileState state{states_[index].fetch_or(FileState::get_started_flag(change))};
  if (is_creation(change)) ++files_.additions.started;
  if (change == Change::set_first_size) bytes_.additions.started += get_first_size(index);
  if (change != Change::remove) return;
  ++files_.removals.started;
  if (state.has_applied(Change::set_first_size)) bytes_.removals.started += get_first_size(index);
}

void TrackedDirectory::end_change(std::uint64_t index, Change change, Outcome outcome, TimePoint now) {
  if (outcome == Outcome::applied) states_[index] |= FileState::get_applied_flag(change);
  if (outcome == Outcome::rejected)
    states_[index] &= static_cast<std::uint16_t>(~unsigned{FileState::get_started_flag(change)});
  if (is_creation(change) && outcome == Outcome::applied) {
    const std::int64_t ordinal = files_.additions.acknowledged++;
    if (options_.has_lag_tracking)
      creation_times_[ordinal % creation_ring_size] = now.time_since_epoch().count();
  } else if (is_creation(change)) {
    files_.additions.end_change(1, outcome);
  } else if (change == Change::set_first_size) {
    bytes_.additions.end_change(get_first_size(index), outcome);
  } else if (change == Change::remove) {
    files_.removals.end_change(1, outcome);
    if (get_file_state(index).has_applied(Change::set_first_size))
      bytes_.removals.end_change(get_first_size(index), outcome);
  }
}

std::string TrackedDirectory::begin_mkdir() {
  ++subdirectories_.additions.started;
  return fmt::format("{}/{}{}_{}", options_.path, subdirectory_name_prefix, options_.process.index,
                     mkdir_count_++);
}

InodeVersions& TrackedDirectory::get_file_versions(std::uint64_t index) {
  const std::lock_guard lock{allocation_mutex_};
  if (file_versions_[index].load() == nullptr) {
    file_versions_[index] = allocated_versions_.emplace_back(std::make_unique<InodeVersions>()).get();
  }
  return *file_versions_[index].load();
}

const InodeVersions& TrackedDirectory::find_file_versions(std::uint64_t index) const {
  static const InodeVersions unchanged;
  const InodeVersions* versions = file_versions_[index].load();
  if (versions != nullptr) return *versions;
  return index < options_.preload_count ? preloaded_versions_ : unchanged;
}

namespace {

/// The multiples of the golden ratio spread every run of indexes evenly over the distribution.
std::int64_t select_size(const std::vector<SizeRange>& ranges, std::uint64_t index) {
  double total_weight = 0;
  for (const SizeRange& range : ranges) total_weight += range.weight;
  double position = std::ldexp(static_cast<double>(index * 0x9e37'79b9'7f4a'7c15U), -64) * total_weight;
  double min_bytes = 1;
  for (const SizeRange& range : ranges) {
    const double end_bytes = static_cast<double>(range.max_bytes) + 1;
    if (position < range.weight)
      return static_cast<std::int64_t>(min_bytes * std::pow(end_bytes / min_bytes, position / range.weight));
    position -= range.weight;
    min_bytes = end_bytes;
  }
  return static_cast<std::int64_t>(ranges.back().max_bytes);
}

}  // namespace

// Sizes differ between files, so that a reply about another file is detected.
std::int64_t TrackedDirectory::get_first_size(std::uint64_t index) const {
  if (!options_.size_ranges.empty()) return select_size(options_.size_ranges, index);
  const std::uint64_t size_count = options_.max_first_size_bytes - min_first_size_bytes + 1;
  return static_cast<std::int64_t>(min_first_size_bytes +
                                   ((index * 2'654'435'761U + options_.path.size()) % size_count));
}

std::uint64_t TrackedDirectory::reserve_size(std::uint64_t index, std::uint32_t version) {
  if (version > 0) ++bytes_.additions.started;
  return (get_file_state(index).has_started(Change::set_first_size) ? get_first_size(index) : 0) + version;
}

FileSnapshot TrackedDirectory::get_file_snapshot(std::uint64_t index) const {
  return {get_file_state(index), find_file_versions(index).get_floors()};
}

DirectorySnapshot TrackedDirectory::get_snapshot(Groups groups) const {
  if (!has_any(groups, Groups::dirstat)) return {own_versions_.get_floors()};
  return {own_versions_.get_floors(), files_.begin_read(), bytes_.begin_read(), subdirectories_.begin_read()};
}

Violation TrackedDirectory::check_file(std::uint64_t index, const FileSnapshot& before,
                                       const Attributes& observed) const {
  if (observed.type != FileType::file) return "the type is not a regular file";
  const FileState state = get_file_state(index);
  if (state.is_link()) return std::nullopt;
  if (observed.size) {
    if (Violation violation = check_size(index, before, observed.size->size)) return violation;
  }
  if (!observed.ownership) return std::nullopt;
  return check_ownership(find_file_versions(index), before.floors, FileType::file,
                         options_.creators.at(state.get_creator_index()), *observed.ownership);
}

Violation TrackedDirectory::check_size(std::uint64_t index, const FileSnapshot& before,
                                       std::uint64_t size) const {
  std::uint64_t version = size;
  if (size == 0) {
    if (before.state.has_applied(Change::set_first_size))
      return "the size is 0 after set_size was acknowledged";
  } else if (get_file_state(index).has_started(Change::set_first_size)) {
    if (std::cmp_less(size, get_first_size(index))) return fmt::format("size {} was never written", size);
    version -= get_first_size(index);
  }
  return find_file_versions(index).check_read(Field::size, before.floors, version, no_version_modulus);
}

Violation TrackedDirectory::check_sum(std::string_view name, const BoundedSum& sum,
                                      BoundedSum::Snapshot before, std::uint64_t observed) const {
  const std::int64_t lower_bound = sum.get_lower_bound(before);
  const std::int64_t upper_bound = is_partial_ ? INT64_MAX : sum.get_upper_bound(before);
  if (std::cmp_greater_equal(observed, lower_bound) && std::cmp_less_equal(observed, upper_bound))
    return std::nullopt;
  return fmt::format("{} is {}; expected {} to {}", name, observed, lower_bound, upper_bound);
}

Violation TrackedDirectory::check_directory(const DirectorySnapshot& before,
                                            const Attributes& observed) const {
  if (observed.type != FileType::directory) return "the type is not a directory";
  if (const auto& dirstat = observed.dirstat) {
    if (is_partial_) defer_upper_bounds(dirstat->file_count, dirstat->byte_count);
    if (is_partial_ && options_.has_lag_tracking && !options_.has_unlinks)
      observed_file_counts_.record(dirstat->file_count, BootClock::now());
    if (Violation violation = check_sum("subdirectory_count", subdirectories_, before.subdirectories,
                                        dirstat->subdirectory_count)) {
      return violation;
    }
    if (!options_.has_mkdirs && dirstat->subdirectory_count != 0)
      return fmt::format("subdirectory_count is {}; expected 0", dirstat->subdirectory_count);
    if (Violation violation = check_sum("file_count", files_, before.files, dirstat->file_count))
      return violation;
    if (Violation violation = check_sum("byte_count", bytes_, before.bytes, dirstat->byte_count);
        violation && options_.has_byte_bounds) {
      return violation;
    }
  }
  if (!observed.ownership) return std::nullopt;
  return check_ownership(own_versions_, before.floors, FileType::directory, Owner{}, *observed.ownership);
}

Violation TrackedDirectory::check_totals(const RecursiveTotals& observed,
                                         std::uint64_t subdirectory_count) const {
  if (is_partial_) defer_upper_bounds(observed.file_count, observed.byte_count);
  const std::int64_t file_count = is_partial_ ? INT64_MAX : files_.additions.started.load();
  const std::int64_t byte_count = is_partial_ ? INT64_MAX : bytes_.additions.started.load();
  // A partial model does not know the other processes' mkdirs.
  subdirectory_count +=
      is_partial_ && options_.has_mkdirs ? INT64_MAX : subdirectories_.additions.started.load();
  if (std::cmp_less_equal(observed.file_count, file_count) &&
      observed.subdirectory_count <= subdirectory_count &&
      (std::cmp_less_equal(observed.byte_count, byte_count) || !options_.has_byte_bounds)) {
    return std::nullopt;
  }
  return fmt::format("totals are {} files, {} subdirectories and {} bytes; only {}, {} and {} were started",
                     observed.file_count, observed.subdirectory_count, observed.byte_count, file_count,
                     subdirectory_count, byte_count);
}

std::optional<Duration> TrackedDirectory::get_totals_lag(const RecursiveTotals& observed,
                                                         TimePoint read_time) const {
  if (is_partial_) return observed_file_counts_.get_lag(observed.file_count, read_time);
  const std::int64_t acknowledged_count = files_.additions.acknowledged;
  const std::int64_t included_count =
      static_cast<std::int64_t>(observed.file_count) + files_.removals.started;
  // The half of the ring that is being overwritten is never read.
  const std::int64_t ordinal = std::max(included_count, acknowledged_count - (creation_ring_size / 2));
  if (ordinal >= acknowledged_count || ordinal < 0) return Duration::zero();
  const TimePoint creation_time{Duration{creation_times_[ordinal % creation_ring_size].load()}};
  // An acknowledgement is counted just before its time is stored, so the slot may still be from an earlier
  // lap.
  const TimePoint earlier_time{
      Duration{creation_times_[(ordinal + (creation_ring_size / 2)) % creation_ring_size].load()}};
  if (creation_time <= earlier_time) return Duration::zero();
  return std::max(read_time - creation_time, Duration::zero());
}

}  // namespace fieldlock::bench
