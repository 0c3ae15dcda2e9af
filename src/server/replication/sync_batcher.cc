#include "server/replication/sync_batcher.h"

#include "common/base/check.h"

namespace fieldlock {
namespace {

constexpr Duration lazy_sync_delay = 10ms;
constexpr Duration slow_sync_duration = 300ms;
/// A disk counts as slow for this long after a slow sync, so that leadership does not oscillate.
constexpr Duration slow_period_duration = 3s;

}  // namespace

SyncBatcher::SyncBatcher(ServerContext context, Journal& journal)
    : scheduler_(context.scheduler),
      counters_(context.counters),
      journal_(journal),
      sync_counter_(context.counters.get("replication.journal_syncs")) {}

JournalSequence SyncBatcher::append(JournalRecord record) {
  if (!first_append_time_) first_append_time_ = scheduler_.get_time();
  return journal_.append(std::move(record));
}

void SyncBatcher::call_when_synced(Action on_synced) {
  check(first_append_time_.has_value(), "a sync callback follows a buffered record");
  next_batch_.callbacks.push_back(std::move(on_synced));
}

void SyncBatcher::flush() {
  if (!first_append_time_) is_sync_due_ = false;
  if (!first_append_time_ || sync_start_time_) return;
  if (!is_sync_due_) {
    if (!std::exchange(is_lazy_timer_set_, true))
      lazy_timer_ = {scheduler_, *first_append_time_ + lazy_sync_delay, [this] { request_sync(); }};
    return;
  }
  lazy_timer_.cancel();
  is_lazy_timer_set_ = false;
  is_sync_due_ = false;
  first_append_time_.reset();
  sync_start_time_ = scheduler_.get_time();
  ++started_sync_count_;
  ++sync_counter_;
  std::swap(next_batch_, syncing_batch_);
  for (RaftGroup* group : syncing_batch_.groups) group->begin_sync();
  journal_.sync([this] { finish_sync(); });
}

void SyncBatcher::finish_sync() {
  sync_durations_.record(get_sync_age());
  if (is_stalled()) {
    slow_period_end_ = scheduler_.get_time() + slow_period_duration;
    slow_sync_duration_ = get_sync_age();
    counters_.record("replication.slow_sync");
  }
  sync_start_time_.reset();
  for (RaftGroup* group : syncing_batch_.groups) group->finish_sync();
  for (Action& callback : syncing_batch_.callbacks) callback();
  syncing_batch_.groups.clear();
  syncing_batch_.callbacks.clear();
}

bool SyncBatcher::is_stalled() const {
  return sync_start_time_ && scheduler_.get_time() - *sync_start_time_ > slow_sync_duration;
}

Duration SyncBatcher::get_recent_sync_duration() const {
  return std::max(get_sync_age(),
                  scheduler_.get_time() < slow_period_end_ ? slow_sync_duration_ : Duration{});
}

bool SyncBatcher::is_slow() const { return is_stalled() || scheduler_.get_time() < slow_period_end_; }

}  // namespace fieldlock
