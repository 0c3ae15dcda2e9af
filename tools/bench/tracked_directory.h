#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/bounded_sum.h"
#include "bench/count_timeline.h"
#include "bench/field_values.h"
#include "bench/inode_versions.h"
#include "bench/lazy_array.h"
#include "bench/name_template.h"
#include "bench/replaced_name.h"
#include "bench/store_max.h"
#include "bench/workload_split.h"
#include "common/base/clock.h"
#include "fieldlock/types.h"

namespace fieldlock::bench {

inline constexpr std::string_view subdirectory_name_prefix = "subdirectory_";

/// The steps in the life of a file. Each happens at most once.
enum class Change : std::uint8_t { create, create_temporary, publish, set_first_size, remove };

/// What is known about one file, in two bytes.
struct FileState {
  static constexpr std::uint16_t link_flag = 1U << 10U;  ///< The name is a hard link to another file.
  static constexpr std::uint16_t released_flag = 1U
                                                 << 11U;  ///< The job that created the file is done with it.
  static constexpr unsigned creator_shift = 12;
  static constexpr std::size_t max_creator_count = 16;

  static constexpr std::uint16_t get_started_flag(Change change) {
    return 1U << (2U * std::to_underlying(change));
  }
  static constexpr std::uint16_t get_applied_flag(Change change) { return 2U * get_started_flag(change); }

  /// A rejected change counts as never started.
  [[nodiscard]] bool has_started(Change change) const { return (bits & get_started_flag(change)) != 0; }
  [[nodiscard]] bool has_applied(Change change) const { return (bits & get_applied_flag(change)) != 0; }
  [[nodiscard]] std::size_t get_creator_index() const { return bits >> creator_shift; }
  [[nodiscard]] bool is_link() const { return (bits & link_flag) != 0; }
  [[nodiscard]] bool is_released() const { return (bits & released_flag) != 0; }

  std::uint16_t bits = 0;
};

/// What had been acknowledged when a call began.
struct FileSnapshot {
  FileState state;
  VersionFloors floors{};
};
struct DirectorySnapshot {
  VersionFloors floors{};
  BoundedSum::Snapshot files;
  BoundedSum::Snapshot bytes;
  BoundedSum::Snapshot subdirectories;
};

/// What one process did in one directory after the preload.
struct DirectoryChanges {
  struct FileWrites {
    std::uint64_t index = 0;
    InodeVersions::Writes writes;
  };

  std::uint64_t first_index = 0;
  std::vector<FileState> states;  ///< From first_index, in steps of the process count.
  std::vector<FileWrites> versions;
  BoundedSum::Counts files;
  BoundedSum::Counts bytes;
  BoundedSum::Counts subdirectories;
  std::uint64_t peak_file_count = 0;  ///< The largest count in any reply.
  std::uint64_t peak_byte_count = 0;
};

/// Checks that the name of `form` was observed to exist, or not to, by a call between two states of its file.
Violation check_presence(NameForm form, FileState before, FileState after, bool is_present);

/// The generator's model of one directory: which changes have started and which were acknowledged. Files are
/// identified by indexes. Thread-safe.
///
/// Of several processes, file i belongs to process i modulo their count, and a model is partial: it has the
/// preloaded files and those of its process. Process 0 imports the others' changes before the recount.
class TrackedDirectory {
 public:
  struct Options {
    std::string path;
    NameTemplate names;
    std::vector<Owner> creators;
    std::uint64_t retained_file_count = 0;  ///< claim_oldest_file skips the files below this index.
    std::uint64_t max_first_size_bytes = default_max_first_size_bytes;
    bool has_byte_bounds = true;  ///< False if hard links can move bytes between directories.
    bool has_lag_tracking = false;
    bool has_unlinks = false;
    bool has_mkdirs = false;
    std::uint64_t preload_count = 0;
    Process process;
    SharedWrites foreign_writes;  ///< What another process writes.
    bool has_cleaner = false;     ///< A step unlinks the oldest files.
    std::string replaced_name;
    std::vector<SizeRange> size_ranges;
  };

  explicit TrackedDirectory(Options options);

  [[nodiscard]] const std::string& get_path() const { return options_.path; }
  [[nodiscard]] const NameTemplate& get_names() const { return options_.names; }
  void write_file_path(std::string& path, FileName name) const;

  /// Empty if the directory has none.
  [[nodiscard]] const std::string& get_replaced_name() const { return options_.replaced_name; }
  [[nodiscard]] std::string get_replaced_path() const { return options_.path + "/" + options_.replaced_name; }
  [[nodiscard]] ReplacedName& get_replacements() { return replacements_; }
  [[nodiscard]] const ReplacedName& get_replacements() const { return replacements_; }
  /// Records that the replaced name was created with `inode`.
  void add_replaced_name(InodeId inode);

  [[nodiscard]] std::uint64_t allocate_file(std::size_t creator_index, bool is_link);
  void release_file(std::uint64_t index) { states_[index] |= FileState::released_flag; }
  /// Returns a bound above the indexes of all files in the model.
  [[nodiscard]] std::uint64_t get_index_limit() const { return next_index_; }
  /// Maps a popularity rank to a file: first the retained files, then the others from the oldest remaining.
  [[nodiscard]] std::uint64_t get_ranked_file(std::uint64_t rank) const;
  /// Maps `fraction`, in [0, 1), to a file that this process created after the preload and that
  /// claim_oldest_file has not reached. Returns the next file if there is none.
  [[nodiscard]] std::uint64_t get_published_file(double fraction) const;
  /// Returns each file of this process at most once, or nothing while the oldest one is still being written.
  [[nodiscard]] std::optional<FileName> claim_oldest_file();

  void begin_change(std::uint64_t index, Change change);
  void end_change(std::uint64_t index, Change change, Outcome outcome, TimePoint now);
  /// Returns the path of a new subdirectory. Only their count is modelled.
  [[nodiscard]] std::string begin_mkdir();
  void end_mkdir(Outcome outcome) { subdirectories_.additions.end_change(1, outcome); }
  [[nodiscard]] InodeVersions& get_file_versions(std::uint64_t index);
  [[nodiscard]] InodeVersions& get_own_versions() { return own_versions_; }
  [[nodiscard]] std::int64_t get_first_size(std::uint64_t index) const;
  /// Returns the size to write as `version`, and widens the byte bounds for a version above 0.
  [[nodiscard]] std::uint64_t reserve_size(std::uint64_t index, std::uint32_t version);

  [[nodiscard]] FileState get_file_state(std::uint64_t index) const { return {states_[index].load()}; }
  [[nodiscard]] FileSnapshot get_file_snapshot(std::uint64_t index) const;
  /// Reads the sums, whose cache lines the writers contend for, only if `groups` has dirstat.
  [[nodiscard]] DirectorySnapshot get_snapshot(Groups groups) const;

  [[nodiscard]] Violation check_file(std::uint64_t index, const FileSnapshot& before,
                                     const Attributes& observed) const;
  [[nodiscard]] Violation check_directory(const DirectorySnapshot& before, const Attributes& observed) const;
  /// Recursive totals may lag, so only what was started bounds them. `subdirectory_count` is that of the
  /// set-up.
  [[nodiscard]] Violation check_totals(const RecursiveTotals& observed,
                                       std::uint64_t subdirectory_count) const;
  /// Returns a lower bound on the age, at `read_time`, of the oldest acknowledged file that `observed` omits.
  /// A partial model knows only the file counts in earlier replies, and may return nothing.
  [[nodiscard]] std::optional<Duration> get_totals_lag(const RecursiveTotals& observed,
                                                       TimePoint read_time) const;
  /// Like get_file_versions, but allocates nothing for a file that was never changed.
  [[nodiscard]] const InodeVersions& find_file_versions(std::uint64_t index) const;

  // tracked_directory_sharing.cc. None of these but is_foreign_file may run concurrently with jobs.
  /// Records that the other processes have created their preloaded files.
  void adopt_foreign_preload();
  /// Returns whether only another process knows the state of the file.
  [[nodiscard]] bool is_foreign_file(std::uint64_t index) const;
  [[nodiscard]] DirectoryChanges export_changes() const;
  void import_changes(const DirectoryChanges& changes);
  /// Marks the model as complete, and checks the upper bounds that a partial model could not.
  [[nodiscard]] Violation finish_import();

 private:
  /// Returns the first index from `index` that belongs to this process.
  [[nodiscard]] std::uint64_t round_to_own_index(std::uint64_t index) const;
  void defer_upper_bounds(std::uint64_t file_count, std::uint64_t byte_count) const;
  [[nodiscard]] Violation check_sum(std::string_view name, const BoundedSum& sum, BoundedSum::Snapshot before,
                                    std::uint64_t observed) const;
  [[nodiscard]] Violation check_size(std::uint64_t index, const FileSnapshot& before,
                                     std::uint64_t size) const;

  Options options_;
  bool is_partial_;
  LazyArray<std::uint16_t> states_;
  LazyArray<InodeVersions*> file_versions_;
  LazyArray<Duration::rep> creation_times_;  ///< A ring, indexed by the order of acknowledgement.
  InodeVersions own_versions_;
  InodeVersions preloaded_versions_;  ///< Of each preloaded file that this process has not changed.
  alignas(64) std::atomic<std::uint64_t> oldest_index_;
  alignas(64) std::atomic<std::uint64_t> next_index_;
  ReplacedName replacements_{options_.process.count > 1};
  /// Preloaded files that other processes may unlink. A partial model counts their removals as started.
  std::int64_t foreign_removal_count_ = 0;
  BoundedSum files_;
  BoundedSum bytes_;
  BoundedSum subdirectories_;
  std::atomic<std::uint64_t> mkdir_count_{0};
  mutable CountTimeline observed_file_counts_;  ///< Only in a partial model.
  mutable std::atomic<std::uint64_t> peak_file_count_{0};
  mutable std::atomic<std::uint64_t> peak_byte_count_{0};
  std::mutex allocation_mutex_;
  std::vector<std::unique_ptr<InodeVersions>> allocated_versions_;
};

}  // namespace fieldlock::bench
