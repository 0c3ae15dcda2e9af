#include "client/session_core.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/argument_errors.h"
#include "client/content_client.h"
#include "client/file_lock_client.h"
#include "client/mutator.h"
#include "client/quota_changer.h"
#include "client/saved_session.h"
#include "common/base/check.h"
#include "common/base/memory_prefetch.h"

namespace fieldlock {

using client::CallContext;
using client::make_error;
using client::make_local_error;

namespace {

/// Fits Call::timeout_ms.
constexpr std::chrono::milliseconds max_timeout = std::chrono::days{30};
/// A lock that is not released in this time ends one lease after someone waits for it.
constexpr std::chrono::milliseconds unlock_timeout = 1s;
/// Of each attempt to release the lock of an ended scope in the background.
constexpr std::chrono::milliseconds scope_release_timeout = 60s;

bool is_end_of_scope(const AnyRequest& request) {
  const auto* unlock = std::get_if<Unlock>(&request);
  return unlock != nullptr && unlock->scope != LockScope{};
}

}  // namespace

struct SessionCore::State {
  State(Scheduler& scheduler, ClientTransport& transport, const SessionCoreOptions& options)
      : context(scheduler, transport, options.seed, options.counters),
        cache(options.max_cached_grant_count, options.is_single_user),
        selector(context, options.server_count, options.first_server, options.is_pinned,
                 options.selection_limiter),
        signatures(options.handle_signatures ? options.handle_signatures
                                             : std::make_shared<client::HandleSignatures>()),
        calls(context, selector, cache, *signatures),
        reader(context, cache, calls),
        mutator(context, calls, reader) {}

  CallContext start_call(Credentials credentials, std::chrono::milliseconds timeout) {
    cache.mark_read();
    return {.credentials = std::move(credentials),
            .deadline = context.get_time() + std::clamp(timeout, 0ms, max_timeout)};
  }

  [[nodiscard]] std::optional<Error> check_admission(const Credentials& credentials,
                                                     bool is_limited = true) const {
    if (credentials.supplementary_gids.size() > max_supplementary_gid_count) {
      return make_local_error(Status::invalid_argument,
                              fmt::format("more than {} supplementary_gids", max_supplementary_gid_count))
          .error();
    }
    if (is_closed) return make_local_error(Status::retry, "the session is closed").error();
    if (!is_limited || tasks.get_task_count() < max_session_call_count) return std::nullopt;
    return make_local_error(Status::retry,
                            fmt::format("the session has {} calls in flight", max_session_call_count))
        .error();
  }

  void describe_error(Result<AnyReply>& result, const CallContext& call) const {
    if (result) return;
    Error& error = result.error();
    error.is_cached = call.is_cached;
    if (error.status != Status::retry && error.status != Status::unknown) return;
    if (error.message == expired_result_message) return;
    if (!rejection.empty()) {
      if (error.status == Status::retry) error.status = Status::access_denied;
      error.message = rejection;
      return;
    }
    error.message = is_closed ? "the session was closed" : "no result within the timeout";
    if (!selector.get_last_failure().empty()) error.message += "; " + selector.get_last_failure();
  }

  [[nodiscard]] Error describe_failure(const CallContext& call) const {
    Result<AnyReply> result = make_error(Status::retry);
    describe_error(result, call);
    return result.error();
  }

  Task<> run_call(AnyRequest request, CallContext call, Callback<AnyReply> callback) {
    std::optional<client::MutationPlan> plan = client::plan_mutation(request);
    if (plan) file_locks.append_session_fences(call.lock_fences);
    Task<Result<AnyReply>> task = plan                               ? mutator.run(request, *plan, call)
                                  : client::is_quota_change(request) ? quotas.run(request, call, nullptr)
                                                                     : reader.run(request, call);
    Result<AnyReply> result = co_await task;
    calls.release_names(call);
    describe_error(result, call);
    if (!result) client::explain_argument_error(request, result.error());
    // The scope ended during its Lock, or its Unlock failed.
    if (plan && plan->scope != LockScope{} && result.has_value() != is_end_of_scope(request))
      tasks.spawn(release_scope(plan->scope, call.credentials));
    callback(std::move(result));
  }

  Task<> run_inode_mutation(InodeId inode, Operation operation, CallContext call,
                            Callback<AnyReply> callback) {
    // The mutator needs a request only for a resend, which ContentClient never asks for.
    const AnyRequest request = Stat{inode};
    client::MutationPlan plan{&std::get<Stat>(request).location, std::move(operation)};
    Result<AnyReply> result = co_await mutator.run(request, plan, call);
    describe_error(result, call);
    callback(std::move(result));
  }

  void start_inode_mutation(InodeId inode, Operation operation, const CallOptions& options,
                            Callback<AnyReply> callback) {
    if (auto error = check_admission(options.credentials))
      return callback(std::unexpected(std::move(*error)));
    CallContext call = start_call(options.credentials, options.timeout);
    call.lock_fences = options.lock_fences;
    file_locks.append_session_fences(call.lock_fences);
    tasks.spawn(run_inode_mutation(inode, std::move(operation), std::move(call), std::move(callback)));
  }

  /// No caller can release the lock of an ended scope, so the session does.
  Task<> release_scope(LockScope scope, Credentials credentials) {
    const AnyRequest request = Unlock{.scope = scope};
    while (!is_closed && rejection.empty() && mutator.get_locks().find_unreleased_inode(scope)) {
      CallContext call = start_call(credentials, scope_release_timeout);
      client::MutationPlan plan = *client::plan_mutation(request);
      std::ignore = co_await mutator.run(request, plan, call);
      if (context.get_time() < call.deadline) break;
    }
  }

  Task<> run_resend(std::shared_ptr<PendingMutation> pending, CallContext call, Callback<AnyReply> callback) {
    std::optional<client::MutationPlan> plan = client::plan_mutation(pending->request);
    pending->is_being_resent = true;
    Result<AnyReply> result;
    // No task may keep `pending` until the callback.
    if (plan) {
      result = co_await mutator.run(pending->request, *plan, call, pending);
    } else {
      result = co_await quotas.run(pending->request, call, pending);
    }
    pending->is_being_resent = false;
    calls.release_names(call);
    describe_error(result, call);
    if (result || !result.error().pending) pending->result = result;
    pending.reset();
    callback(std::move(result));
  }

  void release_locks() {
    const std::vector<client::ExplicitLocks::Entry> locks = mutator.get_locks().get_entries();
    // The extra count stands for the file locks.
    remaining_release_count = locks.size() + 1;
    for (const auto& lock : locks) {
      tasks.spawn(run_call(Unlock{lock.fence.inode, lock.fence.groups, lock.scope},
                           start_call(lock.credentials, unlock_timeout),
                           [this](const Result<AnyReply>& /*result*/) { finish_release(); }));
    }
    tasks.spawn(release_file_locks());
  }

  Task<> release_file_locks() {
    co_await file_locks.close(unlock_timeout);
    finish_release();
  }

  void finish_release() {
    if (--remaining_release_count != 0) return;
    mutator.release_all_results();
    calls.get_channel().close();
    context.get_scheduler().post(std::move(on_closed));
  }

  client::SessionContext context;
  client::GrantCache cache;
  client::ServerSelector selector;
  std::shared_ptr<client::HandleSignatures> signatures;
  client::CallTable calls;
  client::Reader reader;
  client::Mutator mutator;
  client::QuotaChanger quotas{context, calls, reader};
  client::FileLockClient file_locks{context, calls};
  client::ContentClient contents{context, calls, std::bind_front(&State::start_inode_mutation, this),
                                 std::bind_front(&State::describe_failure, this)};
  bool is_closed = false;
  std::string_view rejection;  ///< Set during reject_calls.
  std::size_t remaining_release_count = 0;
  Action on_closed;
  TaskScope tasks;
};

SessionCore::SessionCore(Scheduler& scheduler, ClientTransport& transport, const SessionCoreOptions& options)
    : state_(std::make_unique<State>(scheduler, transport, options)) {
  check(std::to_underlying(options.first_server.value_or(ServerId{})) < options.server_count,
        "first_server is below server_count");
}

SessionCore::~SessionCore() = default;

void SessionCore::execute(AnyRequest request, CallOptions options, Callback<AnyReply> callback) {
  if (auto error = state_->check_admission(options.credentials, !is_end_of_scope(request))) {
    return callback(std::unexpected(std::move(*error)));
  }
  CallContext call = state_->start_call(std::move(options.credentials), options.timeout);
  call.lock_fences = std::move(options.lock_fences);
  call.accounted_uid = options.accounted_uid.value_or(0);
  call.job = std::move(options.job);
  call.should_cache_result = options.should_cache_result;
  state_->tasks.spawn(state_->run_call(std::move(request), std::move(call), std::move(callback)));
}

void SessionCore::resend(std::shared_ptr<PendingMutation> pending, std::chrono::milliseconds timeout,
                         Callback<AnyReply> callback) {
  if (!pending || pending->client != get_client_id()) {
    return callback(make_local_error(Status::invalid_argument, "pending does not come from this session"));
  }
  if (pending->result) return callback(*pending->result);
  std::optional<Error> error = state_->check_admission({});
  if (pending->is_being_resent) error = make_error(Status::unknown, "another resend is in flight").error();
  if (error)
    return callback(std::unexpected(Error{Status::unknown, true, error->message, std::move(pending)}));
  CallContext call = state_->start_call(pending->mutation.credentials, timeout);
  state_->tasks.spawn(state_->run_resend(std::move(pending), std::move(call), std::move(callback)));
}

void SessionCore::receive(ServerId server, std::string_view frame) {
  // A thread serves many sessions in turn, and a result and the next call use most of this state.
  prefetch_bytes(state_.get(), sizeof(State));
  state_->calls.get_channel().receive(server, frame);
}

void SessionCore::handle_disconnect(ServerId server, std::string_view reason) {
  state_->calls.get_channel().handle_disconnect(server, reason);
}

void SessionCore::reject_calls(std::string_view reason) {
  state_->calls.get_channel().close();
  state_->rejection = reason;
  state_->file_locks.handle_rejection(reason);
  state_->calls.abort_all();
  state_->rejection = {};
}

void SessionCore::flush() { state_->calls.get_channel().flush(); }

void SessionCore::close(Action on_closed) {
  check(!std::exchange(state_->is_closed, true), "a session is closed once");
  state_->on_closed = std::move(on_closed);
  state_->contents.close();
  state_->calls.abort_all();
  state_->release_locks();
}

client::SavedSession SessionCore::save_state() const {
  return {get_client_id(), get_last_sequence(), state_->file_locks.save_state()};
}

void SessionCore::restore_state(const client::SavedSession& saved) {
  state_->context.set_client_id(saved.client);
  state_->mutator.skip_sequences(saved.last_sequence + client::skipped_sequence_count);
  state_->calls.get_channel().reconnect();
  state_->file_locks.restore_state(saved.file_locks);
  state_->contents.report_all_open_files();
}

void SessionCore::detach_session() {
  state_->is_closed = true;
  state_->contents.close();
  state_->file_locks.stop_sending();
  state_->calls.abort_all();
  state_->calls.get_channel().close();
}

client::FileLockClient& SessionCore::get_file_locks() { return state_->file_locks; }

ContentCalls& SessionCore::get_content_calls() { return state_->contents; }

std::uint64_t SessionCore::get_last_sequence() const { return state_->mutator.get_last_sequence(); }

ClientId SessionCore::get_client_id() const { return state_->context.get_client_id(); }

std::optional<ServerId> SessionCore::get_server() const { return state_->calls.get_channel().get_server(); }

bool SessionCore::has_backlog(const CallFlow& flow) const {
  return state_->calls.get_pacer().has_backlog(flow);
}

const client::GrantCache& SessionCore::get_cache() const { return state_->cache; }

}  // namespace fieldlock
