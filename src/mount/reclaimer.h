#pragma once

#include <span>
#include <stop_token>
#include <thread>
#include <vector>

#include "common/protocol/content_calls.h"
#include "fieldlock/client.h"
#include "mount/content_store.h"
#include "mount/open_file_table.h"

namespace fieldlock::mount {

class ContentCaller;

/// Frees the contents that the servers' removal records name, and reports this mount's open files so that no
/// mount frees theirs. Each job has a thread and a connection, so a slow deletion delays no report.
class Reclaimer {
 public:
  Reclaimer(Cluster cluster, const ContentStore& store, OpenFileTable& open_files);

 private:
  void run_reports(const std::stop_token& stop_token) const;
  void run_passes(const std::stop_token& stop_token) const;
  /// Returns false if the shard refused the pass, because another mount serves it.
  bool run_pass(ContentCaller& caller, ShardId shard, const std::stop_token& stop_token) const;
  /// Returns those of `records` whose contents are freed.
  [[nodiscard]] std::vector<RemovalRecord> free_contents(const std::vector<RemovalRecord>& records,
                                                         const std::stop_token& stop_token) const;
  [[nodiscard]] std::vector<RemovalRecord> free_batch(std::span<const RemovalRecord> records,
                                                      const std::stop_token& stop_token) const;

  Cluster cluster_;
  const ContentStore& store_;
  OpenFileTable& open_files_;
  std::jthread report_thread_;
  std::jthread pass_thread_;
};

}  // namespace fieldlock::mount
