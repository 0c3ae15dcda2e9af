#include "state/shard_state.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/change_batch.h"

namespace fieldlock {
namespace {

/// How long writes that nobody waits for stay pending.
constexpr Duration max_proposal_delay = 20ms;
constexpr std::size_t max_pending_bytes = std::size_t{2} << 20U;
/// The replay yields to other work after this many changes.
constexpr std::size_t replay_slice_change_count = 4096;
constexpr std::size_t scan_all_page_size = 4096;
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

ShardState::ShardState(Scheduler& scheduler, Store& store, ShardId shard, ShardLog& log, Options options)
    : scheduler_(scheduler), store_(store), shard_(shard), log_(log), options_(std::move(options)) {}

Task<> ShardState::replay_log(std::string recovered_prefixes) {
  LogIndex index = log_.get_checkpoint_index();
  std::size_t change_count = 0;
  for (const SharedBytes& payload : log_.get_payloads_after_checkpoint()) {
    ++index;
    if (!payload) continue;
    const bool is_valid = for_each_change(*payload, [&](const Change& change) {
      std::optional<std::string> value;
      if (change.kind != ChangeKind::erase) value.emplace(change.value);
      CachedRow& row = overlay(std::string{change.key}, std::move(value), index, false);
      if (recovered_prefixes.contains(row.key.front())) rows_.add_to_ordered(row);
      ++change_count;
    });
    check(is_valid, "a committed entry is a well-formed change batch");
    if (change_count < replay_slice_change_count) continue;
    change_count = 0;
    co_await sleep_for(scheduler_, 1us);
  }
}

const CachedRow* ShardState::find(std::string_view key) {
  if (const CachedRow* row = rows_.find(key)) return row;
  std::optional<std::string> value{std::in_place};
  const Store::Lookup lookup = store_.try_get(shard_, key, *value);
  if (lookup == Store::Lookup::needs_io) return nullptr;
  if (lookup == Store::Lookup::absent) value.reset();
  return &rows_.insert(std::string{key}, std::move(value), scheduler_.get_time());
}

Task<> ShardState::load(std::vector<std::string> keys) {
  BulkRead read = co_await read_in_bulk(keys);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (rows_.find(keys[index]) != nullptr) continue;
    rows_.insert(std::move(keys[index]), std::move(read.values[index]), scheduler_.get_time());
  }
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
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (const CachedRow* row = rows_.find(keys[index])) {
      read.values[index] = row->value;
      read.required_index = std::max(read.required_index, row->index);
    }
  }
  co_return read;
}

Task<ScanPage> ShardState::scan(std::string begin, std::string end, std::size_t limit) {
  const EvictionGuard guard{*this};
  const Future<std::vector<KeyValue>> read{scheduler_};
  store_.scan(shard_, begin, end, limit, [read](auto rows) { read.set(std::move(rows)); });
  std::vector<KeyValue> stored = co_await read;

  ScanPage page;
  page.rows.reserve(stored.size());
  if (stored.size() == limit) {
    page.resume_after = stored.back().key;
    end = stored.back().key + '\0';
  }
  auto next_stored = stored.begin();
  auto next_written = rows_.get_ordered().lower_bound(RowCache::OrderedRow{CachedRow{.key = begin}});
  while (page.rows.size() < limit) {
    const bool has_written = next_written != rows_.get_ordered().end() && next_written->row->key < end;
    if (!has_written && next_stored == stored.end()) co_return page;
    if (!has_written || (next_stored != stored.end() && next_stored->key < next_written->row->key)) {
      page.rows.push_back(std::move(*next_stored++));
      continue;
    }
    const CachedRow& row = *next_written++->row;
    page.required_index = std::max(page.required_index, row.index);
    if (next_stored != stored.end() && next_stored->key == row.key) ++next_stored;
    if (row.value) page.rows.push_back({row.key, *row.value});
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

void ShardState::begin_change() {
  if (pending_bytes_ >= max_pending_bytes) propose();
}

CachedRow& ShardState::overlay(std::string key, std::optional<std::string> value, LogIndex index,
                               bool is_new) {
  CachedRow* row = rows_.find(key);
  const bool is_absent = row != nullptr ? !row->value : is_new;
  if (row == nullptr) row = &rows_.insert(std::move(key), std::nullopt, scheduler_.get_time());
  if (std::exchange(row->index, index) != index) {
    row->was_absent = is_absent;
    if (index > log_.get_last_index()) pending_rows_.push_back(row);
  }
  row->value = std::move(value);
  if (options_.scanned_prefixes.contains(row->key.front())) rows_.add_to_ordered(*row);
  return *row;
}

void ShardState::write(std::string key, std::optional<std::string> value, bool is_new) {
  pending_bytes_ += key.size() + (value ? value->size() : 0);
  overlay(std::move(key), std::move(value), log_.get_last_index() + 1, is_new);
}

void ShardState::propose() {
  std::ranges::sort(pending_rows_, {}, &CachedRow::key);
  ChangeBatchBuilder builder;
  for (const CachedRow* row : pending_rows_) {
    if (row->value) {
      builder.add({row->was_absent ? ChangeKind::insert : ChangeKind::put, row->key, *row->value});
    } else if (!row->was_absent) {
      builder.add({ChangeKind::erase, row->key, {}});
    }
  }
  pending_rows_.clear();
  pending_bytes_ = 0;
  is_proposal_due_ = false;
  proposal_timer_.cancel();
  log_.propose(builder.finish());
}

Future<> ShardState::wait_for_commit(LogIndex index) {
  if (index > log_.get_last_index()) is_proposal_due_ = true;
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
  if (is_proposal_due_) {
    if (log_.is_ready_for_proposal()) propose();
  } else if (!pending_rows_.empty() && !proposal_timer_.is_pending()) {
    proposal_timer_ = {scheduler_, max_proposal_delay, [this] { is_proposal_due_ = true; }};
  }
  const LogIndex max_index =
      guarded_indexes_.empty() ? log_.get_checkpoint_index() : *guarded_indexes_.begin();
  rows_.evict(options_.max_cached_row_count, max_index, scheduler_.get_time());
}

}  // namespace fieldlock
