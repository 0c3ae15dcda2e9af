#pragma once

#include <chrono>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "common/net/descriptor.h"
#include "fieldlock/client.h"

namespace fieldlock::cli {

/// Moves the completions of asynchronous calls from the library's I/O threads to one owner thread. The owner
/// then needs no locks, and may block on its output without delaying a lease renewal. The queue must outlive
/// the Cluster.
class CompletionQueue {
 public:
  using Completion = std::move_only_function<void()>;

  CompletionQueue();

  /// Thread-safe.
  void post(Completion completion);

  /// Returns a callback that runs `handler` on the owner thread.
  template <class Reply, class Handler>
  [[nodiscard]] Callback<Reply> make_callback(Handler handler) {
    return [this, handler = std::move(handler)](Result<Reply> result) mutable {
      post([handler = std::move(handler), result = std::move(result)]() mutable {
        handler(std::move(result));
      });
    };
  }

  /// Runs the completions that were posted before this call. Returns whether there were any.
  bool run_completions();

  /// Waits for a completion, for input on `input_descriptor`, or for `timeout`. Returns whether there is
  /// input.
  bool wait_for_event(std::optional<int> input_descriptor, std::optional<std::chrono::milliseconds> timeout);

 private:
  Descriptor wakeup_;
  std::mutex mutex_;
  std::vector<Completion> posted_;
  bool is_owner_waiting_ = false;
};

}  // namespace fieldlock::cli
