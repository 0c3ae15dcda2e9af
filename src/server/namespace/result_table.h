#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/result_messages.h"
#include "server/namespace/result_options.h"
#include "server/namespace/rows.h"
#include "server/namespace/sequence_set.h"
#include "server/namespace/state/shard_state.h"

namespace fieldlock {

/// The results of the mutations that this shard executed, which make a resent mutation apply once. All rows
/// are in memory. No method does work in proportion to their number.
///
/// A mutation is executed only if it has no result, its client's SequenceSet contains it, and its epoch has
/// not expired. So the table erases a result only together with or after a write that falsifies one of the
/// last two conditions, or when no copy of the mutation can exist.
class ResultTable {
 public:
  struct SweepCounts {
    std::size_t visited_client_count = 0;
    std::size_t removed_client_count = 0;  ///< Expired or closed.
    std::size_t erased_row_count = 0;
    std::size_t expired_client_count = 0;
    std::size_t evicted_row_count = 0;  ///< Erased for max_row_count, although their client may request them.
  };

  explicit ResultTable(ShardState& state, const ResultOptions& options = {})
      : state_(state), options_(options), eviction_age_(options.retention_epoch_count) {}

  /// `key` has RowKind::result, RowKind::expired_epoch or RowKind::latest_epoch.
  void restore_row(std::string_view key, std::string_view value);

  /// Returns the first result, MutationOutcome::expired, or nothing if no copy was executed here.
  [[nodiscard]] std::optional<MutationResult> find_result(const ResultLookupRequest& request, bool is_resent);
  /// Returns the tokens of the locks that the mutations of `client` acquired here, if their sequences are
  /// among `sequences` or above `max_omitted_sequence`. Returns nothing if it cannot list them all.
  [[nodiscard]] std::optional<std::vector<FencingToken>> find_lock_tokens(
      ClientId client, std::span<const std::uint64_t> sequences, std::uint64_t max_omitted_sequence) const;
  /// Returns whether a new result of `client` fits within ResultOptions::max_row_count.
  [[nodiscard]] bool has_capacity(ClientId client) const;

  /// The two stages that load the memory of find_result and record_result into the CPU cache.
  void prefetch_client(ClientId client) const { clients_.prefetch(client); }
  void prefetch_results(ClientId client) const;

  /// Adds to the current change of the state. Returns false, and keeps the first result, if there is one.
  bool record_result(const Mutation& mutation, const MutationResult& result, std::uint32_t current_epoch);
  /// Adds a record of an InstallResultsStep to the current change of the state.
  void install_record(const ResultHandover::Record& record);
  /// Adds to the current change of the state. Mutations up to `epoch` are no longer executed.
  void raise_expired_epoch(std::uint32_t epoch);

  /// Writes `current_epoch` if the stored one is epoch_storage_interval behind it. Returns whether it did.
  bool store_epoch(std::uint32_t current_epoch);
  /// Erases up to `max_count` released results of `client`, and returns their number. It is idempotent.
  std::size_t release_results(ClientId client, const ResultRelease& release, std::size_t max_count);
  /// Visits the next clients in a cycle, and erases their released, expired and evicted results. It stops
  /// after about `max_count` clients and rows.
  SweepCounts sweep_clients(std::uint32_t current_epoch, std::size_t max_count);

  /// Returns what the next owner of a name must know about this table, which belongs to `shard`.
  [[nodiscard]] ResultSource make_source(ShardId shard) const {
    return {shard, latest_epoch_, latest_resent_epoch_};
  }
  /// Returns the lowest request epoch at which the cluster may resume. No client can raise it.
  [[nodiscard]] std::uint32_t get_min_request_epoch() const;
  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  /// Returns the number of visits in one cycle of sweep_clients.
  [[nodiscard]] std::size_t get_cycle_length() const { return sweep_queue_.size(); }
  /// Returns whether the table exceeds max_row_count, and another cycle would evict younger results.
  [[nodiscard]] bool lower_eviction_age();
  void raise_eviction_age();

 private:
  /// A row's key holds a slot number, not its sequence, so that one put replaces a released result.
  struct StoredResult {
    std::uint64_t slot = 0;
    MutationResult result;
  };
  using ResultMap = absl::btree_map<std::uint64_t, StoredResult>;

  struct ClientResults {
    ResultMap rows;  ///< By sequence. It includes released results until their slots are reused or erased.
    SequenceSet sequences;
    std::uint64_t slot_count = 0;
    std::uint32_t epoch = 0;
    bool has_client_row = false;
    /// A mutation may have had several copies, one of which can still arrive after the session has closed.
    bool may_have_copies = false;

    /// Returns the end of `rows` if no result is released.
    [[nodiscard]] ResultMap::iterator find_released_row();
    /// Returns the end of `rows` if `sequence` has no result.
    [[nodiscard]] ResultMap::iterator find_row(std::uint64_t sequence);
  };

  ClientResults& find_or_add_client(ClientId client);
  /// `sequence` must have no result.
  void add_result(ClientId client, ClientResults& results, std::uint64_t sequence,
                  const MutationResult& result);
  void raise_epoch(ClientResults& results, std::uint32_t epoch);
  void write_client_row(ClientId client, ClientResults& results);
  void erase_row(ClientId client, ClientResults& results, ResultMap::iterator row);

  // Each of these erases up to `max_count` results, and returns their number.
  std::size_t erase_released_rows(ClientId client, ClientResults& results, std::size_t max_count);
  std::size_t evict_rows(ClientId client, ClientResults& results, std::size_t max_count);
  /// Destroys `results` if it returns less than `max_count`.
  std::size_t erase_client(ClientId client, ClientResults& results, std::size_t max_count);
  std::size_t sweep_client(ClientId client, std::uint32_t current_epoch, std::size_t max_count,
                           SweepCounts& counts);

  /// Returns the results for each client at which the table would be within max_row_count.
  [[nodiscard]] std::size_t get_equal_share() const;

  ShardState& state_;
  ResultOptions options_;
  absl::flat_hash_map<ClientId, ClientResults> clients_;
  std::deque<ClientId> sweep_queue_;  ///< Includes closed clients until their next visit.
  std::size_t row_count_ = 0;
  std::uint32_t eviction_age_;  ///< The idle epochs after which a client is subject to max_row_count.
  std::uint32_t expired_epoch_ = 0;
  std::uint32_t latest_epoch_ = 0;
  std::uint32_t stored_latest_epoch_ = 0;
  std::uint32_t latest_resent_epoch_ = 0;
  std::string value_buffer_;
};

}  // namespace fieldlock
