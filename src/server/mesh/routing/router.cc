#include "server/mesh/routing/router.h"

#include "common/base/check.h"

namespace fieldlock {
namespace {

/// Also the backoff after an unchanged layout or a refusal, and the probe interval without a serving leader.
constexpr Duration tick_interval = 10ms;
/// A younger copy is not resent after a loss, because its reply is probably on the way.
constexpr Duration min_resend_age = 40ms;
/// How long a copy stays unanswered before a probe checks the leader and exposes a lost final frame.
constexpr Duration silence_timeout = 100ms;
/// An authority that hears nothing from this server for longer drops its queued requests by itself.
constexpr Duration notification_timeout = 2s;

bool is_refusal(const ShardReplyBody& body) {
  const auto* result = std::get_if<MutationResult>(&body);
  return result != nullptr &&
         (result->outcome == MutationOutcome::refused || result->outcome == MutationOutcome::expired);
}

/// A NotLeader in reply to this id only updates the route of `shard`.
std::uint64_t get_probe_id(ShardId shard) {
  return (std::to_underlying(shard) * RequestTable::id_step) + RequestTable::reserved_slot_index;
}

}  // namespace

Router::Router(ServerContext context)
    : context_(context), routes_(context.cluster_map.shard_count), losses_(max_server_count) {
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    routes_[index].leader = context.cluster_map.get_preferred_leader(static_cast<ShardId>(index));
    routes_[index].last_probe_time = context.scheduler.get_time() - silence_timeout;
  }
}

std::uint64_t Router::send(Address address, ShardRequestBody&& body, ReplyCallback on_reply,
                           TimePoint deadline) {
  RoutedRequest& request = requests_.add(address, std::move(body), std::move(on_reply));
  request.deadline = deadline;
  dispatch(request);
  schedule_tick();
  return request.id;
}

void Router::send_notification(ShardId shard, ShardRequestBody body) {
  const std::uint64_t id =
      send(shard, std::move(body), [](ShardId /*shard*/, const ShardReplyBody& /*body*/) {});
  notifications_.emplace_back(context_.scheduler.get_time() + notification_timeout, id);
}

bool Router::forward_request(ShardId shard, ShardRequestBody&& body) {
  const ShardRoute& route = get_route(shard);
  if (!route.is_serving) {
    probe_leader(shard, silence_timeout);
    return false;
  }
  context_.mesh.send(route.leader, Channel::shard_request,
                     ShardRequest{get_probe_id(shard), shard, route.term, std::move(body)});
  return true;
}

void Router::cancel(std::uint64_t id) {
  RoutedRequest* request = requests_.find(id);
  if (request == nullptr) return;
  const ShardRequest& message = request->message;
  if (is_cancellable(message.body) && (request->is_in_flight || request->may_have_executed))
    send_notification(message.shard, CancelRequest{message.request_id});
  requests_.remove(*request);
}

std::optional<ShardId> Router::find_shard(NameAddress address) {
  const Layout* layout = layouts_.find(address.directory);
  if (layout == nullptr) return std::nullopt;
  return layout->find_fragment(address.name_hash).shard;
}

Task<ShardLayoutResult> Router::refresh_layout(InodeId directory) {
  ShardLayoutResult result = co_await call(get_home_shard(directory), ShardLayout{directory});
  store_layout(directory, result);
  co_return result;
}

ServerId Router::get_leader(ShardId shard) const { return routes_.at(std::to_underlying(shard)).leader; }

void Router::update_leader(ShardId shard, ServerId leader, Term term) {
  ShardRoute& route = get_route(shard);
  if (term < route.term || term == Term{}) return;
  const bool is_new_term = term > route.term;
  route.leader = leader;
  route.term = term;
  route.is_serving = true;
  if (is_new_term) route.reachability.record_contact();
  if (is_new_term) dispatch_all(route.in_flight);
  dispatch_all(route.parked);
}

ShardId Router::resolve_address(const Address& address) {
  const auto* name = std::get_if<NameAddress>(&address);
  if (name == nullptr) return std::get<ShardId>(address);
  // Most directories have one fragment, beside their inode, so they never need a layout.
  return find_shard(*name).value_or(get_home_shard(name->directory));
}

void Router::dispatch(RoutedRequest& request) {
  if (std::exchange(request.is_in_flight, false)) request.may_have_executed = true;
  if (context_.scheduler.get_time() >= request.deadline) return request.hook.unlink();
  const ShardId shard = resolve_address(request.address);
  if (std::exchange(request.message.shard, shard) != shard) {
    // The callback must name the shard that replied.
    request.message.request_id += RequestTable::id_step;
    request.first_accepted_id = request.message.request_id;
  }
  ShardRoute& route = get_route(shard);
  if (route.is_serving) {
    send_copy(request, route);
  } else {
    request.move_to(route.parked);
    probe_leader(shard, get_search_interval());
  }
}

void Router::dispatch_all(RequestList& requests) {
  RequestList batch;
  batch.swap(requests);
  while (!batch.empty()) dispatch(batch.front());
}

void Router::send_copy(RoutedRequest& request, ShardRoute& route) {
  // An idle router has no tick, and a loss before this copy must not make the copy suspect.
  record_losses(route.leader);
  request.message.request_id += RequestTable::id_step;
  request.message.term = route.term;
  auto* body = std::get_if<ShardMutation>(&request.message.body);
  if (body != nullptr && request.may_have_executed && !std::exchange(body->mutation.is_resent, true)) {
    // An error in reply to a first copy is not journaled, so this copy could still apply after it.
    request.first_accepted_id = request.message.request_id;
  }
  if (const auto* prepare = std::get_if<PrepareRequest>(&request.message.body);
      prepare != nullptr && prepare->is_last_agent)
    request.first_accepted_id = request.message.request_id;
  if (body != nullptr && request.deadline != TimePoint::max()) {
    body->timeout_ms = static_cast<std::uint32_t>(
        std::chrono::ceil<std::chrono::milliseconds>(request.deadline - context_.scheduler.get_time())
            .count());
  }
  request.is_in_flight = true;
  request.sent_time = context_.scheduler.get_time();
  request.copy_number = ++copy_count_;
  request.move_to(route.in_flight);
  context_.mesh.send_within(context_.scheduler.get_work_queue().get_output_delay(), route.leader,
                            Channel::shard_request, request.message);
}

void Router::receive(Peer sender, ShardReply&& reply) {
  if (reply.incarnation != context_.mesh.get_self().incarnation) return;
  const auto* hint = std::get_if<NotLeader>(&reply.body);
  if (hint != nullptr && reply.request_id % RequestTable::id_step == RequestTable::reserved_slot_index) {
    handle_probe_reply(sender.server, static_cast<ShardId>(reply.request_id / RequestTable::id_step), *hint);
    return;
  }
  RoutedRequest* request = requests_.find_by_copy(reply.request_id);
  if (request == nullptr) return;
  if (const auto* read = std::get_if<ShardReadResult>(&reply.body); read != nullptr && read->is_forwarded) {
    if (reply.request_id == request->message.request_id && request->is_in_flight) handle_forwarding(*request);
    return;
  }
  const bool is_wrong_shard = std::holds_alternative<WrongShard>(reply.body);
  const bool is_dropped = std::holds_alternative<ReadDropped>(reply.body);
  if (hint == nullptr && !is_wrong_shard && !is_dropped &&
      !(request->may_have_executed && is_refusal(reply.body))) {
    const ShardId shard = request->message.shard;
    requests_.remove (*request)(shard, std::move(reply.body));
    return;
  }
  if (reply.request_id != request->message.request_id || !std::exchange(request->is_in_flight, false)) return;
  if (hint != nullptr) {
    handle_not_leader(*request, *hint);
  } else if (is_wrong_shard) {
    handle_wrong_shard(*request);
  } else {
    context_.counters.record(is_dropped ? "router.dropped_read_resent"
                                        : "router.refused_after_ambiguous_copy");
    request->move_to(delayed_);
  }
}

// This server cannot detect a loss between the two shards, so after a timeout it asks each of them itself.
void Router::handle_forwarding(RoutedRequest& request) {
  std::get<ShardRead>(request.message.body).is_forwardable = false;
  request.sent_time = context_.scheduler.get_time();
  request.move_to(forwarded_);
}

void Router::handle_not_leader(RoutedRequest& request, const NotLeader& hint) {
  context_.counters.record("router.not_leader");
  request.may_have_executed = request.may_have_executed || hint.may_have_executed;
  const ShardId shard = request.message.shard;
  ShardRoute& route = get_route(shard);
  request.move_to(route.parked);
  route.is_serving = false;
  if (hint.leader && hint.term > route.term) update_leader(shard, *hint.leader, hint.term);
}

void Router::handle_probe_reply(ServerId sender, ShardId shard, const NotLeader& hint) {
  ShardRoute& route = get_route(shard);
  if (sender == route.leader) route.reachability.record_contact();
  if (!hint.leader) return;
  if (hint.term == route.term && route.reachability.is_unreachable(context_.scheduler.get_time())) {
    context_.counters.record("router.unreachable_leader");
    last_unreachable_time_ = context_.scheduler.get_time();
  }
  // A follower may still name a leader that has stopped serving; only that leader can confirm its own term.
  if (hint.term > route.term || hint.leader == sender) update_leader(shard, *hint.leader, hint.term);
}

void Router::handle_wrong_shard(RoutedRequest& request) {
  context_.counters.record("router.wrong_shard");
  if (resolve_address(request.address) != request.message.shard) {
    dispatch(request);
    return;
  }
  const auto* name = std::get_if<NameAddress>(&request.address);
  check(name != nullptr, "only a request with a NameAddress yields WrongShard");
  const InodeId directory = name->directory;
  const auto [position, is_first] = layout_waiters_.try_emplace(directory);
  request.move_to(position->second);
  if (!is_first) return;
  send(get_home_shard(directory), ShardLayout{directory},
       [this, directory](ShardId /*shard*/, const ShardReplyBody& body) {
         handle_layout(directory, std::get<ShardLayoutResult>(body));
       });
}

void Router::handle_layout(InodeId directory, const ShardLayoutResult& result) {
  store_layout(directory, result);
  const auto node = layout_waiters_.extract(directory);
  RequestList& waiters = node.mapped();
  while (!waiters.empty()) {
    RoutedRequest& request = waiters.front();
    if (resolve_address(request.address) == request.message.shard) {
      request.move_to(delayed_);  // A split or merge is still committing.
    } else {
      dispatch(request);
    }
  }
}

void Router::store_layout(InodeId directory, const ShardLayoutResult& result) {
  if (result.status == Status::ok) {
    layouts_.store(directory, result.layout);
  } else {
    layouts_.erase(directory);
  }
}

void Router::schedule_tick() {
  if (std::exchange(is_tick_scheduled_, true)) return;
  tick_timer_ = {context_.scheduler, tick_interval, [this] { run_tick(); }};
}

void Router::run_tick() {
  is_tick_scheduled_ = false;
  while (!notifications_.empty() && notifications_.front().first <= context_.scheduler.get_time()) {
    cancel(notifications_.front().second);
    notifications_.pop_front();
  }
  for (std::size_t index = 0; index < context_.cluster_map.server_count; ++index)
    record_losses(static_cast<ServerId>(index));
  dispatch_all(delayed_);
  const TimePoint max_forwarding_time =
      context_.scheduler.get_time() - silence_timeout - context_.mesh.get_reply_allowance();
  while (!forwarded_.empty() && forwarded_.front().sent_time <= max_forwarding_time) {
    context_.counters.record("router.forwarded_read_resent");
    dispatch(forwarded_.front());
  }
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    ShardRoute& route = routes_[index];
    resend_lost_requests(route);
    if (!route.parked.empty()) {
      probe_leader(static_cast<ShardId>(index), get_search_interval());
    } else if (!route.in_flight.empty() && is_leader_suspect(route)) {
      probe_leader(static_cast<ShardId>(index), silence_timeout);
    }
  }
  if (!requests_.is_empty()) schedule_tick();
}

// In a large cluster nobody tells a server that the leader of a shard that it rarely uses has failed.
bool Router::is_leader_suspect(const ShardRoute& route) const {
  const TimePoint time = context_.scheduler.get_time();
  const bool is_route_old =
      context_.cluster_map.is_large() &&
      context_.mesh.get_last_receive_time(route.leader) < time - context_.cluster_map.lease_duration;
  const Duration timeout = is_route_old ? tick_interval : silence_timeout;
  return route.in_flight.front().sent_time <= time - timeout - context_.mesh.get_reply_allowance();
}

void Router::record_losses(ServerId server) {
  LossRecord& record = losses_[std::to_underlying(server)];
  const std::uint64_t generation = context_.mesh.get_loss_generation(server);
  if (generation != record.generation) record = {generation, copy_count_};
}

void Router::resend_lost_requests(ShardRoute& route) {
  const std::uint64_t last_suspect_number = losses_[std::to_underlying(route.leader)].copy_number;
  const TimePoint max_sent_time = context_.scheduler.get_time() - min_resend_age;
  while (!route.in_flight.empty()) {
    RoutedRequest& request = route.in_flight.front();
    if (request.copy_number > last_suspect_number || request.sent_time > max_sent_time) break;
    context_.counters.record("router.resent_after_loss");
    dispatch(request);
  }
}

// Every server may be searching for the same leader, so the interval bounds the probes that a voter receives.
Duration Router::get_search_interval() const {
  const std::uint32_t factor =
      context_.cluster_map.get_active_server_count() / max_small_cluster_server_count;
  return std::clamp(tick_interval * factor, tick_interval, silence_timeout);
}

void Router::probe_leader(ShardId shard, Duration min_interval) {
  ShardRoute& route = get_route(shard);
  if (context_.scheduler.get_time() < route.last_probe_time + min_interval) return;
  route.last_probe_time = context_.scheduler.get_time();
  route.reachability.record_probe(route.last_probe_time);
  // No authority has term 0, so the reply is always NotLeader with the server's hint.
  const ShardRequest probe{get_probe_id(shard), shard, Term{}, ShardLayout{}};
  context_.mesh.send(route.leader, Channel::shard_request, probe);
  std::vector<ServerId> voters = context_.cluster_map.get_voters(shard);
  std::erase(voters, route.leader);
  if (!voters.empty())
    context_.mesh.send(voters[route.probe_count++ % voters.size()], Channel::shard_request, probe);
}

}  // namespace fieldlock
