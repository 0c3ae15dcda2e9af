#pragma once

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
    Result<ContentResult> result = send_call({std::move(request)});
    if (!result) return std::unexpected(std::move(result.error()));
    if (auto* reply = std::get_if<typename Request::Reply>(&result->reply)) return std::move(*reply);
    return std::unexpected(Error{.status = Status::invalid_argument, .message = "the reply is malformed"});
  }

 private:
  [[nodiscard]] Result<ContentResult> send_call(const ContentCall& call);

  Cluster cluster_;
  client::DirectConnections connections_;
  Duration timeout_;
  ServerId server_;
};

}  // namespace fieldlock::mount
