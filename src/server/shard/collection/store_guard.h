#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "contents/markers/markers.h"
#include "server/mesh/server_context.h"
#include "server/shard/collection/collection_options.h"
#include "server/shard/collection/pin_table.h"

namespace fieldlock {

/// Decides, on the root's shard, whether this cluster may delete objects. A copy of a cluster, or one that
/// was rolled back, has the epoch and the key of the original, but not its rows. So the guard keeps rotating
/// a token in the store, and permits deletions only while the newest token is one that it drew.
class StoreGuard {
 public:
  StoreGuard(ServerContext context, ShardNamespace& space, ObjectStore& store, const PinTable& pins,
             const CollectionOptions& options);

  void restore_token(TokenRow token) { token_ = std::move(token); }
  void restore_lineage(Lineage lineage) { lineage_ = std::move(lineage); }
  /// Checks the store periodically, and never ends.
  Task<> run_checks();

  DeletionPermit issue_permit(const PermitRequest& request);
  /// Its epoch is zero until run_checks has read it.
  [[nodiscard]] StoreStatus get_status() const;
  [[nodiscard]] std::vector<std::string> list_warnings() const;
  /// Returns false unless `epoch` is inherited.
  [[nodiscard]] bool record_adoption(NamespaceEpoch epoch);
  /// Makes the next check take the token over. Returns false if the silence is too short.
  [[nodiscard]] bool request_ownership();

 private:
  /// What a check has found.
  struct Findings {
    DeletionPermit permit;
    std::vector<std::string> warnings;
  };

  Task<StoreResult<>> check_own_epoch(Findings& findings);
  Task<StoreResult<>> check_adopted_epoch(NamespaceEpoch epoch, Findings& findings);
  Task<StoreResult<>> check_bases(Findings& findings);
  Task<StoreResult<>> write_heartbeat(const EpochMarkers& markers);
  Task<StoreResult<StoreOwnership>> verify_ownership(const EpochMarkers& markers);
  /// Writes the journaled token to the store. Returns whether it is the newest there.
  Task<StoreResult<bool>> write_token();
  Task<> journal_token(std::uint64_t sequence);
  /// Returns whether a server has reported the location that the token records for it.
  [[nodiscard]] bool has_known_location() const;
  /// Returns false, with a warning, if a backup's marker has no pin.
  bool check_backups(const EpochMarkers& markers, Findings& findings) const;

  ServerContext context_;
  ShardNamespace& space_;
  ObjectStore& store_;
  const PinTable& pins_;
  const CollectionOptions& options_;
  NamespaceEpoch epoch_{};
  TokenRow token_;
  Lineage lineage_;
  std::map<ServerId, std::uint64_t> reported_locations_;
  StoreOwnership ownership_ = StoreOwnership::unverified;
  bool is_token_written_ = false;
  bool is_token_drawn_in_term_ = false;
  bool is_ownership_requested_ = false;
  std::uint64_t leader_id_ = 0;
  std::uint64_t heartbeat_count_ = 0;
  std::optional<TimePoint> listing_time_;
  /// Since the last heartbeat of another leader, without the time in which this one could not list them.
  Duration silence_{};
  bool has_seen_copy_ = false;
  Findings findings_;
  TimePoint permit_end_time_;
};

}  // namespace fieldlock
