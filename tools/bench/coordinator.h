#pragma once

#include <deque>
#include <iterator>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/process.h"
#include "bench/service.h"
#include "common/base/clock.h"
#include "common/base/codec.h"

namespace fieldlock::bench {

struct CoordinatorOptions {
  Process process;
  std::string run_id;             ///< The same in all processes of a run, and new on the cluster.
  std::uint64_t fingerprint = 0;  ///< Of the workload. All processes must have the same.
  Duration timeout = 600s;        ///< Of each wait for another process.
};

/// Passes messages between the processes of a run through xattrs of files in the namespace, so that a run
/// needs no other channel and no common clock. With one process it makes no call.
///
/// All processes make the same sequence of calls, each with a new `topic`. A call throws a RunError after the
/// timeout, or once any process has reported a failure.
class Coordinator {
 public:
  Coordinator(Service& service, CoordinatorOptions options);

  /// Waits until all processes have joined with the same count and fingerprint.
  void join_run();

  /// Returns the `message` of process 0.
  template <class Message>
  Message broadcast(std::string_view topic, Message message) {
    if (options_.process.index != 0) return receive_message<Message>(topic, 0);
    if (options_.process.count > 1) send_bytes(get_path(topic, 0), encode(message));
    return message;
  }

  /// In process 0, returns the `message` of each other process. In the others, returns nothing at once.
  template <class Message>
  std::vector<Message> gather(std::string_view topic, const Message& message) {
    if (options_.process.index != 0) {
      send_bytes(get_path(topic, options_.process.index), encode(message));
      return {};
    }
    // The elements of a std::vector<bool> share words, so threads cannot write them concurrently.
    std::deque<Message> messages(options_.process.count - 1);
    run_in_parallel(messages.size(),
                    [&](std::size_t index) { messages[index] = receive_message<Message>(topic, index + 1); });
    return std::vector<Message>(std::move_iterator{messages.begin()}, std::move_iterator{messages.end()});
  }

  /// Returns the `message` of the next process. The last process gets that of process 0.
  template <class Message>
  Message rotate(std::string_view topic, Message message) {
    if (options_.process.count == 1) return message;
    send_bytes(get_path(topic, options_.process.index), encode(message));
    return receive_message<Message>(topic, (options_.process.index + 1) % options_.process.count);
  }

  /// Returns when all processes have called it.
  void wait_for_all(std::string_view topic);

  /// Makes the other processes' waits fail with `reason`, if the cluster is reachable.
  void report_failure(std::string_view reason);

 private:
  template <class Message>
  Message receive_message(std::string_view topic, std::size_t sender) {
    const std::string path = get_path(topic, sender);
    std::optional<Message> message = decode<Message>(receive_bytes(path));
    if (!message) throw RunError{fmt::format("{} is malformed; do all processes run one version?", path)};
    return std::move(*message);
  }

  [[nodiscard]] std::string get_path(std::string_view topic, std::size_t sender) const;
  void send_bytes(const std::string& path, std::string_view bytes);
  [[nodiscard]] std::string receive_bytes(const std::string& path);
  [[nodiscard]] std::string wait_for_chunk(const std::string& path);
  [[nodiscard]] std::optional<std::string> read_chunk(const std::string& path);
  /// Repeats `request` while the service is unavailable. Accepts EEXIST only after an unknown outcome.
  [[nodiscard]] Result<AnyReply> execute_with_retries(const AnyRequest& request);

  Service* service_;
  CoordinatorOptions options_;
  std::string directory_path_;
  std::string failure_path_;
  std::unique_ptr<Session> session_;
};

}  // namespace fieldlock::bench
