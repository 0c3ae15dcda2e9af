#include "state/absent_key_filter.h"

#include <xxhash.h>

#include <algorithm>

namespace fieldlock {
namespace {

/// With more keys than this in a word, a quarter of the absent keys would pass.
constexpr std::size_t max_keys_per_word = 16;
/// The scan reads a page after each 1/N of min_lookup_count lookups, so it costs about as much as they do.
constexpr std::size_t pages_per_lookup_count = 16;

}  // namespace

std::pair<std::uint64_t&, std::uint64_t> AbsentKeyFilter::locate_key(std::string_view key) {
  const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
  std::uint64_t bits = 0;
  for (const unsigned shift : {0U, 6U, 12U, 18U}) bits |= std::uint64_t{1} << ((hash >> shift) & 63U);
  return {words_[(hash >> 32U) % words_.size()], bits};
}

void AbsentKeyFilter::add_key(std::string_view key) {
  const auto [word, bits] = locate_key(key);
  word |= bits;
  ++key_count_;
}

bool AbsentKeyFilter::is_absent(std::string_view key) {
  if (state_ != State::ready || !covers(key)) return false;
  lead_count_ = std::min(lead_count_ + 1, options_.min_lookup_count);
  const auto [word, bits] = locate_key(key);
  return (word & bits) != bits;
}

void AbsentKeyFilter::record_write(std::string_view key) {
  if (!covers(key)) return;
  add_key(key);
  if (state_ != State::ready || key_count_ <= max_keys_per_word * words_.size()) return;
  // Many of the keys may be erased by now, so the filter is built again.
  state_ = State::counting;
  words_ = std::vector<std::uint64_t>{};
}

void AbsentKeyFilter::record_absent(std::string_view key, LogIndex latest_index) {
  if (options_.min_lookup_count == 0 || key.size() <= options_.prefix_size) return;
  if (lead_count_ == 0) {
    tasks_.cancel_all();
    state_ = State::counting;
    words_ = std::vector<std::uint64_t>{};
    prefix_ = key.substr(0, options_.prefix_size);
  }
  lead_count_ =
      key.starts_with(prefix_) ? std::min(lead_count_ + 1, options_.min_lookup_count) : lead_count_ - 1;
  if (state_ == State::scanning) {
    scan_credit_ = std::min(scan_credit_ + 1, options_.min_lookup_count);
    credit_waiters_.notify_all();
  } else if (state_ == State::counting && lead_count_ == options_.min_lookup_count) {
    state_ = State::scanning;
    words_.resize(options_.word_count);
    key_count_ = 0;
    tasks_.spawn(scan_store(latest_index));
  }
}

Task<> AbsentKeyFilter::scan_store(LogIndex first_index) {
  const std::size_t page_cost = options_.min_lookup_count / pages_per_lookup_count;
  const std::size_t page_size = std::max<std::size_t>(options_.min_lookup_count, 2);
  // No key under the prefix continues with this many of the highest byte.
  const std::string end = prefix_ + std::string(1024, '\xff');
  for (std::string begin = prefix_; key_count_ <= max_keys_per_word * words_.size() / 2;) {
    while (scan_credit_ < page_cost || log_.get_checkpoint_index() < first_index)
      co_await credit_waiters_.wait(scheduler_);
    scan_credit_ -= page_cost;
    const Future<std::vector<KeyValue>> read{scheduler_};
    store_.scan(shard_, begin, end, page_size, [read](auto rows) { read.set(std::move(rows)); });
    const std::vector<KeyValue> rows = co_await read;
    for (const KeyValue& row : rows) add_key(row.key);
    if (rows.size() < page_size) {
      state_ = State::ready;
      co_return;
    }
    begin = rows.back().key + '\0';
  }
  state_ = State::full;
  words_ = std::vector<std::uint64_t>{};
}

}  // namespace fieldlock
