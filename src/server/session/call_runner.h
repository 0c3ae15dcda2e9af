#pragma once

#include <absl/container/node_hash_map.h>

#include <list>
#include <memory>

#include "server/session/admission.h"
#include "server/session/call_monitor.h"
#include "server/session/content_router.h"
#include "server/session/read_runner.h"
#include "server/session/result_batcher.h"

namespace fieldlock {

/// Runs the calls of clients, other than the administrative ones, until their result, timeout or disconnect.
class CallRunner {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  CallRunner(ServerContext context, const SessionServerOptions& options, Router& router,
             SessionTable& sessions, ClientLeases& leases, ReplicaTable& replicas, Reader& reader);
  ~CallRunner();

  /// `call` must be valid.
  void start_call(Session& session, Call call);
  /// Cancels the calls of `session` soon. The caller closes it next.
  void handle_disconnect(const Session& session);
  /// Starts the queued calls that may start, and frees those that have ended. It must not run inside a task.
  void flush();
  [[nodiscard]] CallMonitor& get_monitor() { return monitor_; }
  [[nodiscard]] ReadRunner& get_reads() { return reads_; }

 private:
  struct User {
    std::size_t weight = 0;  ///< Of its calls in progress.
    TimePoint flood_end_time = TimePoint::min();
  };
  struct ActiveCall;
  using CallPosition = std::list<ActiveCall>::iterator;
  struct ActiveCall : AdmissionTicket {
    CallPosition position;
    std::uint64_t call_id = 0;
    TimePoint deadline;
    TimePoint start_time;
    User* user = nullptr;                   ///< Points into users_.
    std::unique_ptr<CallBody> queued_body;  ///< Set while the call awaits admission.
    std::uint64_t request_id = 0;           ///< The router's id of a mutation.
    CallTrace trace;
    TaskScope scope;
  };

  /// Returns false if the timeout of `call` passed before it arrived.
  [[nodiscard]] bool subtract_transit_delay(Session& session, Call& call) const;
  [[nodiscard]] bool has_future_epoch(const CallBody& body) const;
  [[nodiscard]] bool has_capacity(const Session& session, std::size_t user_weight) const;
  [[nodiscard]] ActiveCall& add_call(Session& session, const Call& call, User& user);
  [[nodiscard]] Router::Address get_address(const Target& target) const;
  /// Returns the server whose authority gets the first request of the call.
  [[nodiscard]] ServerId find_destination(const CallBody& body);
  void send_overload_notice(Session& session);
  void handle_admission(AdmissionTicket& ticket, bool is_admitted);
  void run_call(const Session& session, CallPosition position, CallBody&& body);
  Task<> run_after_epoch_check(CallPosition call, CallBody body);
  Task<> run_after_ancestor_check(CallPosition call, Credentials user, CallBody body);
  void dispatch_call(CallPosition position, CallBody& body);
  void forward_mutation(CallPosition call, Mutation mutation);
  Task<> run_read(CallPosition call, ReadCall read);
  Task<> run_list(CallPosition call, ListCall list);
  Task<> run_totals(CallPosition call, InodeId directory);
  Task<> run_locate(CallPosition call, InodeId inode);
  Task<> run_content_call(CallPosition call, ContentCall request);

  /// Returns the value of `read`, with a grant on each group whose replica is still grantable.
  InodeValue grant_value(Session& session, InodeRead read);
  /// Returns the session of `call`, unless it is closed.
  Session* end_call(CallPosition call);
  void deliver_result(Session& session, const ActiveCall& call, ResultBody&& result);
  void send_result(CallPosition call, ResultBody result);
  [[nodiscard]] bool is_abandoned(const ActiveCall& call) const;
  void schedule_sweep(Duration delay);
  void advise_failover();
  void close_stalled_sessions();
  void cancel_abandoned_calls();

  ServerContext context_;
  SessionServerOptions options_;
  Router& router_;
  SessionTable& sessions_;
  ClientLeases& leases_;
  ReplicaTable& replicas_;
  Reader& reader_;
  ReadRunner reads_;
  ContentRouter contents_{router_};
  CallMonitor monitor_{context_};
  std::uint64_t& started_call_count_;
  std::uint64_t& refused_call_count_;
  std::size_t total_weight_ = 0;
  absl::node_hash_map<std::uint32_t, User> users_;  ///< By uid.
  Admission admission_;
  std::list<ActiveCall> calls_;
  std::list<ActiveCall> finished_calls_;
  ResultBatcher flood_results_{context_.scheduler, sessions_};
  bool has_disconnected_caller_ = false;
  Timer sweep_timer_;
};

}  // namespace fieldlock
