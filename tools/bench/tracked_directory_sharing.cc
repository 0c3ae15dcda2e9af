// The parts of TrackedDirectory that only a run of several processes uses.

#include <algorithm>
#include <utility>

#include "bench/tracked_directory.h"

namespace fieldlock::bench {

void TrackedDirectory::adopt_foreign_preload() {
  for (std::uint64_t index = 0; index < options_.preload_count; ++index) {
    if (index % options_.process.count == options_.process.index) continue;
    begin_change(index, Change::create);
    end_change(index, Change::create, Outcome::applied, {});
    release_file(index);
    if (!options_.has_cleaner || index < options_.retained_file_count) continue;
    begin_change(index, Change::remove);
    ++foreign_removal_count_;
  }
}

bool TrackedDirectory::is_foreign_file(std::uint64_t index) const {
  return is_partial_ && index >= options_.preload_count &&
         index % options_.process.count != options_.process.index;
}

DirectoryChanges TrackedDirectory::export_changes() const {
  const Process& process = options_.process;
  DirectoryChanges changes{.first_index = round_to_own_index(
                               options_.has_cleaner ? options_.retained_file_count : options_.preload_count),
                           .files = files_.get_counts(),
                           .bytes = bytes_.get_counts(),
                           .subdirectories = subdirectories_.get_counts(),
                           .peak_file_count = peak_file_count_,
                           .peak_byte_count = peak_byte_count_};
  changes.files.started_additions -= static_cast<std::int64_t>(options_.preload_count);
  changes.files.acknowledged_additions -= static_cast<std::int64_t>(options_.preload_count);
  changes.files.started_removals -= foreign_removal_count_;
  for (std::uint64_t index = changes.first_index; index < next_index_; index += process.count) {
    changes.states.push_back(get_file_state(index));
    if (const InodeVersions* versions = file_versions_[index].load())
      changes.versions.push_back({index, versions->export_writes()});
  }
  return changes;
}

void TrackedDirectory::import_changes(const DirectoryChanges& changes) {
  std::uint64_t index = changes.first_index;
  for (const FileState state : changes.states) {
    states_[index] = state.bits;
    index += options_.process.count;
  }
  store_max(next_index_, index);
  for (const auto& [file_index, writes] : changes.versions)
    get_file_versions(file_index).import_writes(writes);
  files_.add_counts(changes.files);
  bytes_.add_counts(changes.bytes);
  subdirectories_.add_counts(changes.subdirectories);
  store_max(peak_file_count_, changes.peak_file_count);
  store_max(peak_byte_count_, changes.peak_byte_count);
}

Violation TrackedDirectory::finish_import() {
  is_partial_ = false;
  files_.removals.started -= std::exchange(foreign_removal_count_, 0);
  return check_totals({peak_file_count_, 0, peak_byte_count_}, 0);
}

void TrackedDirectory::defer_upper_bounds(std::uint64_t file_count, std::uint64_t byte_count) const {
  store_max(peak_file_count_, file_count);
  store_max(peak_byte_count_, byte_count);
}

}  // namespace fieldlock::bench
