#pragma once

#include <absl/container/node_hash_map.h>
#include <list>
#include <memory>

#include "server/session/admission.h"
#include "server/session/call_monitor.h"
#include "server/session/handle_signer.h"
#include "server/session/session_server.h"
#include "server/session/session_table.h"

namespace fieldlock {

struct UserLoad {
  std::size_t weight = 0;  ///< Of its calls in progress.
};

struct ActiveCall;
using CallPosition = std::list<ActiveCall>::iterator;

struct ActiveCall : AdmissionTicket {
  CallPosition position;
  std::uint64_t call_id = 0;
  TimePoint deadline;
  TimePoint start_time;
  UserLoad* user = nullptr;               ///< Owned by the ActiveCallTable.
  std::unique_ptr<CallBody> queued_body;  ///< Set while the call awaits admission.
  std::uint64_t request_id = 0;           ///< The router's id of a mutation.
  bool is_lock_request = false;
  std::vector<SignedHandle> handles;  ///< Those of the Call. Its authorization erases the invalid ones.
  bool is_creation = false;
  CallTrace trace;
  TaskScope scope;
};

/// The calls in progress, their weights, and the delivery of their results.
class ActiveCallTable {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// `options` must outlive the table.
  ActiveCallTable(ServerContext context, const SessionServerOptions& options, Router& router,
                  SessionTable& sessions, CallMonitor& monitor)
      : context_(context), options_(options), router_(router), sessions_(sessions), monitor_(monitor) {}
  ~ActiveCallTable();

  /// The result is valid until the next cancel_abandoned_calls, and while the user has calls.
  [[nodiscard]] UserLoad& find_or_add_user(std::uint32_t uid) { return users_[uid]; }
  [[nodiscard]] bool has_capacity(const Session& session, const UserLoad& user) const;
  /// Takes the handles of `call`.
  [[nodiscard]] ActiveCall& add_call(Session& session, Call& call, UserLoad& user);

  /// Makes `call` count against max_waiting_call_count instead of its weight, for the rest of its life.
  [[nodiscard]] bool try_begin_wait(ActiveCall& call);

  /// Ends `call` with `result`.
  void send_result(CallPosition call, ResultBody result, InodeId unreachable_inode = {});
  /// Returns the session of `call`, unless it is closed. `call` stays valid until free_finished_calls.
  Session* end_call(CallPosition call);
  /// Follows end_call.
  void deliver_result(Session& session, const ActiveCall& call, ResultBody&& result,
                      InodeId unreachable_inode = {});

  /// Returns whether `call` has timed out or lost its session.
  [[nodiscard]] bool is_abandoned(const ActiveCall& call) const;
  /// It must not run inside a task.
  void cancel_abandoned_calls();
  /// It must not run inside a task.
  void free_finished_calls() { finished_calls_.clear(); }

  [[nodiscard]] HandleSigner& get_signer() { return signer_; }
  /// Returns the calls in progress, oldest first.
  [[nodiscard]] const std::list<ActiveCall>& get_calls() const { return calls_; }
  [[nodiscard]] std::size_t get_total_weight() const { return total_weight_; }

 private:
  ServerContext context_;
  const SessionServerOptions& options_;
  Router& router_;
  SessionTable& sessions_;
  CallMonitor& monitor_;
  std::uint64_t& started_call_count_ = context_.counters.get("session.calls");
  HandleSigner signer_;
  std::size_t total_weight_ = 0;
  absl::node_hash_map<std::uint32_t, UserLoad> users_;  ///< By uid.
  UserLoad waiting_calls_;  ///< Replaces the user of a waiting call, whose weight is 0.
  std::size_t waiting_call_count_ = 0;
  std::list<ActiveCall> calls_;
  std::list<ActiveCall> finished_calls_;
};

}  // namespace fieldlock
