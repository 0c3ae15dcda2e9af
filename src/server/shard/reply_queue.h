#pragma once

#include <functional>
#include <map>
#include <vector>

#include "server/namespace/state/shard_state.h"
#include "server/shard/unanswered_requests.h"

namespace fieldlock {

/// Finished results, until the log entries that they depend on commit. A task for each would keep several
/// coroutine frames, which leave the CPU cache during a commit.
template <class Result>
class ReplyQueue {
 public:
  struct Reply {
    Requester requester;
    Result result;
  };
  using Sender = std::function<void(const Requester& requester, Result&& result)>;

  /// With `needs_read_lease`, a reply also waits for the leader's lease.
  ReplyQueue(ShardState& state, bool needs_read_lease, Sender send_reply)
      : state_(state), needs_read_lease_(needs_read_lease), send_reply_(std::move(send_reply)) {}

  void send_after_commit(LogIndex index, const Requester& requester, Result&& result) {
    if (needs_read_lease_ ? state_.is_readable(index) : state_.is_committed(index))
      return send_reply_(requester, std::move(result));
    const auto [position, is_first] = replies_.try_emplace(index);
    position->second.emplace_back(requester, std::move(result));
    if (is_first) tasks_.spawn(send_replies(index));
  }
  [[nodiscard]] const std::map<LogIndex, std::vector<Reply>>& get_replies() const { return replies_; }

 private:
  Task<> send_replies(LogIndex index) {
    co_await state_.wait_for_commit(index);
    if (needs_read_lease_) co_await state_.wait_until_readable(index);
    const auto node = replies_.extract(index);
    for (Reply& reply : node.mapped()) send_reply_(reply.requester, std::move(reply.result));
  }

  ShardState& state_;
  bool needs_read_lease_;
  Sender send_reply_;
  std::map<LogIndex, std::vector<Reply>> replies_;
  TaskScope tasks_;
};

}  // namespace fieldlock
