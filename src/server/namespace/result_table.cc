#include "server/namespace/result_table.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "common/base/memory_prefetch.h"
#include "common/protocol/request_epoch.h"
#include "server/namespace/state/row_batch.h"

namespace fieldlock {
namespace {

struct SlotValue {
  std::uint64_t sequence = 0;
  ResultRow row;
};

/// A client's floor and epoch are the highest ones in this row and its results.
struct ClientRow {
  SequenceSet sequences;
  std::uint32_t epoch = 0;
};

}  // namespace

ResultTable::ResultMap::iterator ResultTable::ClientResults::find_released_row() {
  if (sequences.ranges.empty())
    return !rows.empty() && rows.begin()->first < sequences.floor ? rows.begin() : rows.end();
  for (auto row = rows.lower_bound(sequences.floor); row != rows.begin();) {
    const SequenceRange* range = sequences.find_range((--row)->first);
    if (range == nullptr) return row;
    row = rows.lower_bound(range->begin);
  }
  return rows.end();
}

ResultTable::ResultMap::iterator ResultTable::ClientResults::find_row(std::uint64_t sequence) {
  // A search would miss the CPU cache at each level, and most requests are a client's latest.
  return rows.empty() || rows.rbegin()->first < sequence ? rows.end() : rows.find(sequence);
}

ResultTable::ClientResults& ResultTable::find_or_add_client(ClientId client) {
  const auto [position, is_new] = clients_.try_emplace(client);
  if (is_new) sweep_queue_.push_back(client);
  return position->second;
}

void ResultTable::raise_epoch(ClientResults& results, std::uint32_t epoch) {
  results.epoch = std::max(results.epoch, epoch);
  latest_epoch_ = std::max(latest_epoch_, epoch);
}

void ResultTable::restore_row(std::string_view key, std::string_view value) {
  if (const auto kind = static_cast<RowKind>(key.front()); kind != RowKind::result) {
    const auto epoch = decode_row<std::uint32_t>(value);
    (kind == RowKind::expired_epoch ? expired_epoch_ : stored_latest_epoch_) = epoch;
    latest_epoch_ = std::max(latest_epoch_, epoch);
  } else {
    const auto [client, slot] = parse_result_key(key);
    ClientResults& results = find_or_add_client(client);
    results.may_have_copies = true;
    if (slot) {
      const auto [sequence, row] = decode_row<SlotValue>(value);
      if (results.rows.try_emplace(sequence, *slot, row.result).second) ++row_count_;
      results.slot_count = std::max(results.slot_count, *slot + 1);
      results.sequences.floor = std::max(results.sequences.floor, row.sequence_floor);
      raise_epoch(results, row.epoch);
    } else {
      auto row = decode_row<ClientRow>(value);
      results.sequences = {std::max(results.sequences.floor, row.sequences.floor),
                           std::move(row.sequences.ranges)};
      results.has_client_row = true;
      ++row_count_;
      raise_epoch(results, row.epoch);
    }
  }
  // The rows do not say which mutations were resent.
  latest_resent_epoch_ = latest_epoch_;
}

std::uint32_t ResultTable::get_min_request_epoch() const {
  // Clients choose the epochs of results, up to max_epoch_lead ahead. Earlier releases stored no other.
  return std::max(
      {expired_epoch_ + 1, stored_latest_epoch_, latest_epoch_ - std::min(latest_epoch_, max_epoch_lead)});
}

bool ResultTable::store_epoch(std::uint32_t current_epoch) {
  if (current_epoch < stored_latest_epoch_ + epoch_storage_interval) return false;
  stored_latest_epoch_ = current_epoch;
  state_.begin_change();
  state_.write(make_key(RowKind::latest_epoch), encode(current_epoch));
  return true;
}

std::optional<MutationResult> ResultTable::find_result(const ResultLookupRequest& request, bool is_resent) {
  constexpr MutationResult expired{.outcome = MutationOutcome::expired};
  if (const auto client = clients_.find(request.client); client != clients_.end()) {
    ClientResults& results = client->second;
    if (is_resent) results.may_have_copies = true;
    if (!results.sequences.contains(request.sequence)) return expired;
    if (const auto row = results.find_row(request.sequence); row != results.rows.end())
      return row->second.result;
  }
  if (request.epoch <= expired_epoch_) return expired;
  return std::nullopt;
}

std::optional<std::vector<FencingToken>> ResultTable::find_lock_tokens(
    ClientId client, std::span<const std::uint64_t> sequences, std::uint64_t max_omitted_sequence) const {
  constexpr std::size_t max_visited_row_count = 4096;
  std::vector<FencingToken> tokens;
  const auto position = clients_.find(client);
  if (position == clients_.end()) return tokens;
  const ClientResults& results = position->second;
  const auto add_token = [&](const MutationResult& result) {
    if (result.status == Status::ok && result.token != FencingToken{}) tokens.push_back(result.token);
  };
  for (const std::uint64_t sequence : sequences) {
    if (!results.sequences.contains(sequence)) return std::nullopt;
    if (const auto row = results.rows.find(sequence); row != results.rows.end())
      add_token(row->second.result);
  }
  std::size_t visited_row_count = 0;
  for (auto row = results.rows.upper_bound(max_omitted_sequence); row != results.rows.end(); ++row) {
    if (++visited_row_count > max_visited_row_count) return std::nullopt;
    add_token(row->second.result);
  }
  return tokens;
}

void ResultTable::prefetch_results(ClientId client) const {
  const auto position = clients_.find(client);
  if (position == clients_.end() || position->second.rows.empty()) return;
  // A new result follows the last one and replaces the first.
  constexpr std::size_t node_bytes = 256;
  prefetch_bytes(&*position->second.rows.begin(), node_bytes);
  prefetch_bytes(&*position->second.rows.rbegin(), 2 * sizeof(ResultMap::value_type));
}

std::size_t ResultTable::get_equal_share() const {
  // Each client may have a client row too.
  return std::max<std::size_t>(options_.max_row_count / clients_.size(), 2) - 1;
}

bool ResultTable::has_capacity(ClientId client) const {
  if (row_count_ < 2 * options_.max_row_count) return true;
  const auto position = clients_.find(client);
  if (position == clients_.end()) return clients_.size() < options_.max_row_count;
  return position->second.rows.size() <= get_equal_share();
}

bool ResultTable::record_result(const Mutation& mutation, const MutationResult& result,
                                std::uint32_t current_epoch) {
  ClientResults& results = find_or_add_client(mutation.client);
  if (results.find_row(mutation.sequence) != results.rows.end()) return false;
  if (mutation.is_resent) {
    results.may_have_copies = true;
    latest_resent_epoch_ = std::max(latest_resent_epoch_, mutation.epoch);
  }
  raise_epoch(results, std::max(mutation.epoch, current_epoch));
  if (results.sequences.intersect_with(mutation.sequence_floor, mutation.retained_sequences))
    write_client_row(mutation.client, results);
  add_result(mutation.client, results, mutation.sequence, result);
  return true;
}

void ResultTable::install_record(const ResultHandover::Record& record) {
  ClientResults& results = find_or_add_client(record.client);
  results.may_have_copies = true;
  results.sequences.intersect_with(record.row.sequence_floor, {});
  raise_epoch(results, record.row.epoch);
  latest_resent_epoch_ = std::max(latest_resent_epoch_, record.row.epoch);
  if (record.sequence == 0 || results.rows.contains(record.sequence)) {
    write_client_row(record.client, results);
  } else {
    add_result(record.client, results, record.sequence, record.row.result);
  }
}

void ResultTable::add_result(ClientId client, ClientResults& results, std::uint64_t sequence,
                             const MutationResult& result) {
  auto replaced = results.find_released_row();
  if (replaced == results.rows.end() && results.rows.size() >= options_.max_client_row_count) {
    replaced = results.rows.begin();
    if (results.sequences.intersect_with(replaced->first + 1, {})) write_client_row(client, results);
  }
  const bool is_new_slot = replaced == results.rows.end();
  const std::uint64_t slot = is_new_slot ? results.slot_count++ : replaced->second.slot;
  const std::uint64_t replaced_sequence = is_new_slot ? 0 : replaced->first;
  // The insertion comes first, because an empty map frees its node.
  results.rows.try_emplace(results.rows.end(), sequence, slot, result);
  if (is_new_slot) {
    ++row_count_;
  } else {
    const auto first = results.rows.begin();
    results.rows.erase(first->first == replaced_sequence ? first : results.rows.find(replaced_sequence));
  }
  value_buffer_.clear();
  append_encoded(value_buffer_, SlotValue{sequence, {results.sequences.floor, results.epoch, {}, result}});
  state_.write(make_result_key(client, slot), value_buffer_, is_new_slot);
}

void ResultTable::write_client_row(ClientId client, ClientResults& results) {
  const bool is_new = !std::exchange(results.has_client_row, true);
  if (is_new) ++row_count_;
  state_.write(make_result_key(client, std::nullopt), encode(ClientRow{results.sequences, results.epoch}),
               is_new);
}

void ResultTable::raise_expired_epoch(std::uint32_t epoch) {
  if (epoch <= expired_epoch_) return;
  expired_epoch_ = epoch;
  latest_epoch_ = std::max(latest_epoch_, epoch);
  latest_resent_epoch_ = std::max(latest_resent_epoch_, epoch);
  state_.write(make_key(RowKind::expired_epoch), encode(epoch));
}

void ResultTable::erase_row(ClientId client, ClientResults& results, ResultMap::iterator row) {
  state_.write(make_result_key(client, row->second.slot), std::nullopt);
  results.rows.erase(row);
  if (results.rows.empty()) results.slot_count = 0;
  --row_count_;
}

std::size_t ResultTable::erase_released_rows(ClientId client, ClientResults& results, std::size_t max_count) {
  std::size_t count = 0;
  for (; count < max_count; ++count) {
    const auto row = results.find_released_row();
    if (row == results.rows.end()) break;
    erase_row(client, results, row);
  }
  if (count != 0) write_client_row(client, results);
  return count;
}

std::size_t ResultTable::evict_rows(ClientId client, ClientResults& results, std::size_t max_count) {
  const std::size_t share = get_equal_share();
  if (results.rows.size() <= share || max_count == 0) return 0;
  const auto count = static_cast<std::ptrdiff_t>(std::min(results.rows.size() - share, max_count));
  results.sequences.intersect_with(std::next(results.rows.begin(), count - 1)->first + 1, {});
  return erase_released_rows(client, results, max_count);
}

std::size_t ResultTable::erase_client(ClientId client, ClientResults& results, std::size_t max_count) {
  const std::size_t count = std::min(results.rows.size(), max_count);
  for (std::size_t index = 0; index < count; ++index)
    erase_row(client, results, std::prev(results.rows.end()));
  if (count == max_count) {
    // The erased rows may have held the floor.
    write_client_row(client, results);
    return count;
  }
  if (results.has_client_row) {
    state_.write(make_result_key(client, std::nullopt), std::nullopt);
    --row_count_;
  }
  clients_.erase(client);
  return count;
}

std::size_t ResultTable::release_results(ClientId client, const ResultRelease& release,
                                         std::size_t max_count) {
  const auto position = clients_.find(client);
  if (position == clients_.end()) return 0;
  ClientResults& results = position->second;
  state_.begin_change();
  if (results.sequences.intersect_with(release.sequence_floor, release.retained_sequences))
    write_client_row(client, results);
  // A mutation with several copies is answered only by a resent one. So if every mutation was answered, and
  // no resent copy has asked for a result here, no copy of a mutation that this shard executed is left.
  if (release.is_final && !results.may_have_copies) return erase_client(client, results, max_count);
  return erase_released_rows(client, results, max_count);
}

std::size_t ResultTable::sweep_client(ClientId client, std::uint32_t current_epoch, std::size_t max_count,
                                      SweepCounts& counts) {
  const auto position = clients_.find(client);
  if (position == clients_.end()) return 0;
  ClientResults& results = position->second;
  const std::uint32_t age = current_epoch - std::min(current_epoch, results.epoch);
  const bool is_over_limit = row_count_ > options_.max_row_count;
  const bool is_evictable = is_over_limit && age >= eviction_age_;
  if (age > options_.retention_epoch_count ||
      (is_evictable && 2 * clients_.size() > options_.max_row_count)) {
    raise_expired_epoch(results.epoch);
    ++counts.expired_client_count;
    return erase_client(client, results, max_count);
  }
  // An active client reuses the slots of its released results.
  if (age < options_.min_idle_epoch_count && !is_over_limit) return 0;
  const std::size_t released_count = erase_released_rows(client, results, max_count);
  if (!is_evictable || row_count_ <= options_.max_row_count) return released_count;
  const std::size_t evicted_count = evict_rows(client, results, max_count - released_count);
  counts.evicted_row_count += evicted_count;
  return released_count + evicted_count;
}

ResultTable::SweepCounts ResultTable::sweep_clients(std::uint32_t current_epoch, std::size_t max_count) {
  state_.begin_change();
  SweepCounts counts;
  const std::size_t cycle_length = sweep_queue_.size();
  while (counts.visited_client_count < cycle_length &&
         counts.visited_client_count + counts.erased_row_count < max_count) {
    const ClientId client = sweep_queue_.front();
    const std::size_t max_row_count = max_count - counts.erased_row_count;
    const std::size_t row_count = sweep_client(client, current_epoch, max_row_count, counts);
    counts.erased_row_count += row_count;
    if (row_count == max_row_count) break;
    ++counts.visited_client_count;
    sweep_queue_.pop_front();
    if (clients_.contains(client)) {
      sweep_queue_.push_back(client);
    } else {
      ++counts.removed_client_count;
    }
  }
  return counts;
}

bool ResultTable::lower_eviction_age() {
  if (row_count_ <= options_.max_row_count || eviction_age_ <= options_.min_idle_epoch_count) return false;
  eviction_age_ = std::max(eviction_age_ / 2, options_.min_idle_epoch_count);
  return true;
}

void ResultTable::raise_eviction_age() {
  eviction_age_ = std::min(2 * eviction_age_, options_.retention_epoch_count);
}

}  // namespace fieldlock
