#include "server/shard/contents/lease_recaller.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace fieldlock {
namespace {

constexpr Duration first_resend_interval = 25ms;
constexpr Duration max_resend_interval = 100ms;
/// Longer than a client's backoff before it resends a refused publication.
constexpr Duration resend_allowance = 1s;
/// A recall lasts this many leases beyond its last waiter, because a caller that has timed out may come
/// again.
constexpr int retention_lease_count = 2;
constexpr std::size_t max_session_count = 65'536;
constexpr std::size_t max_overdue_flush_count = 65'536;
constexpr unsigned recall_count_bit_count = 36;

/// Ends when `wakeup` is set, or after `timeout`.
Task<> wait_with_timeout(Scheduler& scheduler, Future<> wakeup, Duration timeout) {
  const Timer timer{scheduler, timeout, [wakeup] { wakeup.set(); }};
  co_await wakeup;
}

}  // namespace

LeaseRecaller::LeaseRecaller(ServerContext context, ShardNamespace& space, ShardStore& store,
                             const ContentOptions& options)
    : context_(context), space_(space), store_(store), options_(options) {
  space_.recall_lease = std::bind_front(&LeaseRecaller::recall_lease, this);
  space_.on_size_written = std::bind_front(&LeaseRecaller::handle_size_change, this);
  space_.is_lease_recall_expired = [this](InodeId inode, std::uint64_t generation) {
    const auto release = releases_.find(inode);
    return release != releases_.end() && release->second.lease.generation == generation &&
           is_expired(release->second);
  };
}

void LeaseRecaller::record_session(ClientId client, Peer peer) {
  if (session_loops_.size() == max_session_count) session_loops_.clear();
  session_loops_[client] = peer;
}

void LeaseRecaller::begin_publication(InodeId inode, ClientId client) {
  ++publication_counts_[{inode, client}];
}

void LeaseRecaller::end_publication(InodeId inode, ClientId client, bool has_committed) {
  if (const auto count = publication_counts_.find({inode, client}); --count->second == 0)
    publication_counts_.erase(count);
  const auto position = releases_.find(inode);
  if (position == releases_.end() || position->second.lease.holder != client) return;
  Release& release = position->second;
  release.has_published = release.has_published || has_committed;
  release.publication_wait_end =
      has_committed ? TimePoint::min() : context_.scheduler.get_time() + resend_allowance;
}

void LeaseRecaller::handle_answer(ClientId client, const RecallAnswer& answer) {
  const Lease lease{client, answer.recall.generation};
  if (const auto release = releases_.find(answer.recall.inode);
      release != releases_.end() && release->second.lease == lease) {
    release->second.silence = {};
    release->second.is_answered = true;
  }
  const auto position = flushes_.find(answer.recall.inode);
  if (!answer.is_flushed || position == flushes_.end() || position->second.lease != lease) return;
  Flush& flush = position->second;
  flush.answered_id = std::max(flush.answered_id, answer.recall.recall_id);
  flush.is_overdue = false;
  flush.waiters.notify_all();
  if (flush.request_count == 0) flushes_.erase(position);
}

void LeaseRecaller::handle_size_change(InodeId inode) {
  if (const auto release = releases_.find(inode); release != releases_.end() && release->second.wakeup)
    release->second.wakeup->set();
  if (const auto flush = flushes_.find(inode); flush != flushes_.end()) flush->second.waiters.notify_all();
}

Task<LeaseRecaller::Lease> LeaseRecaller::read_lease(InodeId inode, bool is_committed) {
  Workspace workspace{space_};
  const MapState map = co_await compute_with_rows(
      workspace, [&](Workspace& rows) { return get_map_state(rows.read_inode(inode).value_or(InodeRow{})); });
  // A later term can reuse an uncommitted generation, which its holder must not have released.
  if (is_committed) co_await space_.state.wait_for_commit(workspace.get_required_index());
  co_return Lease{map.holder, map.generation};
}

bool LeaseRecaller::is_expired(const Release& release) const {
  return release.silence >= add_drift(context_.cluster_map.lease_duration) ||
         release.used_time >= options_.release_timeout;
}

Future<> LeaseRecaller::recall_lease(InodeId inode) {
  context_.counters.record("contents.lease_awaited");
  const auto [position, is_new] = releases_.try_emplace(inode);
  const Future<> waiter = position->second.waiters.emplace_back(context_.scheduler);
  position->second.last_waiter_time = context_.scheduler.get_time();
  if (is_new) tasks_.spawn(run_release(inode));
  return waiter;
}

void LeaseRecaller::charge_time(InodeId inode, Release& release, Duration duration, bool is_overdue) {
  release.silence += duration;
  const bool is_publication_waiting = publication_counts_.contains({inode, release.lease.holder}) ||
                                      context_.scheduler.get_time() < release.publication_wait_end;
  // Otherwise a holder could keep the lease by publishing for ever.
  const bool has_published = std::exchange(release.has_published, false);
  if (is_overdue && store_.is_known_writable() && (has_published || !is_publication_waiting))
    release.used_time += duration;
}

Task<> LeaseRecaller::run_release(InodeId inode) {
  Scheduler& scheduler = context_.scheduler;
  const Duration lease_duration = context_.cluster_map.lease_duration;
  const Duration max_interval = std::min(max_resend_interval, lease_duration / 8);
  Release& release = releases_.at(inode);
  const auto notify_waiters = [&] {
    for (const Future<>& waiter : std::exchange(release.waiters, {})) waiter.set();
  };
  release.lease = co_await read_lease(inode, true);
  const LeaseRecall recall{inode, release.lease.generation, RecallKind::release, make_recall_id()};
  const TimePoint start_time = scheduler.get_time();
  TimePoint tick_time = start_time;
  Duration interval{};
  while (release.lease.holder != ClientId{}) {
    const Future<> wakeup = release.wakeup.emplace(scheduler);
    if (co_await read_lease(inode) != release.lease) break;
    const TimePoint now = scheduler.get_time();
    if (now >= tick_time + interval) {
      // A stall of this loop is not the holder's time.
      charge_time(inode, release, std::min(now - tick_time, 2 * interval),
                  now - start_time >= lease_duration);
      std::erase_if(release.waiters, [](const Future<>& waiter) { return waiter.is_abandoned(); });
      if (!release.waiters.empty()) release.last_waiter_time = now;
      if (now - release.last_waiter_time > retention_lease_count * lease_duration) break;
      if (is_expired(release) && !release.waiters.empty()) {
        context_.counters.record("contents.recall_expired");
        notify_waiters();
      }
      send_recall(release.lease.holder, recall, !std::exchange(release.is_answered, false));
      tick_time = now;
      interval = std::min(std::max(2 * interval, first_resend_interval), max_interval);
    }
    co_await wait_with_timeout(scheduler, wakeup, tick_time + interval - now);
  }
  notify_waiters();
  releases_.erase(inode);
}

Task<> LeaseRecaller::request_flush(InodeId inode, ClientId requester) {
  const Lease lease = co_await read_lease(inode, true);
  if (lease.holder == ClientId{} || lease.holder == requester) co_return;
  if (flushes_.size() >= max_overdue_flush_count)
    std::erase_if(flushes_, [](const auto& element) { return element.second.request_count == 0; });
  Flush& flush = flushes_[inode];
  if (lease.generation < flush.lease.generation) co_return;
  if (std::exchange(flush.lease, lease) != lease) flush.is_overdue = false;
  if (flush.is_overdue) {
    // The answer makes later requests wait again.
    const TimePoint now = context_.scheduler.get_time();
    if (now < flush.next_recall_time) co_return;
    flush.next_recall_time = now + max_resend_interval;
    co_return send_recall(lease.holder, {inode, lease.generation, RecallKind::flush, make_recall_id()}, true);
  }
  ++flush.request_count;
  const absl::Cleanup end_request = [&] {
    if (--flush.request_count == 0 && !flush.is_overdue) flushes_.erase(inode);
  };
  co_await wait_for_flush(inode, flush);
}

Task<> LeaseRecaller::wait_for_flush(InodeId inode, Flush& flush) {
  Scheduler& scheduler = context_.scheduler;
  const Lease lease = flush.lease;
  const LeaseRecall recall{inode, lease.generation, RecallKind::flush, make_recall_id()};
  const TimePoint deadline = scheduler.get_time() + context_.cluster_map.lease_duration;
  TimePoint send_time = scheduler.get_time();
  for (bool is_resent = false; scheduler.get_time() < deadline;) {
    const Future<> wakeup = flush.waiters.wait(scheduler);
    if (co_await read_lease(inode) != lease || flush.answered_id >= recall.recall_id) co_return;
    if (scheduler.get_time() >= send_time) {
      send_recall(lease.holder, recall, std::exchange(is_resent, true));
      send_time = scheduler.get_time() + max_resend_interval;
    }
    co_await wait_with_timeout(scheduler, wakeup, std::min(send_time, deadline) - scheduler.get_time());
  }
  context_.counters.record("contents.flush_overdue");
  if (flush.lease == lease && flush.answered_id < recall.recall_id) flush.is_overdue = true;
}

void LeaseRecaller::send_recall(ClientId holder, const LeaseRecall& recall, bool is_broadcast) {
  context_.counters.record("contents.recall_sent");
  const auto loop = session_loops_.find(holder);
  if (is_broadcast || loop == session_loops_.end()) return broadcast(WriterRecall{holder, recall});
  context_.mesh.send(loop->second, Channel::holder,
                     HolderMessage{space_.shard, space_.state.get_term(), {}, WriterRecall{holder, recall}});
}

void LeaseRecaller::broadcast(const decltype(HolderMessage::body)& body) {
  const HolderMessage message{space_.shard, space_.state.get_term(), {}, body};
  for (const ServerId server : context_.cluster_map.get_members())
    context_.mesh.send({server, all_loops}, Channel::holder, message);
}

std::uint64_t LeaseRecaller::make_recall_id() {
  return (std::to_underlying(space_.state.get_term()) << recall_count_bit_count) + ++recall_count_;
}

}  // namespace fieldlock
