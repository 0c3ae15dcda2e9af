#include "server/session/call_executor.h"

#include <utility>
#include <variant>

#include "common/base/check.h"
#include "common/base/one_of.h"
#include "common/base/overloaded.h"
#include "common/protocol/addressed_inodes.h"
#include "common/protocol/validation.h"
#include "server/session/authorization.h"
#include "server/session/call_validation.h"
#include "server/session/file_call_checks.h"
#include "server/session/file_lock_checks.h"
#include "server/session/mutation_voiding.h"
#include "server/session/quota_execution.h"
#include "server/session/restricted_reads.h"

namespace fieldlock {
namespace {

bool requires_other_epoch(const Session& session, NamespaceEpoch epoch) {
  return session.required_epoch != NamespaceEpoch{} && session.required_epoch != epoch;
}

Mutation* find_resent_mutation(CallBody& body) {
  auto* mutation = std::get_if<Mutation>(&body);
  return mutation != nullptr && mutation->is_resent ? mutation : nullptr;
}

}  // namespace

Router::Address CallExecutor::get_address(const Target& target) const {
  if (target.name.empty()) return get_home_shard(target.inode);
  return NameAddress{target.inode, hash_name(context_.cluster_map.name_hash_seed, target.inode, target.name)};
}

ServerId CallExecutor::find_destination(const CallBody& body) {
  const Router::Address address = std::visit(
      Overloaded{
          [&](const Mutation& mutation) { return get_address(mutation.target); },
          [&](const ReadCall& read) { return get_address(read.target); },
          [](const ListCall& list) -> Router::Address {
            return NameAddress{list.directory, list.cursor.front().name_hash};
          },
          [](const TotalsCall& totals) -> Router::Address { return get_home_shard(totals.directory); },
          [](const FileLockCall& call) -> Router::Address { return call.shard; },
          [](const FileCall& call) -> Router::Address { return get_home_shard(get_addressed_inode(call)); },
          [](const auto& /*call*/) -> Router::Address { return ShardId{}; },
      },
      body);
  return router_.get_leader(router_.resolve_address(address));
}

void CallExecutor::run_call(const Session& session, CallPosition position, CallBody&& body) {
  if (requires_other_epoch(session, known_epoch_))
    return position->scope.spawn(run_after_identity_read(position, std::move(body)));
  authorize_call(session, position, body);
}

Task<> CallExecutor::run_after_identity_read(CallPosition call, CallBody body) {
  const IdentityResult result = co_await router_.call(get_home_shard(root_inode), IdentityCall{});
  known_epoch_ = result.identity.epoch;
  if (calls_.is_abandoned(*call)) co_return calls_.send_result(call, make_failure(body, Status::retry));
  const Session& session = *sessions_.find(call->connection);
  if (!requires_other_epoch(session, known_epoch_)) co_return authorize_call(session, call, body);
  // An earlier copy of a resent mutation may have been applied.
  calls_.send_result(call, find_resent_mutation(body) != nullptr ? MutationResult{MutationOutcome::expired}
                                                                 : make_failure(body, wrong_epoch_status));
}

void CallExecutor::authorize_call(const Session& session, CallPosition position, CallBody& body) {
  const Principal& principal = session.principal;
  if (principal.is_unrestricted()) return dispatch_call(session, position, body);
  const AddressedInodes inodes = list_addressed_inodes(body);
  if (inodes.empty()) return dispatch_call(session, position, body);
  const HandleSigner& signer = calls_.get_signer();
  if (!signer.has_key()) return position->scope.spawn(run_after_key_read(position, std::move(body)));
  signer.erase_invalid_handles(principal.serial, position->handles);
  admit_open_handles(position->handles, body);
  const auto needs_check = [&](InodeId inode) {
    return needs_ancestor_check(principal, position->handles, inode);
  };
  if (std::ranges::none_of(inodes, needs_check)) return dispatch_call(session, position, body);
  context_.counters.record("session.ancestor_checks");
  position->scope.spawn(run_after_ancestor_check(position, principal, std::move(body)));
}

Task<> CallExecutor::run_after_key_read(CallPosition call, CallBody body) {
  const HandleKey key = co_await router_.call(get_home_shard(root_inode), HandleKeyRead{});
  if (!calls_.get_signer().has_key()) calls_.get_signer().set_key(key);
  if (calls_.is_abandoned(*call)) co_return calls_.send_result(call, make_failure(body, Status::retry));
  authorize_call(*sessions_.find(call->connection), call, body);
}

Task<> CallExecutor::run_after_ancestor_check(CallPosition call, Principal principal, CallBody body) {
  InodeId unreachable_inode{};
  if (auto* lock_call = std::get_if<FileLockCall>(&body)) {
    // A denial of the whole batch would also refuse its renewal and its releases.
    for (const auto& [inode, access] : list_file_accesses(*lock_call))
      access->is_reachable = co_await check_reachability(reader_, principal, call->handles, inode);
  } else {
    for (const InodeId inode : list_addressed_inodes(body)) {
      if (co_await check_reachability(reader_, principal, call->handles, inode)) continue;
      unreachable_inode = inode;
      break;
    }
  }
  if (calls_.is_abandoned(*call)) co_return calls_.send_result(call, make_failure(body, Status::retry));
  const Session& session = *sessions_.find(call->connection);
  if (unreachable_inode == InodeId{}) co_return dispatch_call(session, call, body);
  Mutation* resent = find_resent_mutation(body);
  if (resent == nullptr)
    co_return calls_.send_result(call, make_failure(body, Status::access_denied), unreachable_inode);
  // Only the shard knows whether an earlier copy has applied.
  ShardMutation request{std::move(*resent), 0, session.principal.serial};
  request.void_copy();
  forward_mutation(call, std::move(request));
}

void CallExecutor::dispatch_call(const Session& session, CallPosition position, CallBody& body) {
  TaskScope& scope = position->scope;
  std::visit(
      Overloaded{
          [&](Mutation& mutation) {
            forward_mutation(position, {std::move(mutation), 0, session.principal.serial});
          },
          [&](ReadCall& read) {
            scope.spawn(read.wait_ms == 0 ? run_read(position, std::move(read))
                                          : run_waiting_read(position, std::move(read)));
          },
          [&](ListCall& list) { scope.spawn(run_list(position, std::move(list))); },
          [&](TotalsCall& totals) { scope.spawn(run_totals(position, totals.directory)); },
          [&](LocateCall& locate) { scope.spawn(run_locate(position, locate.inode)); },
          [&](IdentityCall& request) { scope.spawn(run_identity_call(position, request)); },
          [&](FileLockCall& request) { scope.spawn(run_file_lock_call(position, std::move(request))); },
          [&](QuotaCall& request) { scope.spawn(run_quota_call(position, std::move(request))); },
          [&](FileCall& request) { scope.spawn(run_file_call(position, std::move(request))); },
          [](auto& /*call*/) { abort_with_message("administrative calls do not reach the call executor"); },
      },
      body);
}

void CallExecutor::grant_lookup(Session& session, NameRead& found, auto& result) {
  result.status = found.inode.status;
  result.is_name_granted = cache_.grant_to_client(session, found.cached);
  if (result.status == Status::ok) result.value = std::move(grant_value(session, found.inode));
}

void CallExecutor::forward_mutation(CallPosition call, ShardMutation&& request) {
  Mutation& mutation = request.mutation;
  if (is_void_request(mutation)) return call->scope.spawn(run_void_request(call, std::move(mutation)));
  const Router::Address address = get_address(mutation.target);
  Router::ReplyCallback on_reply = [this, call](ShardId shard, ShardReplyBody&& body) {
    send_mutation_result(call, shard, std::get<MutationResult>(body));
  };
  // The execution of a create proves the search permission that a lookup needs.
  if (mutation.requests_grants && (mutation.target.name.empty() || is_creation(mutation.operation))) {
    request.sent_time = context_.scheduler.get_time();
    on_reply = [this, call, target = mutation.target, position = reader_.get_return_position()](
                   ShardId shard, ShardReplyBody&& body) mutable {
      auto* reply = std::get_if<MutationWithRead>(&body);
      if (reply == nullptr) return send_mutation_result(call, shard, std::get<MutationResult>(body));
      send_mutation_grants(
          *call, reader_.accept_mutation_read(shard, std::move(target), position, std::move(reply->read)));
      send_mutation_result(call, shard, reply->result);
    };
  }
  call->request_id = router_.send(address, std::move(request), std::move(on_reply), call->deadline);
}

void CallExecutor::send_mutation_result(CallPosition call, ShardId shard, const MutationResult& result) {
  if (Session* session = sessions_.find(call->connection)) session->add_result_shard(shard);
  calls_.send_result(call, result);
}

void CallExecutor::send_mutation_grants(const ActiveCall& call, NameRead found) {
  Session* session = sessions_.find(call.connection);
  if (session == nullptr || session->is_closed || sessions_.lacks_revocation() ||
      reads_.count_reply_bytes(found.inode.value) != 0)
    return;
  MutationGrants grants{call.call_id};
  grant_lookup(*session, found, grants.result);
  // The result of the mutation follows, and decides when their frame leaves.
  sessions_.append_without_flush(*session, std::move(grants));
}

Task<> CallExecutor::run_void_request(CallPosition call, Mutation mutation) {
  context_.counters.record("session.void_requests");
  const std::uint32_t shard_count = context_.cluster_map.shard_count;
  const MutationResult result = co_await void_mutation(router_, shard_count, mutation);
  Session* session = sessions_.find(call->connection);
  for (std::uint32_t index = 0; session != nullptr && index < shard_count; ++index)
    session->add_result_shard(static_cast<ShardId>(index));
  calls_.send_result(call, result);
}

template <class Reply>
void CallExecutor::send_read_reply(CallPosition call, Reply reply) {
  calls_.send_result(call, sessions_.lacks_revocation() ? Reply{Status::retry} : std::move(reply));
}

Task<> CallExecutor::run_read(CallPosition call, ReadCall read) {
  ReadRunner::Values values;
  co_await reads_.read_values(*call, call->call_id, read, values);
  std::vector<NameRead> further_lookups;
  if (!read.further_steps.empty())
    co_await read_further_steps(*call, read, values.found.inode, further_lookups);
  send_read_result(call, read, values, further_lookups);
}

void CallExecutor::send_read_result(CallPosition call, ReadCall& read, ReadRunner::Values& values,
                                    std::vector<NameRead>& further_lookups) {
  if (sessions_.lacks_revocation()) return calls_.send_result(call, ReadResult{Status::retry});
  auto& [directory, found] = values;
  InodeRead& last = (further_lookups.empty() ? found : further_lookups.back()).inode;
  monitor_.end_call(call->trace, last.status);
  Session* session = calls_.end_call(call);
  if (session == nullptr) return;
  if (!session->principal.is_unrestricted()) hide_xattrs(session->principal, last);
  const std::size_t byte_count = reads_.count_reply_bytes(last.value);
  ResultBody body;
  auto& result = std::get<ReadResult>(body);
  if (read.with_directory_ownership && directory && directory->value.attributes.ownership) {
    result.directory = std::move(grant_value(*session, *directory));
  }
  grant_lookup(*session, found, result);
  result.further_results.reserve(further_lookups.size());
  for (NameRead& lookup : further_lookups)
    grant_lookup(*session, lookup, result.further_results.emplace_back());
  const bool may_start_mutation = !read.chained_mutations.empty() &&
                                  !read.chained_mutations.front().is_resent &&
                                  call->deadline - context_.scheduler.get_time() >= 1ms;
  const std::optional<InodeId> parent = may_start_mutation ? find_last_directory(read, result) : std::nullopt;
  result.starts_mutation = parent.has_value();
  calls_.deliver_result(*session, *call, std::move(body));
  if (byte_count != 0) reads_.get_budget().record_reply(*session, byte_count);
  if (parent) start_chained_mutation(*session, *call, std::move(read.chained_mutations.front()), *parent);
}

void CallExecutor::start_chained_mutation(Session& session, const ActiveCall& lookup, Mutation&& mutation,
                                          InodeId directory) {
  ++chained_call_count_;
  set_directory(mutation, directory);
  const auto timeout =
      std::chrono::ceil<std::chrono::milliseconds>(lookup.deadline - context_.scheduler.get_time());
  Call call{lookup.call_id, static_cast<std::uint32_t>(timeout.count()), std::move(mutation)};
  call.job_number = lookup.trace.job_number;
  if (!session.principal.is_unrestricted())
    call.handles = {calls_.get_signer().sign_handle(session.principal.serial, directory, 0)};
  start_call_(session, std::move(call));
}

Task<> CallExecutor::read_further_steps(const ActiveCall& call, ReadCall& read, const InodeRead& first,
                                        std::vector<NameRead>& lookups) {
  lookups.reserve(read.further_steps.size());
  for (PathStep& step : read.further_steps) {
    const InodeRead& previous = lookups.empty() ? first : lookups.back().inode;
    if (previous.status != Status::ok || previous.value.attributes.type != FileType::directory) break;
    read.target = {previous.value.attributes.inode, std::move(step.name)};
    read.selection = std::move(step.selection);
    ReadRunner::Values values;
    co_await reads_.read_values(call, call.call_id, read, values);
    // The client continues from the previous result.
    if (values.found.inode.status == Status::retry) break;
    lookups.push_back(std::move(values.found));
  }
}

Task<> CallExecutor::run_list(CallPosition call, ListCall list) {
  ListPage page = co_await reads_.list_directory(*call, list);
  const std::size_t byte_count = ReadRunner::count_reply_bytes(page);
  send_read_reply(call, std::move(page));
  if (Session* session = sessions_.find(call->connection))
    reads_.get_budget().record_reply(*session, byte_count);
}

Task<> CallExecutor::run_totals(CallPosition call, InodeId directory) {
  send_read_reply(call, co_await reader_.read_totals(directory));
}

Task<> CallExecutor::run_locate(CallPosition call, InodeId inode) {
  const ShardLayoutResult found = co_await router_.refresh_layout(inode);
  LocateResult result{found.status == Status::not_directory ? Status::ok : found.status,
                      router_.get_leader(get_home_shard(inode))};
  for (const Fragment& fragment : found.layout.fragments) {
    result.fragment_servers.push_back(router_.get_leader(fragment.shard));
  }
  send_read_reply(call, std::move(result));
}

Task<> CallExecutor::run_file_lock_call(CallPosition call, FileLockCall request) {
  const ShardId shard = request.shard;
  calls_.send_result(call, co_await router_.call(shard, std::move(request)));
}

Task<> CallExecutor::run_quota_call(CallPosition call, QuotaCall request) {
  if (sessions_.lacks_revocation()) co_return calls_.send_result(call, QuotaResult{Status::retry});
  calls_.send_result(call, co_await execute_quota_call(context_, router_, std::move(request)));
}

Task<> CallExecutor::run_file_call(CallPosition call, FileCall request) {
  const ShardId shard = get_home_shard(get_addressed_inode(request));
  send_read_reply(call, co_await router_.call(shard, std::move(request)));
}

Task<> CallExecutor::run_identity_call(CallPosition call, IdentityCall request) {
  const IdentityResult result = co_await router_.call(get_home_shard(root_inode), request);
  // The reply is withheld as that of a read is, but Status::retry would say that nothing has changed.
  if (request.epoch != NamespaceEpoch{} && sessions_.lacks_revocation())
    co_return calls_.send_result(call, IdentityResult{Status::unknown});
  send_read_reply(call, result);
}

InodeValue& CallExecutor::grant_value(Session& session, InodeRead& read) {
  for (const CachedValueReference& cached : read.cached_groups) {
    if (cache_.grant_to_client(session, cached)) read.value.granted = read.value.granted | cached->key.group;
  }
  return read.value;
}

}  // namespace fieldlock
