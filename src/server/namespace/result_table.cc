#include "server/namespace/result_table.h"

#include <algorithm>
#include <ranges>

#include "server/namespace/state/row_batch.h"

namespace fieldlock {
namespace {

/// An epoch lasts about a minute.
constexpr std::uint32_t retained_epoch_count = 15;

struct SlotValue {
  std::uint64_t sequence = 0;
  ResultRow row;
};

}  // namespace

void ResultTable::restore_result(std::string_view key, std::string_view value) {
  const auto [client, slot] = parse_result_key(key);
  const auto [sequence, row] = decode_row<SlotValue>(value);
  ClientResults& results = clients_[client];
  results.rows[sequence] = {slot, row};
  results.slot_count = std::max(results.slot_count, slot + 1);
  results.sequence_floor = std::max(results.sequence_floor, row.sequence_floor);
  results.epoch = std::max(results.epoch, row.epoch);
}

std::uint32_t ResultTable::get_latest_epoch() const {
  std::uint32_t epoch = 0;
  for (const auto& [client, results] : clients_) epoch = std::max(epoch, results.epoch);
  return epoch;
}

std::optional<MutationResult> ResultTable::find(const Mutation& mutation) const {
  constexpr MutationResult expired{.outcome = MutationOutcome::expired};
  if (const auto client = clients_.find(mutation.client); client != clients_.end()) {
    const ClientResults& results = client->second;
    if (mutation.sequence < results.sequence_floor) return expired;
    if (const auto row = results.rows.find(mutation.sequence); row != results.rows.end())
      return row->second.row.result;
  }
  if (mutation.epoch <= expired_epoch_) return expired;
  return std::nullopt;
}

/// Frees the slots of the rows below the floor. `next_sequence` is about to be added.
void ResultTable::ClientResults::release_confirmed_rows(std::uint64_t next_sequence) {
  auto row = rows.nth(released_row_count);
  for (; row != rows.end() && row->first < sequence_floor; ++row, ++released_row_count)
    free_slots.push_back(row->second.slot);
  // A sequence below the floor would be inserted among the released rows.
  if (2 * released_row_count < rows.size() && next_sequence >= sequence_floor) return;
  rows.erase(rows.begin(), row);
  released_row_count = 0;
}

void ResultTable::add_row(ClientId client, std::uint64_t sequence, ResultRow row) {
  ClientResults& results = clients_[client];
  if (const auto rows = results.get_stored_rows();
      rows.size() >= max_client_row_count && !results.rows.contains(sequence))
    row.sequence_floor = std::max(row.sequence_floor, rows.front().first + 1);
  row.sequence_floor = results.sequence_floor = std::max(results.sequence_floor, row.sequence_floor);
  row.epoch = results.epoch = std::max(results.epoch, row.epoch);
  const std::size_t erased_slot_count = results.free_slots.size();
  results.release_confirmed_rows(sequence);
  const bool replaces_confirmed = results.free_slots.size() > erased_slot_count;
  const auto [stored, is_new] = results.rows.try_emplace(sequence);
  if (is_new) {
    if (results.free_slots.empty()) results.free_slots.push_back(results.slot_count++);
    stored->second.slot = results.free_slots.back();
    results.free_slots.pop_back();
  }
  for (const std::uint64_t slot : results.free_slots | std::views::drop(erased_slot_count))
    state_.write(make_result_key(client, slot), std::nullopt);
  stored->second.row = row;
  state_.write(make_result_key(client, stored->second.slot), encode(SlotValue{sequence, row}),
               is_new && !replaces_confirmed);
}

void ResultTable::record(const Mutation& mutation, const MutationResult& result) {
  const InodeId directory = mutation.target.name.empty() ? InodeId{} : mutation.target.inode;
  add_row(mutation.client, mutation.sequence, {mutation.sequence_floor, mutation.epoch, directory, result});
}

void ResultTable::install(const ResultHandover& handover) {
  raise_expired_epoch(handover.expired_epoch);
  for (const ResultHandover::Record& record : handover.records)
    add_row(record.client, record.sequence, record.row);
}

std::vector<ClientId> ResultTable::get_clients() const {
  std::vector<ClientId> clients;
  for (const auto& [client, results] : clients_) clients.push_back(client);
  std::ranges::sort(clients);
  return clients;
}

ResultHandover ResultTable::collect(InodeId directory, bool with_floors) const {
  ResultHandover handover{.expired_epoch = expired_epoch_};
  for (const ClientId client : get_clients()) {
    const ClientResults& results = clients_.at(client);
    // A floor that this table raised stands for results that the client may still ask for.
    const bool may_have_raised_floor = results.get_stored_rows().size() >= max_client_row_count / 2;
    if (with_floors || may_have_raised_floor)
      handover.records.push_back({client, 0, {results.sequence_floor, results.epoch}});
    for (const auto& [sequence, stored] : results.get_stored_rows()) {
      if (stored.row.directory == directory) handover.records.push_back({client, sequence, stored.row});
    }
  }
  return handover;
}

void ResultTable::raise_expired_epoch(std::uint32_t epoch) {
  if (epoch <= expired_epoch_) return;
  expired_epoch_ = epoch;
  state_.write(make_key(RowKind::expired_epoch), encode(epoch));
}

void ResultTable::expire(std::uint32_t current_epoch) {
  for (const ClientId client : get_clients()) {
    const ClientResults& results = clients_.at(client);
    if (std::uint64_t{results.epoch} + retained_epoch_count >= current_epoch) continue;
    state_.begin_change();
    raise_expired_epoch(results.epoch);
    for (const auto& [sequence, stored] : results.get_stored_rows())
      state_.write(make_result_key(client, stored.slot), std::nullopt);
    clients_.erase(client);
  }
}

}  // namespace fieldlock
