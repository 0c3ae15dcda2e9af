#pragma once

#include <span>
#include <stop_token>
#include <thread>
#include <vector>

#include "common/protocol/content_calls.h"
#include "fieldlock/client.h"

namespace fieldlock::mount {

class ContentCaller;
struct DirectoryPath;

/// Frees the contents that the servers' removal records name, and reports the files that this mount uses so
/// that no mount frees theirs. Each job has a thread and a connection, so a slow deletion delays no report.
class Reclaimer {
 public:
  Reclaimer(Cluster cluster, DirectoryPath& path);
  Reclaimer(const Reclaimer&) = delete;
  Reclaimer& operator=(const Reclaimer&) = delete;
  ~Reclaimer();

 private:
  /// A bind mount or an O_PATH descriptor sends no open request, so only its node shows it. Nodes can be far
  /// more numerous than open files, whose reports they must not delay.
  enum class ReportScope : std::uint8_t { open_files, nodes };

  struct ObservedToken {
    DirectoryToken token;
    TimePoint time;  ///< Of its first observation.
  };

  void run_reports(ReportScope scope, const std::stop_token& stop_token) const;
  void close_deleted_contents(const std::stop_token& stop_token) const;
  /// Returns whether the servers use this copy of the data directory, and replaces an old token.
  bool confirm_directory(ContentCaller& caller, ObservedToken& observed) const;
  void run_passes(const std::stop_token& stop_token) const;
  /// Returns false if the shard refused the pass, because another mount serves it.
  bool run_pass(ContentCaller& caller, ShardId shard, const std::stop_token& stop_token) const;
  /// Returns those due records of `page` whose contents are freed.
  [[nodiscard]] std::vector<RemovalRecord> free_contents(const RemovalPage& page,
                                                         const std::stop_token& stop_token) const;
  [[nodiscard]] std::vector<RemovalRecord> free_batch(std::span<const RemovalRecord> records,
                                                      std::span<const FinalLength> final_lengths,
                                                      const std::stop_token& stop_token) const;

  Cluster cluster_;
  DirectoryPath& path_;
  std::jthread open_file_report_thread_;
  std::jthread node_report_thread_;
  std::jthread pass_thread_;
};

}  // namespace fieldlock::mount
