#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "bench/job_runner.h"
#include "bench/service.h"
#include "bench/totals_watch.h"

namespace fieldlock::bench {

/// Promise P4: recursive totals are exact this long after the last change.
inline constexpr Duration default_totals_deadline = 5s;

struct AuditReport {
  std::uint64_t entry_count = 0;
  Duration listing_time{};
  std::optional<Duration> time_to_exact_totals;  ///< Absent if they never were exact.
};

/// The recount after a run. A new session lists the whole tree and compares it with the model, and the
/// statistics, totals and link counts with the listing. It reads many directories at once, because each takes
/// several round trips.
class Audit {
 public:
  /// Construct it as soon as the last job has ended.
  Audit(const RunContext& context, Service& service, Duration totals_deadline);

  /// With `reads_after_deadline`, the last reads of the totals begin after the deadline, where the history
  /// checker can judge them.
  [[nodiscard]] AuditReport run(bool reads_after_deadline);

 private:
  struct LinkedInode {
    std::uint32_t link_count = 0;
    std::uint32_t name_count = 0;
    bool has_counted_bytes = false;
  };
  using PoolContents = std::map<std::string, InodeId>;

  /// Checks the subtree of `path`. `pool_contents` is set below a directory that has a pool.
  RecursiveTotals recount_directory(const std::string& path, PoolContents* pool_contents);
  /// Checks the entries of `path`, and returns its direct counts.
  RecursiveTotals recount_entries(const std::string& path, const Attributes& attributes,
                                  PoolContents* pool_contents, std::vector<std::string>& subdirectories);
  /// Returns false if `directory` was visited before.
  bool record_visit(const std::string& path, InodeId directory);
  /// Needs mutex_. Returns the bytes that the name adds to `directory`.
  std::uint64_t count_file(const std::string& path, const Attributes& file, InodeId directory);
  void check_statistics(const std::string& path, const Attributes& observed, const RecursiveTotals& direct);
  /// Returns whether the totals of `path` equal `expected` by the deadline.
  bool wait_for_totals(const std::string& path, const RecursiveTotals& expected);
  void check_recursive_totals();
  /// Reads an even sample of the files that the run has published with contents.
  void check_contents(const TrackedDirectory& directory, std::uint64_t preload_count);

  const RunContext* context_;
  TimePoint quiet_time_;
  Duration totals_deadline_;
  TotalsWatch watch_;
  std::unique_ptr<Session> session_;
  bool has_links_;
  std::map<std::string, const TrackedDirectory*> tracked_directories_;
  std::map<std::string, const NamePool*> pool_directories_;
  std::mutex mutex_;  ///< Guards the members below it during the listing.
  std::map<const NamePool*, PoolContents> pool_contents_;
  std::map<std::string, RecursiveTotals> expected_totals_;
  absl::flat_hash_map<InodeId, LinkedInode> linked_inodes_;
  absl::flat_hash_set<InodeId> visited_directories_;
  AuditReport report_;
};

}  // namespace fieldlock::bench
