#pragma once

#include <vector>

#include "client/runtime/direct_connections.h"
#include "common/protocol/content_calls.h"

namespace fieldlock::mount {

/// Sends blocking ContentCalls to any server, from one thread. It connects at its first call.
class ContentCaller {
 public:
  ContentCaller(const Cluster& cluster, Duration timeout);

  /// Fails with Status::stale if the servers hold another epoch than the one that `cluster` requires.
  template <class Request>
  [[nodiscard]] Result<typename Request::Reply> call(Request request) {
    return std::move(call_concurrently(std::vector{std::move(request)}).front());
  }

  /// Like `call`, but a request that waits delays no other. The results have the order of `requests`.
  template <class Request>
  [[nodiscard]] std::vector<Result<typename Request::Reply>> call_concurrently(
      std::vector<Request> requests) {
    std::vector<ContentCall> calls;
    calls.reserve(requests.size());
    for (Request& request : requests) calls.push_back({std::move(request)});
    std::vector<Result<typename Request::Reply>> replies;
    for (Result<ContentResult>& result : send_calls(calls))
      replies.push_back(take_reply<typename Request::Reply>(std::move(result)));
    return replies;
  }

 private:
  template <class Reply>
  static Result<Reply> take_reply(Result<ContentResult> result) {
    if (!result) return std::unexpected(std::move(result.error()));
    if (auto* reply = std::get_if<Reply>(&result->reply)) return std::move(*reply);
    return std::unexpected(Error{.status = Status::invalid_argument, .message = "the reply is malformed"});
  }

  [[nodiscard]] std::vector<Result<ContentResult>> send_calls(const std::vector<ContentCall>& calls);
  /// Sends the `calls` with `indexes` to the current server, and stores their `results`. Returns the indexes
  /// of those that failed.
  Task<std::vector<std::size_t>> run_attempt(const std::vector<ContentCall>& calls,
                                             std::vector<std::size_t> indexes,
                                             std::vector<Result<ContentResult>>& results);

  Cluster cluster_;
  client::DirectConnections connections_;
  Duration timeout_;
  ServerId server_;
};

}  // namespace fieldlock::mount
