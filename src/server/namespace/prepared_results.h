#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <span>
#include <utility>

#include "common/protocol/steps.h"
#include "server/locking/lock_table.h"

namespace fieldlock {

/// The mutations whose results the prepared transactions of one shard would store. No other mutation with the
/// same client and sequence may be executed meanwhile. Locks do not ensure that, because a client can give
/// one sequence number to mutations of different names.
class PreparedResults {
 public:
  /// `owner` holds the locks of the transaction with `steps`, and releases them when it has finished.
  void add_results(std::span<const Step> steps, LockOwner& owner);
  void remove_results(std::span<const Step> steps, const LockOwner& owner);

  /// Returns a transaction that would store the result, if there is one.
  [[nodiscard]] LockOwner* find_owner(ClientId client, std::uint64_t sequence) const;
  /// Ends when there is none.
  Task<> wait_for_result(ClientId client, std::uint64_t sequence) const;

 private:
  /// Earlier versions could prepare one key several times.
  absl::btree_multimap<std::pair<ClientId, std::uint64_t>, LockOwner*> owners_;
};

}  // namespace fieldlock
