#pragma once

#include <list>

#include "session/call_monitor.h"
#include "session/lister.h"

namespace fieldlock {

/// Runs the calls of clients, other than the administrative ones, until their result, timeout or disconnect.
class CallRunner {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  CallRunner(ServerContext context, const SessionServerOptions& options, Router& router,
             SessionTable& sessions, ReplicaTable& replicas, Reader& reader);
  ~CallRunner();

  /// `call` must be valid.
  void start_call(Session& session, Call call);
  /// Frees the calls that have ended. It must not run inside a call's task.
  void release_finished_calls();
  [[nodiscard]] CallMonitor& get_monitor() { return monitor_; }

 private:
  struct ActiveCall {
    ConnectionId connection{};
    std::uint64_t call_id = 0;
    TimePoint deadline;
    std::size_t weight = 0;        ///< Its share of SessionServerOptions::max_call_count.
    std::uint64_t request_id = 0;  ///< The router's id of a mutation.
    CallTrace trace;
    TaskScope scope;
  };
  using CallPosition = std::list<ActiveCall>::iterator;

  Task<> run_after_ancestor_check(CallPosition call, Credentials user, CallBody body);
  void dispatch_call(CallPosition position, CallBody& body);
  void forward_mutation(CallPosition call, Mutation mutation);
  Task<> run_read(CallPosition call, ReadCall read);
  Task<> run_list(CallPosition call, ListCall list);
  Task<> run_totals(CallPosition call, InodeId directory);
  Task<> run_locate(CallPosition call, InodeId inode);

  /// Returns the value of `read`, with a grant on each group whose replica is still grantable.
  InodeValue grant_value(Session& session, InodeRead read);
  /// Returns the session of `call`, unless it is closed.
  Session* end_call(CallPosition call);
  void send_result(CallPosition call, ResultBody result);
  void schedule_sweep();
  void cancel_abandoned_calls();

  ServerContext context_;
  SessionServerOptions options_;
  Router& router_;
  SessionTable& sessions_;
  ReplicaTable& replicas_;
  Reader& reader_;
  Lister lister_;
  CallMonitor monitor_{context_};
  std::uint64_t& started_call_count_;
  std::uint64_t& refused_call_count_;
  std::size_t total_weight_ = 0;
  std::list<ActiveCall> calls_;
  std::list<ActiveCall> finished_calls_;
  Timer sweep_timer_;
};

}  // namespace fieldlock
