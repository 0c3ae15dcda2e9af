#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

#include "cli/completion_queue.h"
#include "cli/line_splitter.h"
#include "cli/output_thread.h"
#include "common/json/call_json.h"
#include "fieldlock/client.h"

namespace fieldlock::cli {

/// Runs the requests on standard input. All of its state belongs to the thread that calls
/// run_until_end_of_input.
class BatchRunner {
 public:
  BatchRunner(CompletionQueue& completions, const Cluster& cluster);

  /// Returns when every request has its reply on standard output.
  void run_until_end_of_input();

 private:
  struct QueuedRequest {
    BatchRequest batch;
    std::size_t byte_count = 0;  ///< Estimate of its memory.
    bool is_read = false;
  };

  struct Session {
    Client client;
    std::list<QueuedRequest> requests;  ///< The first one is running.
    /// Set while the latest mutation is `unknown`. Keeping older ones would make the servers keep all later
    /// results.
    std::shared_ptr<PendingMutation> pending;
    std::jthread resend_thread;
  };

  void read_input();
  void handle_line(std::optional<std::string_view> line);
  [[nodiscard]] Session* find_or_open_session(const BatchRequest& batch);
  void start_request(Session& session);
  void start_resend(Session& session);
  [[nodiscard]] Callback<AnyReply> make_call_callback(Session& session);
  void finish_call(Session& session, const Result<AnyReply>& result);
  void start_next_request(Session& session);
  void hand_over_replies();

  CompletionQueue* completions_;
  const Cluster* cluster_;
  LineSplitter splitter_;
  std::string input_buffer_;
  bool is_input_open_ = true;
  std::size_t queued_byte_count_ = 0;
  std::string replies_;
  OutputThread output_;
  std::map<std::uint64_t, Session> sessions_;
};

}  // namespace fieldlock::cli
