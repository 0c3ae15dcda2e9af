#pragma once

#include <atomic>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <vector>

#include "common/json/call_json.h"

namespace fieldlock::campaign {

/// Returns the clock of histories, which all processes of a machine share.
[[nodiscard]] std::int64_t read_history_time_ns();

/// Appends the records of `path` to `records`. Throws std::runtime_error on a malformed line.
void read_history_file(const std::filesystem::path& path, std::vector<HistoryRecord>& records);

[[nodiscard]] Status get_record_status(const HistoryRecord& record);

/// Thread-safe.
class HistoryFile {
 public:
  explicit HistoryFile(const std::filesystem::path& path);
  void append_record(const HistoryRecord& record);

 private:
  std::mutex mutex_;
  std::ofstream output_;
};

/// A session that writes each of its calls to a history. Thread-safe.
class RecordedSession {
 public:
  /// `id` must be unique among the histories that are checked together.
  RecordedSession(Client client, std::uint64_t id, HistoryFile& history)
      : client_(std::move(client)), id_(id), history_(history) {}

  HistoryRecord execute_request(const AnyRequest& request, const CallOptions& options = {});
  /// `record` must have ended with Status::unknown.
  HistoryRecord resend_request(HistoryRecord record, std::chrono::milliseconds timeout);

 private:
  HistoryRecord finish_record(HistoryRecord record, Result<AnyReply> result);

  Client client_;
  std::uint64_t id_;
  HistoryFile& history_;
  std::atomic<std::uint64_t> mutation_count_ = 0;
};

/// Reads the statistics, totals and listing of every directory under `location`, which is the input of the
/// checker's audit. Throws std::runtime_error if a call fails.
void read_directory_tree(RecordedSession& session, const Location& location);

}  // namespace fieldlock::campaign
