#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <ranges>
#include <vector>

#include "server/namespace/rows.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// The results that clients have not confirmed, which make a resent mutation apply once. All of its rows are
/// in memory. A client's floor is the highest one in its rows, and its latest row is always kept.
class ResultTable {
 public:
  /// Of one client. Beyond it, the table raises the client's floor and forgets the oldest result.
  static constexpr std::size_t max_client_row_count = 65'536;

  explicit ResultTable(ShardState& state) : state_(state) {}

  void restore_result(std::string_view key, std::string_view value);
  void restore_expired_epoch(std::uint32_t epoch) { expired_epoch_ = epoch; }
  [[nodiscard]] std::uint32_t get_expired_epoch() const { return expired_epoch_; }

  /// Returns the highest epoch of any result.
  [[nodiscard]] std::uint32_t get_latest_epoch() const;

  /// Returns the first result of `mutation`, MutationOutcome::expired, or nothing if it may be executed.
  [[nodiscard]] std::optional<MutationResult> find(const Mutation& mutation) const;

  /// Adds to the current change of the state.
  void record(const Mutation& mutation, const MutationResult& result);
  void install(const ResultHandover& handover);

  /// Returns the results for names in `directory`, and every client's floor if `with_floors` is set.
  [[nodiscard]] ResultHandover collect(InodeId directory, bool with_floors) const;

  /// Drops the clients whose latest request is many epochs older than `current_epoch`.
  void expire(std::uint32_t current_epoch);

 private:
  /// A row's key holds a slot number, not its sequence, so that one put replaces a confirmed result.
  struct StoredResult {
    std::uint64_t slot = 0;
    ResultRow row;
  };
  struct ClientResults {
    std::uint64_t sequence_floor = 0;
    std::uint32_t epoch = 0;
    std::uint64_t slot_count = 0;
    boost::container::small_flat_map<std::uint64_t, StoredResult, 2> rows;  ///< By sequence.
    boost::container::small_vector<std::uint64_t, 4> free_slots;
    /// The leading rows whose slots are free. They stay in `rows` until they are half of it, because erasing
    /// them moves all others.
    std::size_t released_row_count = 0;

    [[nodiscard]] auto get_stored_rows() const {
      return std::ranges::subrange{rows.nth(released_row_count), rows.end()};
    }
    void release_confirmed_rows(std::uint64_t next_sequence);
  };

  void add_row(ClientId client, std::uint64_t sequence, ResultRow row);
  /// In ascending order, because the order of the hash table differs between processes.
  [[nodiscard]] std::vector<ClientId> get_clients() const;
  void raise_expired_epoch(std::uint32_t epoch);

  ShardState& state_;
  absl::node_hash_map<ClientId, ClientResults> clients_;
  std::uint32_t expired_epoch_ = 0;
};

}  // namespace fieldlock
