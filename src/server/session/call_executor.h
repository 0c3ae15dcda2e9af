#pragma once

#include "server/session/active_call_table.h"
#include "server/session/name_watcher.h"
#include "server/session/read_runner.h"

namespace fieldlock {

/// Executes admitted calls: it answers each from the cache or forwards it, and ends it with its result.
class CallExecutor {
 public:
  /// Admits a chained mutation like any call of `session`.
  using CallStarter = std::function<void(Session& session, Call call)>;

  /// It only stores `calls`, which may be constructed later.
  CallExecutor(ServerContext context, Router& router, SessionTable& sessions, ServerCache& cache,
               Reader& reader, ReadRunner& reads, CallMonitor& monitor, ActiveCallTable& calls,
               CallStarter start_call)
      : context_(context),
        router_(router),
        sessions_(sessions),
        cache_(cache),
        reader_(reader),
        reads_(reads),
        monitor_(monitor),
        calls_(calls),
        start_call_(std::move(start_call)) {}

  /// Returns the server whose authority gets the first request of the call.
  [[nodiscard]] ServerId find_destination(const CallBody& body);
  void run_call(const Session& session, CallPosition position, CallBody&& body);

 private:
  [[nodiscard]] Router::Address get_address(const Target& target) const;
  Task<> run_after_identity_read(CallPosition call, CallBody body);
  void authorize_call(const Session& session, CallPosition position, CallBody& body);
  Task<> run_after_key_read(CallPosition call, CallBody body);
  Task<> run_after_ancestor_check(CallPosition call, Principal principal, CallBody body);
  void dispatch_call(const Session& session, CallPosition position, CallBody& body);
  void forward_mutation(CallPosition call, ShardMutation&& request);
  void send_mutation_result(CallPosition call, ShardId shard, const MutationResult& result);
  void send_mutation_grants(const ActiveCall& call, NameRead found);
  Task<> run_void_request(CallPosition call, Mutation mutation);
  Task<> run_read(CallPosition call, ReadCall read);
  Task<> run_waiting_read(CallPosition call, ReadCall read);
  /// Grants the values and sends them, with no suspension in between.
  void send_read_result(CallPosition call, ReadCall& read, ReadRunner::Values& values,
                        std::vector<NameRead>& further_lookups);
  void start_chained_mutation(Session& session, const ActiveCall& lookup, Mutation&& mutation,
                              InodeId directory);
  /// Looks up the further steps of `read`, starting in `first`, and appends to `lookups`.
  Task<> read_further_steps(const ActiveCall& call, ReadCall& read, const InodeRead& first,
                            std::vector<NameRead>& lookups);
  /// Refuses the call instead if its certificate may be revoked. The shards check only mutations and file
  /// locks.
  template <class Reply>
  void send_read_reply(CallPosition call, Reply reply);
  Task<> run_list(CallPosition call, ListCall list);
  Task<> run_totals(CallPosition call, InodeId directory);
  Task<> run_locate(CallPosition call, InodeId inode);
  Task<> run_identity_call(CallPosition call, IdentityCall request);
  Task<> run_quota_call(CallPosition call, QuotaCall request);
  Task<> run_file_call(CallPosition call, FileCall request);
  Task<> run_file_lock_call(CallPosition call, FileLockCall request);

  /// Returns the value of `read`, with a grant on each group whose cached value is still grantable.
  InodeValue& grant_value(Session& session, InodeRead& read);
  /// Fills `result`, a ReadResult or a PathStepResult, with `found` and its grants.
  void grant_lookup(Session& session, NameRead& found, auto& result);

  ServerContext context_;
  Router& router_;
  SessionTable& sessions_;
  ServerCache& cache_;
  Reader& reader_;
  ReadRunner& reads_;
  CallMonitor& monitor_;
  ActiveCallTable& calls_;
  CallStarter start_call_;
  NameWatcher watcher_{context_, router_};
  std::uint64_t& chained_call_count_ = context_.counters.get("session.chained_calls");
  /// Of the latest read. It ends only when the servers lose their data, or at a restore into an unused
  /// cluster.
  NamespaceEpoch known_epoch_{};
};

}  // namespace fieldlock
