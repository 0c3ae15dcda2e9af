#pragma once

#include "server/session/call_executor.h"

namespace fieldlock {

/// Decides when the calls of clients, other than the administrative ones, start, are refused or are
/// cancelled.
class CallRunner {
 public:
  CallRunner(ServerContext context, const SessionServerOptions& options, Router& router,
             SessionTable& sessions, ClientLeases& leases, ServerCache& cache, Reader& reader);

  /// `call` must be valid.
  void start_call(Session& session, Call call);
  /// Cancels the calls of `session` soon. The caller closes it next.
  void handle_disconnect(const Session& session);
  /// Starts the queued calls that may start, and frees those that have ended. It must not run inside a task.
  void flush();
  [[nodiscard]] CallMonitor& get_monitor() { return monitor_; }
  [[nodiscard]] ReadRunner& get_reads() { return reads_; }

 private:
  /// Returns false if the timeout of `call` passed before it arrived.
  [[nodiscard]] bool subtract_transit_delay(Session& session, Call& call) const;
  [[nodiscard]] bool has_future_epoch(const CallBody& body) const;
  void send_overload_notice(Session& session, bool is_read);
  void run_call(const Session& session, const ActiveCall& call, CallBody&& body);
  void handle_admission(AdmissionTicket& ticket, bool is_admitted);
  void schedule_sweep(Duration delay);
  void advise_failover();
  void close_session(Session& session);
  void close_stalled_sessions();
  /// A waiter that is paused, or whose host has failed, would get its lock and keep it for a lease. One that
  /// resumes reconnects and resends its calls.
  void close_silent_lock_waiters();
  void sweep_calls();

  ServerContext context_;
  SessionServerOptions options_;
  Router& router_;
  SessionTable& sessions_;
  ClientLeases& leases_;
  ReadRunner reads_;
  CallMonitor monitor_{context_};
  std::uint64_t& refused_call_count_;
  Admission admission_;
  CallExecutor executor_;
  /// Its tasks use the members above, so it is destroyed before them.
  ActiveCallTable calls_{context_, options_, router_, sessions_, monitor_};
  bool has_disconnected_caller_ = false;
  Timer sweep_timer_;
};

}  // namespace fieldlock
