#include "server/locking/issuer/holder_leases.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/base/check.h"

namespace fieldlock {
namespace {

constexpr Duration announcement_period = 50ms;
constexpr Duration check_period = 25ms;
constexpr Duration recall_resend_period = 50ms;
/// For each holder in one check.
constexpr std::size_t max_resent_recall_count = 1024;

}  // namespace

HolderLeases::HolderLeases(ServerContext context, ShardId shard, ShardLog& log, Listener& listener)
    : context_(context),
      shard_(shard),
      log_(log),
      listener_(listener),
      inherited_lease_end_(log.get_predecessor_contact_bound() +
                           add_drift(context.cluster_map.lease_duration)) {}

void HolderLeases::start_recovery(const std::vector<Peer>& registered_processes) {
  for (const Peer process : registered_processes)
    silent_servers_.emplace(process.server, process.incarnation);
  log_.set_awaits_lease_expiry(!silent_servers_.empty());
  continue_recovery();
  if (context_.cluster_map.is_large()) return;
  for (const ServerId server : context_.cluster_map.get_members()) {
    if (!silent_servers_.contains(server)) send({server, {}, all_loops}, Announcement{});
  }
}

void HolderLeases::continue_recovery() {
  const TimePoint time = context_.scheduler.get_time();
  if (time < inherited_lease_end_ && (!silent_servers_.empty() || time < earlier_incarnation_end_)) {
    for (const ServerId server : silent_servers_ | std::views::keys)
      send({server, {}, all_loops}, Announcement{});
    recovery_timer_ = {context_.scheduler, std::min(time + announcement_period, inherited_lease_end_),
                       [this] { continue_recovery(); }};
    return;
  }
  context_.counters.record(silent_servers_.empty() ? "recall.recovered_by_reassertion"
                                                   : "recall.recovered_by_expiry");
  if (time < inherited_lease_end_) log_.set_awaits_lease_expiry(false);
  silent_servers_.clear();
  reasserted_loops_.clear();
  is_recovering_ = false;
  recovery_timer_.cancel();
  recovery_waiters_.notify_all();
}

Task<> HolderLeases::wait_for_recovery() {
  if (is_recovering_) co_await recovery_waiters_.wait(context_.scheduler);
}

std::set<Incarnation> HolderLeases::list_leased_incarnations(ServerId server) const {
  std::set<Incarnation> incarnations;
  for (auto position = holder_ids_.lower_bound({server, {}});
       position != holder_ids_.end() && position->first.server == server; ++position)
    incarnations.insert(position->first.incarnation);
  return incarnations;
}

bool HolderLeases::is_reassertion_awaited(Peer peer) const {
  return silent_servers_.contains(peer.server) && !reasserted_loops_.contains(peer);
}

HolderLeases::Holder& HolderLeases::add_holder(Peer peer) {
  const HolderId id{++holder_count_};
  check(holder_ids_.emplace(peer, id).second, "a loop has one lease at a time");
  schedule_check();
  return holders_[id] = Holder{.peer = peer};
}

std::optional<ServerLease> HolderLeases::renew(Peer peer, TimePoint sent_time) {
  if (is_reassertion_awaited(peer) || !log_.has_read_lease()) return std::nullopt;
  if (!context_.cluster_map.may_renew_server_lease(peer.server)) return std::nullopt;
  const auto known = holder_ids_.find(peer);
  Holder& holder = known != holder_ids_.end() ? holders_.at(known->second) : add_holder(peer);
  TimePoint expiry = log_.get_quorum_contact_time() + context_.cluster_map.lease_duration;
  if (!holder.expiry_limits.empty()) expiry = std::min(expiry, holder.expiry_limits.begin()->second);
  const Duration duration = expiry - context_.scheduler.get_time();
  if (duration <= Duration{}) return std::nullopt;
  holder.expiry = std::max(holder.expiry, expiry);
  return ServerLease{log_.get_term(), std::to_underlying(holder_ids_.at(peer)), holder.keeps_reasserted,
                     sent_time, duration};
}

void HolderLeases::send_recall(HolderId holder_id, const GrantKey& key, bool retains_value,
                               KeptPermissions kept_permissions) {
  Holder& holder = holders_.at(holder_id);
  const Recall recall{++recall_count_, key, retains_value, kept_permissions};
  holder.recalls.emplace(recall.recall_id, OutstandingRecall{recall, context_.scheduler.get_time()});
  holder.expiry_limits.emplace(recall.recall_id, holder.expiry);
  send(holder.peer, recall);
}

void HolderLeases::receive(Peer sender, const IssuerMessage& message) {
  if (message.term == log_.get_term())
    std::visit([&](const auto& body) { handle(sender, body); }, message.body);
}

void HolderLeases::handle(Peer sender, const Reassertion& reassertion) {
  if (is_reassertion_awaited(sender)) {
    reasserted_loops_.insert(sender);
    earlier_incarnation_end_ =
        std::max(earlier_incarnation_end_,
                 context_.scheduler.get_time() + add_drift(reassertion.earlier_incarnation_lease));
    const Incarnation registered = silent_servers_.at(sender.server);
    if (!reassertion.keys.empty() && (registered == sender.incarnation || registered == Incarnation{})) {
      context_.counters.record("recall.reasserted");
      Holder& holder = add_holder(sender);
      holder.keeps_reasserted = true;
      holder.expiry = inherited_lease_end_;
      for (const GrantKey& key : reassertion.keys) listener_.on_reasserted(holder_ids_.at(sender), key);
    }
    const auto answer_count =
        std::distance(reasserted_loops_.lower_bound({sender.server, sender.incarnation, peer_loop}),
                      reasserted_loops_.lower_bound({sender.server, sender.incarnation, all_loops}));
    if (answer_count == reassertion.loop_count) {
      silent_servers_.erase(sender.server);
      // The registered process may still run, and may have renewed its lease after this one's start.
      if (registered != sender.incarnation) earlier_incarnation_end_ = inherited_lease_end_;
    }
    if (silent_servers_.empty()) continue_recovery();
  }
  if (reassertion.keys.empty()) return;
  if (const std::optional<ServerLease> lease = renew(sender, reassertion.sent_time)) send(sender, *lease);
}

void HolderLeases::handle(Peer sender, const ServerLeaseRenewal& renewal) {
  if (const std::optional<ServerLease> lease = renew(sender, renewal.sent_time))
    send(sender, *lease, context_.cluster_map.get_renewal_deferral());
}

void HolderLeases::handle(Peer sender, const GrantReturn& grant_return) {
  const auto id = holder_ids_.find(sender);
  if (id == holder_ids_.end()) return;
  context_.counters.record("recall.grant_return");
  for (const GrantKey& key : grant_return.keys) listener_.on_returned(id->second, key);
}

void HolderLeases::handle(Peer sender, const ServerLeaseRelease& /*release*/) {
  const auto id = holder_ids_.find(sender);
  if (id == holder_ids_.end()) return;
  context_.counters.record("recall.lease_released");
  holders_.at(id->second).expiry = TimePoint::min();
  check_holders();
}

void HolderLeases::handle(Peer sender, const RecallAcknowledgement& acknowledgement) {
  const auto id = holder_ids_.find(sender);
  if (id == holder_ids_.end()) return;
  Holder& holder = holders_.at(id->second);
  holder.expiry_limits.erase(acknowledgement.recall_id);
  if (!acknowledgement.is_complete) return;
  if (const auto node = holder.recalls.extract(acknowledgement.recall_id)) {
    listener_.on_recall_ended(id->second, node.mapped().recall);
  }
}

void HolderLeases::send(Peer peer, decltype(HolderMessage::body) body, Duration max_delay) {
  context_.mesh.send_within(max_delay, peer, Channel::holder,
                            HolderMessage{shard_, log_.get_term(), peer.incarnation, body});
}

void HolderLeases::check_holders() {
  const TimePoint time = context_.scheduler.get_time();
  for (auto position = holders_.begin(); position != holders_.end();) {
    if (time <= position->second.expiry) {
      Holder& holder = position++->second;
      for (std::size_t resent_count = 0; auto& [id, outstanding] : holder.recalls) {
        if (time - outstanding.send_time < recall_resend_period + context_.mesh.get_reply_allowance())
          continue;
        outstanding.send_time = time;
        send(holder.peer, outstanding.recall);
        if (++resent_count == max_resent_recall_count) break;
      }
      continue;
    }
    const auto expired = holders_.extract(position++);
    holder_ids_.erase(expired.mapped().peer);
    for (const auto& [id, outstanding] : expired.mapped().recalls) {
      context_.counters.record("recall.holder_expired");
      listener_.on_recall_ended(expired.key(), outstanding.recall);
    }
  }
  if (!holders_.empty()) schedule_check();
}

void HolderLeases::schedule_check() {
  if (check_timer_.is_pending()) return;
  // Aligned, so that one wake-up serves all shards of the server.
  const TimePoint time = context_.scheduler.get_time();
  check_timer_ = {context_.scheduler, check_period - time.time_since_epoch() % check_period,
                  [this] { check_holders(); }};
}

}  // namespace fieldlock
