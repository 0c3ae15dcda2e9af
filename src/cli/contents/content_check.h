#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "cli/contents/quarantine.h"
#include "cli/maintenance/cut.h"
#include "cli/maintenance/scrub.h"
#include "mount/directory_path/content_store.h"

namespace fieldlock::cli {

enum class QuarantinePolicy : std::uint8_t {
  none,
  /// Moves the files that no inode can use. It is safe beside running mounts.
  unknown_contents,
  /// Also keeps every byte that a writer of a restored inode would overwrite or truncate. No mount may run.
  newer_than_backup,
  /// Also moves the files of numbers that this epoch has issued. It has never had the directory, so another
  /// epoch wrote them.
  newer_than_backup_and_foreign,
};

struct ContentReport {
  std::uint64_t checked_file_count = 0;
  std::uint64_t quarantined_file_count = 0;
  std::optional<std::string> quarantine_name;  ///< Relative to the data directory.
  std::uint64_t problem_count = 0;
  std::vector<ScrubProblem> problems;  ///< The first of them, or all in a comparison with a backup.
};

/// Compares a data directory with its namespace, in both directions.
struct ContentCheck {
  const Cluster& cluster;
  const mount::ContentStore& store;
  QuarantinePolicy policy = QuarantinePolicy::none;
  Duration timeout{};
  Quarantine quarantine{store};
  std::mutex report_mutex;
  ContentReport report;
  std::vector<ExtendedFile> extended_files;  ///< It needs `report_mutex` too.
  /// The files of inodes with this counter or a greater one are foreign. check_inodes sets it.
  std::optional<std::uint64_t> first_foreign_counter;
  /// Set by check_inodes if the cluster was restored, and the policy is for that.
  std::optional<std::int64_t> backup_time_ns;

  /// Thread-safe.
  void add_problem(ScrubProblem problem);
};

/// Runs `work` on several threads, and returns one of their errors.
[[nodiscard]] OrError<> run_on_threads(const std::function<OrError<>()>& work);
/// Sets the path of each of `problems`.
Task<OrError<>> find_paths(Cut& cut, std::vector<ScrubProblem>& problems);

/// Finds the inodes whose contents are absent or too short.
Task<OrError<>> check_inodes(MaintenanceSession& session, ContentCheck& check);
/// Finds the files that have neither an inode nor a removal record.
[[nodiscard]] OrError<> check_buckets(ContentCheck& check);

/// Returns whether any inode must have contents.
Task<OrError<bool>> find_contents(MaintenanceSession& session);

}  // namespace fieldlock::cli
