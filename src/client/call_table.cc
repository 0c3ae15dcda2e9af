#include "client/call_table.h"

#include <algorithm>

#include "client/path_walk.h"
#include "common/base/memory_prefetch.h"
#include "common/base/overloaded.h"

namespace fieldlock::client {
namespace {

constexpr Duration initial_backoff = 4ms;
constexpr Duration max_backoff = 200ms;
/// A timer scans all exchanges, so scans are kept this far apart.
constexpr Duration min_scan_interval = 2ms;
constexpr Duration scan_interval_per_exchange = 10us;
constexpr Duration max_scan_interval = 50ms;
/// A move sends all calls again, and a backlog would fill any server that it moves to.
constexpr std::size_t max_moved_exchange_count = 1024;
/// A move drops all grants. Beyond this weight, a session moves only if it has made as many calls in its
/// current window, because otherwise refilling its cache would be more load than the move takes off its
/// server.
constexpr std::size_t max_disposable_cache_weight = 1024;
constexpr Duration rate_window = 5s;

bool is_refusal(const ResultBody& body) {
  return std::visit(
      Overloaded{
          [](const MutationResult& result) { return result.outcome == MutationOutcome::refused; },
          [](const StatusResult& /*result*/) { return false; },
          [](const auto& result) { return result.status == Status::retry; },
      },
      body);
}

bool is_valid_read_result(const ReadCall& read, const ReadResult& result) {
  const auto is_complete = [](const auto& step) {
    return (step.status == Status::ok) == step.value.has_value();
  };
  const std::optional<InodeValue>* previous = &result.value;
  for (const PathStepResult& step : result.further_results) {
    if (!*previous || (*previous)->attributes.type != FileType::directory || !is_complete(step)) return false;
    previous = &step.value;
  }
  if (result.starts_mutation && (read.chained_mutations.empty() || read.chained_mutations.front().is_resent ||
                                 !find_last_directory(read, result)))
    return false;
  return is_complete(result) && result.further_results.size() <= read.further_steps.size();
}

bool is_valid_result(const CallBody& call, const ResultBody& result) {
  if (std::holds_alternative<FileCall>(call)) return std::holds_alternative<FileResult>(result);
  if (std::holds_alternative<QuotaCall>(call)) return std::holds_alternative<QuotaResult>(result);
  // The other calls of a session and their results are the leading alternatives, in the same order.
  if (call.index() != result.index()) return false;
  const auto* read = std::get_if<ReadResult>(&result);
  return read == nullptr || is_valid_read_result(std::get<ReadCall>(call), *read);
}

bool is_equal_selection(const Selection& left, const Selection& right) {
  return left.groups == right.groups && left.with_xattrs == right.with_xattrs &&
         left.xattr_name == right.xattr_name;
}

/// The targets of `left` and `right` are equal. Only a lookup depends on the credentials.
bool is_equal_read(const ReadCall& left, const ReadCall& right) {
  const auto is_equal_step = [](const PathStep& left_step, const PathStep& right_step) {
    return left_step.name == right_step.name && is_equal_selection(left_step.selection, right_step.selection);
  };
  return is_equal_selection(left.selection, right.selection) &&
         std::ranges::equal(left.further_steps, right.further_steps, is_equal_step) &&
         (left.target.name.empty() || is_same_user(left.credentials, right.credentials));
}

/// Returns the mutation that `exchange` sends, alone or chained to a lookup, or null.
Mutation* find_mutation(Exchange& exchange) {
  auto* read = std::get_if<ReadCall>(&exchange.call.body);
  if (read == nullptr) return std::get_if<Mutation>(&exchange.call.body);
  return read->chained_mutations.empty() ? nullptr : &read->chained_mutations.front();
}

/// A session has one batch in flight for each shard, and loses its file locks if that waits behind a backlog.
bool is_lock_batch(const Exchange& exchange) {
  const auto* call = std::get_if<FileLockCall>(&exchange.call.body);
  return call != nullptr && std::holds_alternative<FileLockBatch>(call->request);
}

/// A session that answers no recall for one lease loses its write lease.
bool is_recall_answer(const Exchange& exchange) {
  const auto* call = std::get_if<FileCall>(&exchange.call.body);
  return call != nullptr && std::holds_alternative<RecallAnswer>(call->request);
}

/// Records that the copy in flight, if any, will not be answered.
void abandon_copy(Exchange& exchange) {
  Mutation* mutation = find_mutation(exchange);
  if (mutation != nullptr && exchange.frame_number) mutation->is_resent = true;
  exchange.frame_number.reset();
}

}  // namespace

bool CallTable::start(Exchange& exchange, CallContext& call, std::coroutine_handle<> waiter) {
  call.is_cached = false;
  exchange.result = nullptr;
  exchange.unreachable_inode = {};
  if (is_aborting_ || call.deadline <= context_.get_time()) {
    abandon_copy(exchange);
    return false;
  }
  if (context_.get_time() >= rate_window_end_) {
    rate_window_end_ = context_.get_time() + rate_window;
    rate_window_call_id_ = last_call_id_;
  }
  if (!exchange.frame_number) exchange.call.call_id = ++last_call_id_;
  exchange.deadline = call.deadline;
  exchange.stale_time = call.deadline - ((call.deadline - context_.get_time()) / 2);
  exchange.flow = {call.credentials.uid, is_read_call(exchange.call.body)};
  if (auto* read = std::get_if<ReadCall>(&exchange.call.body)) {
    read->accounted_uid = call.accounted_uid;
    exchange.flow.uid = read->get_accounted_uid();
  }
  exchange.job = call.job ? *call.job : std::string_view{};
  exchange.waiter = waiter;
  exchanges_.emplace_hint(exchanges_.end(), exchange.call.call_id,
                          Entry{&exchange, waiter.address(), exchange.walk, &call});
  request_wake(exchange.deadline);
  channel_.request_server();
  if (exchange.is_delayed) back_off(exchange);
  if (exchange.is_shareable && join_equal_read(exchange)) return true;
  send_if_ready(exchange);
  return true;
}

void CallTable::adopt_chained_mutation(Exchange& exchange, const Exchange& lookup) {
  context_.record("client.chained_mutation");
  exchange.call.call_id = lookup.call.call_id;
  exchange.frame_number = channel_.get_frame_number();
  exchange.return_position = lookup.return_position;
  channel_.expect_result();
}

// A read that has left may return a value older than the start of the call, or than the call's previous step.
// In that case `exchange` is sent at once instead of waiting, and later steps join it.
bool CallTable::join_equal_read(Exchange& exchange) {
  const auto& read = std::get<ReadCall>(exchange.call.body);
  Exchange*& latest = latest_shareable_reads_[ReadKey{read.target.inode, read.target.name}];
  if (latest == nullptr || (latest->frame_number && *latest->frame_number < channel_.get_frame_number()) ||
      !is_equal_read(std::get<ReadCall>(latest->call.body), read)) {
    latest = &exchange;
    return false;
  }
  context_.record("client.shared_read");
  exchange.leader_id = latest->call.call_id;
  latest->follower_ids.push_back(exchange.call.call_id);
  return true;
}

void CallTable::send_if_ready(Exchange& exchange) {
  const TimePoint now = context_.get_time();
  if (exchange.frame_number || exchange.leader_id != 0 || now < exchange.send_time ||
      now >= exchange.deadline || !channel_.get_server() || is_aborting_ || exchange.is_paced) {
    return;
  }
  if (is_recall_answer(exchange)) return send(exchange);
  if (find_mutation(exchange) != nullptr && !channel_.ensure_recent_epoch()) return;
  if (!std::holds_alternative<FileLockCall>(exchange.call.body) && !channel_.ensure_send_window()) return;
  exchange.is_paced =
      !is_lock_batch(exchange) && !pacer_.request(exchange.flow, exchange.call.call_id, exchange.stale_time);
  exchange.is_paced ? request_wake(pacer_.get_wake_time()) : send(exchange);
}

void CallTable::send_paced_calls() {
  if (!pacer_.is_pacing()) return;
  // handle_open continues after a wait for the window or the epoch.
  while (channel_.ensure_send_window()) {
    const std::optional<std::uint64_t> call_id = pacer_.take_next(context_.get_time());
    if (!call_id) return request_wake(pacer_.get_wake_time());
    Exchange& exchange = *exchanges_.at(*call_id).exchange;
    exchange.is_paced = false;
    if (context_.get_time() < exchange.deadline &&
        (find_mutation(exchange) == nullptr || channel_.ensure_recent_epoch()))
      send(exchange);
  }
}

void CallTable::send(Exchange& exchange) {
  const TimePoint now = context_.get_time();
  if (Mutation* mutation = find_mutation(exchange)) {
    if (mutation->is_resent) {
      context_.record("client.resent_mutation");
    } else {
      mutation->epoch = channel_.get_request_epoch();
    }
    return_grants(*mutation);
  }
  exchange.return_position = cache_.get_return_position();
  exchange.call.timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(exchange.deadline - now).count();
  exchange.call.sent_time = now;
  exchange.frame_number = channel_.get_frame_number();
  context_.record("client.sent_call");
  signatures_.attach_handles(exchange.call);
  exchange.call.job_number = exchange.job.empty() ? 0 : channel_.announce_job(exchange.job);
  channel_.send(exchange.call);
}

void CallTable::return_grants(const Mutation& mutation) {
  const GrantReturn grant_return{returner_.take_returned_keys(mutation, context_.get_time())};
  if (grant_return.keys.empty()) return;
  context_.record("client.grant_return");
  // The only call is the mutation, which is not in flight.
  if (exchanges_.size() == 1) cache_.forget_returned_keys();
  cache_.return_grants(grant_return.keys);
  channel_.send(grant_return);
}

void CallTable::back_off(Exchange& exchange) {
  context_.record("client.backoff");
  exchange.send_time =
      context_.get_time() + context_.draw_backoff(initial_backoff, max_backoff, exchange.refusal_count++);
  request_wake(exchange.send_time);
}

// A backlog is shortest at the server with the fewest sessions, so max_moved_exchange_count alone would move
// only those.
bool CallTable::is_movable() const {
  const std::uint64_t call_count =
      context_.get_time() < rate_window_end_ ? last_call_id_ - rate_window_call_id_ : 0;
  return exchanges_.size() <= max_moved_exchange_count && !pacer_.has_any_backlog() &&
         cache_.get_weight() <= max_disposable_cache_weight + call_count;
}

void CallTable::handle_open() {
  for (const auto& [call_id, entry] : exchanges_) send_if_ready(*entry.exchange);
  send_paced_calls();
}

void CallTable::handle_loss() {
  pacer_.reset();
  for (const auto& [call_id, entry] : exchanges_) {
    abandon_copy(*entry.exchange);
    entry.exchange->is_paced = false;
  }
}

bool CallTable::handle_result(CallResult& result) {
  const auto position = exchanges_.find(result.call_id);
  if (position == exchanges_.end()) return true;
  const auto [exchange, waiter_frame, walk, call] = position->second;
  // The frames have left the CPU cache during the round trip. Their misses would otherwise follow each other.
  constexpr std::size_t frame_margin_bytes = 256;
  prefetch_bytes(exchange, sizeof(Exchange) + frame_margin_bytes);
  prefetch_bytes(waiter_frame, frame_margin_bytes);
  prefetch_bytes(call, 2 * frame_margin_bytes);
  if (walk != nullptr) prefetch_bytes(walk, sizeof(PathWalk));
  if (!exchange->frame_number || !is_valid_result(exchange->call.body, result.body)) return false;
  exchange->frame_number.reset();
  if (is_refusal(result.body)) {
    back_off(*exchange);
    return true;
  }
  pacer_.record_answer(exchange->flow, context_.get_time());
  signatures_.record_handles(result.handles);
  if (const auto* read = std::get_if<ReadCall>(&exchange->call.body)) {
    cache_.insert(read->target, read->further_steps, std::get<ReadResult>(result.body),
                  exchange->return_position, context_.get_time());
  }
  exchange->result = &result.body;
  exchange->unreachable_inode = result.unreachable_inode;
  complete(*exchange);
  send_paced_calls();
  return true;
}

bool CallTable::handle_grants(const MutationGrants& grants) {
  const Exchange* exchange = find_exchange(grants.call_id);
  if (exchange == nullptr) return true;
  const auto* mutation = std::get_if<Mutation>(&exchange->call.body);
  const ReadResult& result = grants.result;
  if (mutation == nullptr || !exchange->frame_number || !result.value || !is_valid_read_result({}, result))
    return false;
  context_.record("client.mutation_grants");
  cache_.insert(mutation->target, {}, result, exchange->return_position, context_.get_time());
  // The paths beneath a directory keep using its keys.
  if (const Attributes& attributes = result.value->attributes; attributes.type != FileType::directory)
    returner_.record_mutation_grants(mutation->target, attributes.inode, context_.get_time());
  return true;
}

void CallTable::complete(Exchange& exchange) {
  abandon_copy(exchange);
  if (std::exchange(exchange.is_paced, false)) pacer_.cancel(exchange.flow, exchange.call.call_id);
  exchanges_.erase(exchange.call.call_id);
  if (exchange.is_shareable) {
    const Target& target = std::get<ReadCall>(exchange.call.body).target;
    const auto latest = latest_shareable_reads_.find(ReadKey{target.inode, target.name});
    if (latest != latest_shareable_reads_.end() && latest->second == &exchange) {
      latest_shareable_reads_.erase(latest);
    }
  }
  for (const std::uint64_t follower_id : exchange.follower_ids) {
    Exchange* follower = find_exchange(follower_id);
    if (follower == nullptr) continue;
    follower->leader_id = 0;
    if (exchange.result == nullptr) {
      send_if_ready(*follower);
      continue;
    }
    ResultBody copy = *exchange.result;
    follower->result = &copy;
    follower->unreachable_inode = exchange.unreachable_inode;
    complete(*follower);
  }
  exchange.waiter.resume();
}

void CallTable::record_stale_inode(CallContext& call) {
  context_.record("client.stale_inode");
  ++call.stale_count;
  release_names(call);
}

void CallTable::release_names(CallContext& call) {
  for (const std::uint64_t call_id : call.reserving_call_ids) {
    if (channel_.get_server()) channel_.send(ReleaseName{call_id});
  }
  call.reserving_call_ids.clear();
}

void CallTable::abort_all() {
  is_aborting_ = true;
  while (!exchanges_.empty()) complete(*exchanges_.begin()->second.exchange);
  is_aborting_ = false;
}

void CallTable::request_wake(TimePoint time) {
  time = std::max(time, next_scan_time_);
  if (time >= wake_time_) return;
  wake_time_ = time;
  timer_ = Timer{context_.get_scheduler(), time, [this] { handle_timer(); }};
}

void CallTable::handle_timer() {
  const TimePoint now = context_.get_time();
  wake_time_ = TimePoint::max();
  next_scan_time_ = now + std::clamp(std::ssize(exchanges_) * scan_interval_per_exchange, min_scan_interval,
                                     max_scan_interval);
  TimePoint next_time = TimePoint::max();
  std::vector<std::uint64_t> expired_ids;
  for (const auto& [call_id, entry] : exchanges_) {
    Exchange* exchange = entry.exchange;
    if (exchange->deadline <= now) {
      expired_ids.push_back(call_id);
      continue;
    }
    send_if_ready(*exchange);
    next_time = std::min(
        {next_time, exchange->deadline, exchange->send_time > now ? exchange->send_time : next_time});
  }
  request_wake(next_time);
  for (const std::uint64_t call_id : expired_ids) {
    if (Exchange* exchange = find_exchange(call_id)) complete(*exchange);
  }
  send_paced_calls();
}

Exchange* CallTable::find_exchange(std::uint64_t call_id) {
  const auto position = exchanges_.find(call_id);
  return position != exchanges_.end() ? position->second.exchange : nullptr;
}

}  // namespace fieldlock::client
