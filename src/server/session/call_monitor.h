#pragma once

#include <array>
#include <string_view>

#include "common/base/intrusive_list.h"
#include "common/base/latency_histogram.h"
#include "common/protocol/client_messages.h"
#include "server/mesh/server_context.h"
#include "server/session/activity_table.h"

namespace fieldlock {

/// The alternatives of Operation, then the reads.
inline constexpr auto operation_names = std::to_array<std::string_view>(
    {"create",  "mkdir",         "symlink",   "link",      "unlink",       "rmdir",  "rename", "chmod",
     "chown",   "set_size",      "set_times", "set_xattr", "remove_xattr", "lock",   "unlock", "write",
     "set_acl", "finish_import", "publish",   "stat",      "list",         "totals", "locate"});
using OperationIndex = std::uint8_t;

struct OperationMetrics {
  LatencyHistogram latency;
  std::array<std::uint64_t, std::to_underlying(Status::last) + 1> status_counts{};
};
using CallMetrics = std::array<OperationMetrics, operation_names.size()>;

/// What monitoring needs to know of a call in progress. It allocates nothing.
struct CallTrace {
  static constexpr std::size_t max_name_prefix_bytes = 58;

  [[nodiscard]] std::string_view get_name_prefix() const {
    return {name_prefix.data(), std::min<std::size_t>(name_size, max_name_prefix_bytes)};
  }

  ListHook hook;
  TimePoint start_time;
  ClientId client{};
  InodeId inode{};
  std::uint64_t long_name_hash = 0;  ///< Of a name that exceeds the prefix.
  std::uint32_t uid = 0;
  std::uint32_t job_hash = 0;  ///< 0 unless the call has a job, and began during an ActivityWindow.
  std::uint8_t job_number = 0;
  OperationIndex operation = 0;
  std::uint8_t name_size = 0;
  std::array<char, max_name_prefix_bytes> name_prefix{};
};

/// Totals the calls that end while it is registered with a CallMonitor.
struct ActivityWindow {
  ListHook hook;
  std::array<CallTotals, operation_names.size()> operations;
  ActivityTable<std::uint32_t> users;
  ActivityTable<ClientId> clients;
  ActivityTable<InodeId> targets;
  ActivityTable<std::uint32_t> jobs;  ///< By CallTrace::job_hash.
  absl::flat_hash_map<std::uint32_t, std::string> job_names;
};

/// Measures the calls of one session server.
class CallMonitor {
 public:
  /// The user of a call that carries no credentials.
  static constexpr std::uint32_t unknown_uid = 0xFFFF'FFFF;

  explicit CallMonitor(ServerContext context) : context_(context) {}

  /// `body` must be valid.
  void begin_call(CallTrace& trace, ClientId client, const CallBody& body);
  /// May follow begin_call.
  void record_job(CallTrace& trace, std::uint8_t job_number, const std::string& name);
  void end_call(CallTrace& trace, Status status);
  void end_call(CallTrace& trace, const ResultBody& result);

  /// Registers `window` until it is destroyed.
  void add_window(ActivityWindow& window) { windows_.push_back(window); }
  /// Returns the oldest call in progress that began by `time` and was not returned before, if there is one.
  [[nodiscard]] const CallTrace* take_call_begun_by(TimePoint time);
  [[nodiscard]] const CallMetrics& get_metrics() const { return metrics_; }

 private:
  void set_target(CallTrace& trace, const Target& target) const;

  ServerContext context_;
  CallMetrics metrics_;
  IntrusiveList<CallTrace, &CallTrace::hook> traces_;  ///< Oldest first.
  IntrusiveList<ActivityWindow, &ActivityWindow::hook> windows_;
};

}  // namespace fieldlock
