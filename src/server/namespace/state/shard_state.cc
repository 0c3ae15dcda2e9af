#include "server/namespace/state/shard_state.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "server/storage/change_batch.h"

namespace fieldlock {
namespace {

/// How long writes that nobody waits for stay pending.
constexpr Duration max_proposal_delay = 20ms;
constexpr std::size_t max_pending_bytes = std::size_t{2} << 20U;
/// Replaying yields to other work after this many rows.
constexpr std::size_t slice_row_count = 2048;
/// Ordering a row takes several cache misses, or one work unit. A busy loop needs several times the duration
/// of a slice to catch up with the calls that arrived meanwhile.
constexpr std::size_t ordered_slice_row_count = 64;
constexpr std::size_t scan_all_page_size = 4096;
/// The pages of a recovery grow up to this size. Each page makes the store decode the block that follows it
/// in every table, and release 0.1.0 wrote rows of hundreds of megabytes, which no cache holds.
constexpr std::size_t max_recovery_page_size = 256 * 1024UL;
/// Chunks of one read run in parallel.
constexpr std::ptrdiff_t bulk_read_chunk_size = 256;

}  // namespace

class ShardState::EvictionGuard {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  explicit EvictionGuard(ShardState& state)
      : indexes_(state.guarded_indexes_), position_(indexes_.insert(state.log_.get_checkpoint_index())) {}
  ~EvictionGuard() { indexes_.erase(position_); }

 private:
  std::multiset<LogIndex>& indexes_;
  std::multiset<LogIndex>::iterator position_;
};

ShardState::ShardState(Scheduler& scheduler, StoreReader& store, ShardId shard, ShardLog& log,
                       Options options)
    : scheduler_(scheduler),
      store_(store),
      shard_(shard),
      log_(log),
      options_(std::move(options)),
      rows_(options_.max_cached_bytes, options_.cache_usage) {}

Task<> ShardState::replay_log(std::string recovered_begin, std::function<Task<>(KeyValue)> visit) {
  const EvictionGuard guard{*this};
  // The changes to recovered rows bypass the cache, where later writes of unread rows would not replace them.
  absl::btree_map<std::string, std::optional<std::string>> recovered;
  LogIndex index = log_.get_checkpoint_index();
  std::size_t change_count = 0;
  for (const SharedBytes& payload : log_.get_payloads_after_checkpoint()) {
    ++index;
    if (!payload) continue;
    const bool is_valid = for_each_change(*payload, [&](const Change& change) {
      const RowValue value = change.kind == ChangeKind::erase ? std::nullopt : RowValue{change.value};
      if (change.key >= recovered_begin) recovered[std::string{change.key}] = value;
      if (!options_.unread_prefixes.contains(change.key.front()))
        rows_.write(change.key, value, index, scheduler_.get_time());
      ++change_count;
    });
    check(is_valid, "a committed entry is a well-formed change batch");
    if (change_count < slice_row_count) continue;
    change_count = 0;
    co_await yield_background_work(scheduler_);
  }
  const std::string end = "\xff";
  for (std::size_t stored_row_count = 0; recovered_begin != end;) {
    const std::size_t page_size =
        std::clamp(stored_row_count / 4, scan_all_page_size, max_recovery_page_size);
    ScanPage page = co_await scan(recovered_begin, end, page_size);
    stored_row_count += page.rows.size();
    recovered_begin = page.resume_after ? *page.resume_after + '\0' : end;
    auto next_stored = page.rows.begin();
    while (next_stored != page.rows.end() ||
           (!recovered.empty() && recovered.begin()->first < recovered_begin)) {
      if (next_stored != page.rows.end() &&
          (recovered.empty() || next_stored->key < recovered.begin()->first)) {
        co_await visit(std::move(*next_stored++));
        continue;
      }
      auto row = recovered.extract(recovered.begin());
      if (next_stored != page.rows.end() && next_stored->key == row.key()) ++next_stored;
      if (std::optional<std::string>& value = row.mapped())
        co_await visit({std::move(row.key()), std::move(*value)});
    }
  }
}

const CachedRow* ShardState::find(std::string_view key) {
  if (const CachedRow* row = rows_.find(key)) return row;
  check(!options_.unread_prefixes.contains(key.front()), "a row with an unread prefix is not read");
  std::string value;
  const Store::Lookup lookup = store_.try_get(shard_, key, value);
  if (lookup == Store::Lookup::needs_io || log_.has_term_ended()) return nullptr;
  return &rows_.insert_stored(key, lookup == Store::Lookup::absent ? std::nullopt : RowValue{value},
                              scheduler_.get_time());
}

Task<> ShardState::load(std::vector<std::string> keys) {
  // Each of many waiters for one large row would otherwise read a copy of it.
  for (std::size_t index = 0; index < keys.size();) {
    const auto other_load = loading_keys_.find(keys[index]);
    if (other_load == loading_keys_.end()) {
      ++index;
      continue;
    }
    co_await other_load->second->wait(scheduler_);
    std::erase_if(keys, [this](const std::string& key) { return rows_.find(key) != nullptr; });
    index = 0;
  }
  if (keys.empty()) co_return;
  WaitQueue waiters;
  for (const std::string& key : keys) loading_keys_.emplace(key, &waiters);
  const absl::Cleanup end_load{[&] {
    for (const std::string& key : keys) loading_keys_.erase(key);
    waiters.notify_all();
  }};
  const BulkRead read = co_await read_in_bulk(keys);
  for (std::size_t index = 0; index < keys.size(); ++index)
    rows_.insert_stored(keys[index], read.values[index], scheduler_.get_time());
}

Task<BulkRead> ShardState::read_in_bulk(const std::vector<std::string>& keys) {
  const EvictionGuard guard{*this};
  std::vector<Future<std::vector<std::optional<std::string>>>> chunks;
  for (auto first = keys.begin(); first != keys.end();) {
    const auto last = std::ranges::next(first, bulk_read_chunk_size, keys.end());
    store_.get(shard_, {std::exchange(first, last), last},
               [chunk = chunks.emplace_back(scheduler_)](auto values) { chunk.set(std::move(values)); });
  }
  BulkRead read;
  read.values.reserve(keys.size());
  for (const auto& chunk : chunks) std::ranges::move(co_await chunk, std::back_inserter(read.values));
  if (log_.has_term_ended()) co_await std::suspend_always{};
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (const CachedRow* row = rows_.find(keys[index])) {
      read.values[index] = row->get_value();
      read.required_index = std::max(read.required_index, row->get_index());
    }
  }
  co_return read;
}

Task<ScanPage> ShardState::scan(std::string begin, std::string end, std::size_t limit) {
  const EvictionGuard guard{*this};
  const Future<std::vector<KeyValue>> read{scheduler_};
  store_.scan(shard_, begin, end, limit, [read](auto rows) { read.set(std::move(rows)); });
  std::vector<KeyValue> stored = co_await read;
  if (log_.has_term_ended()) co_await std::suspend_always{};
  for (std::size_t row_count = ordered_slice_row_count;
       !rows_.order_rows(options_.scanned_prefixes, get_stored_index(), row_count);) {
    const std::size_t previous_write_count = write_count_;
    co_await scheduler_.get_work_queue().wait_in_queue(WorkClass::background, 0, ordered_slice_row_count);
    // The slices outpace any rate of writes.
    row_count = ordered_slice_row_count + (write_count_ - previous_write_count);
  }

  ScanPage page;
  page.rows.reserve(stored.size());
  if (stored.size() == limit) {
    page.resume_after = stored.back().key;
    end = stored.back().key + '\0';
  }
  auto next_stored = stored.begin();
  auto next_written = rows_.get_ordered().lower_bound(std::string_view{begin});
  while (page.rows.size() < limit) {
    const bool has_written = next_written != rows_.get_ordered().end() && next_written->row->get_key() < end;
    if (!has_written && next_stored == stored.end()) co_return page;
    if (!has_written || (next_stored != stored.end() && next_stored->key < next_written->row->get_key())) {
      page.rows.push_back(std::move(*next_stored++));
      continue;
    }
    const CachedRow& row = *next_written++->row;
    page.required_index = std::max(page.required_index, row.get_index());
    if (next_stored != stored.end() && next_stored->key == row.get_key()) ++next_stored;
    if (const RowValue value = row.get_value())
      page.rows.push_back({std::string{row.get_key()}, std::string{*value}});
  }
  page.resume_after = page.rows.back().key;
  co_return page;
}

Task<std::vector<KeyValue>> ShardState::scan_all(std::string begin, std::string end) {
  std::vector<KeyValue> rows;
  while (true) {
    ScanPage page = co_await scan(begin, end, scan_all_page_size);
    std::ranges::move(page.rows, std::back_inserter(rows));
    if (!page.resume_after) co_return rows;
    begin = *page.resume_after + '\0';
  }
}

void ShardState::add_scanned_prefix(char prefix) {
  options_.scanned_prefixes.push_back(prefix);
  rows_.forget_order();
}

Task<> ShardState::wait_for_log_space() {
  while (is_log_overfull_) co_await log_space_waiters_.wait(scheduler_);
}

void ShardState::begin_change() {
  if (pending_.get_byte_count() < max_pending_bytes) return;
  if (!log_.is_ready_for_proposal()) is_log_overfull_ = true;
  propose();
}

void ShardState::write(std::string_view key, RowValue value, bool is_new) {
  if (options_.unread_prefixes.contains(key.front())) return pending_.add_copy(key, value, is_new);
  ++write_count_;
  const auto [new_row, old_row] = rows_.write(key, value, log_.get_last_index() + 1, scheduler_.get_time());
  if (new_row != nullptr) pending_.add(*new_row, old_row != nullptr ? !old_row->get_value() : is_new);
}

void ShardState::schedule_proposal(Duration delay) {
  const TimePoint time = scheduler_.get_time() + delay;
  if (time >= proposal_time_) return;
  proposal_time_ = time;
  // The timer only wakes the host, which flushes after every run of the scheduler.
  if (delay > 0s) proposal_timer_ = {scheduler_, time, [] {}};
}

void ShardState::propose() {
  if (deferred_writer_) deferred_writer_();
  proposal_time_ = TimePoint::max();
  proposal_timer_.cancel();
  // Every version of a row stays in memory until its checkpoint, but the payload has only the last,
  // compressed.
  constexpr std::size_t max_row_bytes_per_log_byte = 8;
  const std::size_t min_log_bytes = pending_.get_byte_count() / max_row_bytes_per_log_byte;
  SharedBytes payload = pending_.finish();
  if (min_log_bytes > payload->size()) log_.record_excess_bytes(min_log_bytes - payload->size());
  log_.propose(std::move(payload));
  if (proposal_observer_) proposal_observer_();
}

LogIndex ShardState::get_stored_index() const {
  return guarded_indexes_.empty() ? log_.get_checkpoint_index() : *guarded_indexes_.begin();
}

Future<> ShardState::wait_for_commit(LogIndex index) {
  if (index > log_.get_last_index()) schedule_proposal(scheduler_.get_work_queue().get_output_delay());
  return wait_for_commit_lazily(index);
}

Future<> ShardState::wait_for_commit_lazily(LogIndex index) {
  if (!is_committed(index)) return commit_waiters_[index].wait(scheduler_);
  Future<> committed{scheduler_};
  committed.set();
  return committed;
}

Task<> ShardState::wait_until_readable(LogIndex index) {
  if (!is_committed(index)) co_await wait_for_commit(index);
  // A lease at any later time in this term shows that no other leader existed when the state was read.
  while (!log_.has_read_lease()) co_await lease_waiters_.wait(scheduler_);
}

void ShardState::handle_progress() {
  while (!commit_waiters_.empty() && is_committed(commit_waiters_.begin()->first)) {
    commit_waiters_.begin()->second.notify_all();
    commit_waiters_.erase(commit_waiters_.begin());
  }
  lease_waiters_.notify_all();
}

void ShardState::flush() {
  if (is_log_overfull_ && log_.is_ready_for_proposal()) {
    is_log_overfull_ = false;
    log_space_waiters_.notify_all();
  }
  if (!pending_.is_empty()) schedule_proposal(max_proposal_delay);
  if (scheduler_.get_time() >= proposal_time_ && log_.is_ready_for_proposal()) propose();
  rows_.evict(get_stored_index(), scheduler_.get_time());
}

}  // namespace fieldlock
