#pragma once

// What `fieldlock find` and `fieldlock purge` share: their conditions, their operand and their output.

#include <csignal>

#include "cli/maintenance/tree_scan.h"
#include "cli/maintenance_job.h"
#include "cli/tree_walker.h"

namespace fieldlock::cli {

struct ScanArguments : JobArguments {
  Location location;
  EntryFilter filter;  ///< Without its times.
  std::optional<std::int64_t> min_age_days;
  std::vector<std::optional<std::int64_t> EntryFilter::*> aged_times{&EntryFilter::mtime_before_ns};
  bool is_null_terminated = false;

  /// Throws CommandError if no entry can match.
  [[nodiscard]] EntryFilter make_filter() const;
};

void add_scan_options(const Command& command, ScanArguments& arguments, Invocation& invocation);

/// Resolves the operand, and follows a symlink. Reports an error, and returns nothing then.
Task<std::optional<FoundEntry>> find_top_entry(TreeWalker& walker, std::string path);

/// Appends the line for `entry`. With --json, it needs its attributes.
void append_entry_line(std::string& output, const FoundEntry& entry, const ScanArguments& arguments,
                       bool is_json);

/// Delays a SIGPIPE until its destruction, so that `fieldlock find | head` still closes its cut.
class PipeSignalBlock {
 public:
  PipeSignalBlock();
  PipeSignalBlock(const PipeSignalBlock&) = delete;
  PipeSignalBlock& operator=(const PipeSignalBlock&) = delete;
  ~PipeSignalBlock();

 private:
  sigset_t previous_mask_{};
};

}  // namespace fieldlock::cli
