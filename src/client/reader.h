#pragma once

#include <coroutine>
#include <optional>

#include "client/call_table.h"
#include "client/errors.h"
#include "client/path_walk.h"
#include "common/base/task.h"

namespace fieldlock::client {

/// Runs path walks and the requests that change nothing. Arguments must outlive the returned tasks.
class Reader {
 public:
  Reader(SessionContext& context, const GrantCache& cache, CallTable& calls)
      : context_(context), cache_(cache), calls_(calls) {}

  /// Allocates a coroutine frame only if the walk needs a read.
  class [[nodiscard]] WalkAwaiter {
   public:
    WalkAwaiter(Reader& reader, PathWalk& walk, CallContext& call);
    [[nodiscard]] bool await_ready() const { return !reads_; }
    std::coroutine_handle<> await_suspend(std::coroutine_handle<> waiter) {
      return reads_ ? reads_->await_suspend(waiter) : waiter;
    }
    Status await_resume() { return reads_ ? reads_->await_resume() : status_; }

   private:
    Status status_ = Status::ok;
    std::optional<Task<Status>> reads_;
  };

  /// Runs `walk` to its end; await the result at once. A timeout gives Status::retry.
  WalkAwaiter finish_walk(PathWalk& walk, CallContext& call) { return {*this, walk, call}; }
  /// Runs `walk` on the cache. Returns nothing if it needs a read.
  [[nodiscard]] std::optional<Status> advance_walk(PathWalk& walk, const CallContext& call);
  /// `exchange` has the result of the read that `walk` needed.
  void accept_answer(PathWalk& walk, Exchange& exchange, CallContext& call);
  Task<OrStatus<Binding>> find_binding(const Location& location, bool follow, CallContext& call);

  /// `request` is not a mutation.
  Task<Result<AnyReply>> run(const AnyRequest& request, CallContext& call);

 private:
  Task<Status> read_remaining_steps(PathWalk& walk, CallContext& call);
  Task<Result<AnyReply>> run_inode_read(const AnyRequest& request, CallContext& call);
  Task<Result<AnyReply>> run_wait(const Wait& wait, CallContext& call);
  template <class Request>
  Task<Result<AnyReply>> run_query(const Request& request, CallContext& call);

  SessionContext& context_;
  const GrantCache& cache_;
  CallTable& calls_;
  ResolvedPrefix prefix_;
};

}  // namespace fieldlock::client
