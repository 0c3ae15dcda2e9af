#pragma once

#include <absl/container/btree_map.h>

#include "server/shard/contents/lease_recaller.h"
#include "server/transaction/transaction_environment.h"

namespace fieldlock {

/// Erases the files without a name once no client uses them. docs/design/contents.md has the rules.
///
/// Retention is counted in passes, so a stall of this server does not count, and a new authority starts every
/// retention again.
class NamelessFiles {
 public:
  NamelessFiles(TransactionEnvironment& environment, LeaseRecaller& recaller, Duration retention,
                const ContentOptions& options);

  void start() { tasks_.spawn(run_passes()); }
  /// Returns the files whose retention it has restarted.
  std::vector<InodeId> handle_report(const RetentionReport& report);
  /// `client`, which may hold the lease of `inode`, has not closed its connection.
  void handle_presence(InodeId inode, ClientId client);

 private:
  /// Each field is a value of the counter that it names.
  struct Retention {
    std::uint64_t report_pass = 0;           ///< `pass_count_` when it was first seen, or last reported.
    std::uint64_t presence_pass = 0;         ///< The same, or when its holder was last present.
    std::uint64_t presence_report_pass = 0;  ///< `report_pass_count_` at that time.
    bool was_reported = false;
    bool is_being_erased = false;
    ClientId holder{};  ///< At the latest PresenceQuery.
  };

  Task<> run_passes();
  Task<> run_pass();
  Task<> visit_file(InodeId inode);
  [[nodiscard]] bool is_due(const Retention& retention) const;
  Task<> erase_file(InodeId inode);
  void record_presence(Retention& retention) const;

  TransactionEnvironment& environment_;
  ShardNamespace& space_;
  LeaseRecaller& recaller_;
  Duration pass_interval_;
  const ContentOptions& options_;
  bool may_have_files_ = true;
  bool has_report_ = false;     ///< Since the start of the latest pass.
  bool needs_reports_ = false;  ///< This pass has found a retention that advances only with reports.
  std::uint64_t pass_count_ = 0;
  std::uint64_t report_pass_count_ = 0;  ///< The passes that followed a report of any client.
  absl::btree_map<InodeId, Retention> retentions_;
  TaskScope erasures_;
  TaskScope tasks_;
};

}  // namespace fieldlock
