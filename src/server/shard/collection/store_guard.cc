#include "server/shard/collection/store_guard.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/expected.h"
#include "server/namespace/workspace.h"

namespace fieldlock {
namespace {

/// A new leader rotates the token after this many intervals of silence. If it leads a copy of the block
/// devices of a running cluster, that one has rotated it by then.
constexpr int takeover_interval_count = 3;
/// A check's permit lasts this many intervals, and at least min_permit_duration.
constexpr int permit_interval_count = 2;
constexpr Duration min_permit_duration = 10s;

std::string describe_foreign_ownership(StoreOwnership ownership, NamespaceEpoch epoch) {
  if (ownership == StoreOwnership::adopted)
    return "No object is deleted, because a restored cluster has adopted the objects of this one. Stop this "
           "one.";
  return fmt::format(
      "No object is deleted, because {}. If this is a copy, stop it and use a restore instead. If no other "
      "copy of this cluster will ever run, run: fieldlock store adopt {}",
      ownership == StoreOwnership::moved
          ? "the data directories of all servers were copied or moved to other hardware"
          : "a copy or a later state of this cluster has used the store",
      format_id(epoch));
}

}  // namespace

StoreGuard::StoreGuard(ServerContext context, ShardNamespace& space, ObjectStore& store, const PinTable& pins,
                       const CollectionOptions& options)
    : context_(context), space_(space), store_(store), pins_(pins), options_(options) {}

Task<> StoreGuard::run_checks() {
  leader_id_ = context_.random();
  reported_locations_[context_.mesh.get_self().server] = options_.server_location;
  Workspace workspace{space_};
  const NamespaceIdentity identity = co_await compute_with_rows(
      workspace, [](Workspace& rows) { return rows.read_existing<NamespaceIdentity>(make_identity_key()); });
  epoch_ = identity.epoch;
  while (true) {
    // A deposed leader writes no heartbeat, which its successor would take for that of a copy.
    co_await space_.state.wait_until_readable(space_.state.get_latest_index());
    const TimePoint start_time = context_.scheduler.get_time();
    Findings findings;
    StoreResult<> result = co_await check_own_epoch(findings);
    for (const InheritedEpoch& inherited : lineage_) {
      if (result && inherited.is_adopted && findings.permit.includes(epoch_))
        result = co_await check_adopted_epoch(inherited.epoch, findings);
    }
    if (result && identity.may_have_data_directory()) result = co_await check_bases(findings);
    if (!result) findings.warnings.push_back("No object is deleted: " + result.error().message);
    findings_ = std::move(findings);
    permit_end_time_ =
        start_time + std::max(permit_interval_count * options_.pass_interval, min_permit_duration);
    co_await sleep_until(context_.scheduler, start_time + options_.pass_interval);
  }
}

Task<StoreResult<>> StoreGuard::check_own_epoch(Findings& findings) {
  const StoreResult<EpochMarkers> markers = co_await list_markers(store_, epoch_);
  if (!markers) co_return std::unexpected(markers.error());
  // A full store takes no marker, but deletions must free it. So they continue under the previous token.
  const auto is_tolerated = [&](const StoreError& error) { return error.kind == StoreErrorKind::no_space; };
  if (StoreResult<> result = co_await write_heartbeat(*markers); !result && !is_tolerated(result.error()))
    co_return result;
  const StoreResult<StoreOwnership> ownership = co_await verify_ownership(*markers);
  if (!ownership) co_return std::unexpected(ownership.error());
  ownership_ = *ownership;
  if (ownership_ == StoreOwnership::owner && (is_token_drawn_in_term_ || token_.sequence == 0 ||
                                              silence_ >= takeover_interval_count * options_.pass_interval)) {
    if (is_token_written_ || token_.sequence == 0) co_await journal_token(token_.sequence + 1);
    const StoreResult<bool> is_newest = co_await write_token();
    if (!is_newest && !is_tolerated(is_newest.error())) co_return std::unexpected(is_newest.error());
    if (is_newest && !*is_newest) ownership_ = StoreOwnership::superseded;
    if (ownership_ == StoreOwnership::owner && check_backups(*markers, findings))
      findings.permit.epochs.push_back(epoch_);
  }
  if (ownership_ != StoreOwnership::owner) {
    findings.warnings.push_back(describe_foreign_ownership(ownership_, epoch_));
    context_.counters.record("collection.store_not_owned");
  } else if (has_seen_copy_ && silence_ < takeover_interval_count * options_.pass_interval) {
    findings.warnings.emplace_back("A copy of this cluster uses the same content store. Stop the copy.");
  }
  co_return {};
}

Task<StoreResult<>> StoreGuard::write_heartbeat(const EpochMarkers& markers) {
  // The first listing has the last heartbeat of the previous leader.
  const bool has_other_leader = markers.heartbeat_names.size() != markers.heartbeat_names.count(leader_id_);
  const TimePoint time = context_.scheduler.get_time();
  if (listing_time_) {
    has_seen_copy_ = has_seen_copy_ || has_other_leader;
    silence_ = has_other_leader ? 0s : silence_ + std::min(time - *listing_time_, options_.pass_interval);
  }
  listing_time_ = time;
  const StoreResult<> written =
      co_await write_marker(store_, make_heartbeat_name(epoch_, leader_id_, ++heartbeat_count_));
  std::vector<std::string> names;
  for (const auto& [leader, name] : markers.heartbeat_names) {
    if (written || leader != leader_id_) names.push_back(name);
  }
  const StoreResult<> deleted = co_await delete_objects(store_, std::move(names));
  co_return deleted ? written : deleted;
}

Task<StoreResult<StoreOwnership>> StoreGuard::verify_ownership(const EpochMarkers& markers) {
  if (markers.has_successor) co_return StoreOwnership::adopted;
  const std::uint64_t latest_sequence = markers.get_latest_token_sequence();
  if (std::exchange(is_ownership_requested_, false) && silence_ >= adoption_silence) {
    token_.locations.clear();
    co_await journal_token(std::max(latest_sequence, token_.sequence) + 1);
    context_.counters.record("collection.ownership_taken");
  }
  if (latest_sequence > token_.sequence) co_return StoreOwnership::superseded;
  if (!has_known_location()) co_return StoreOwnership::moved;
  if (token_.sequence == 0 || is_token_written_) co_return StoreOwnership::owner;
  const StoreResult<bool> is_newest = co_await write_token();
  if (is_newest) co_return *is_newest ? StoreOwnership::owner : StoreOwnership::superseded;
  if (is_newest.error().kind == StoreErrorKind::no_space && latest_sequence < token_.sequence)
    co_return StoreOwnership::owner;
  co_return std::unexpected(is_newest.error());
}

bool StoreGuard::has_known_location() const {
  return token_.locations.empty() || std::ranges::any_of(token_.locations, [&](const auto& recorded) {
           const auto reported = reported_locations_.find(recorded.server);
           return reported != reported_locations_.end() && reported->second == recorded.location;
         });
}

Task<> StoreGuard::journal_token(std::uint64_t sequence) {
  const std::vector<ServerId> members = context_.cluster_map.get_members();
  std::erase_if(token_.locations, [&](const TokenRow::ServerLocation& recorded) {
    return reported_locations_.contains(recorded.server) || std::ranges::count(members, recorded.server) == 0;
  });
  for (const auto& [server, location] : reported_locations_) token_.locations.push_back({server, location});
  token_.sequence = sequence;
  token_.nonce = context_.random() | 1U;
  is_token_written_ = false;
  is_token_drawn_in_term_ = true;
  space_.state.begin_change();
  space_.state.write(make_key(CollectionRowKind::token), encode(token_));
  co_await space_.state.wait_for_commit(space_.state.get_latest_index());
}

Task<StoreResult<bool>> StoreGuard::write_token() {
  const StoreResult<std::uint64_t> nonce =
      co_await claim_marker(store_, make_token_name(epoch_, token_.sequence), token_.nonce);
  if (!nonce) co_return std::unexpected(nonce.error());
  if (*nonce != token_.nonce) co_return false;
  // Another cluster may have written and deleted this sequence long ago.
  const StoreResult<EpochMarkers> markers = co_await list_markers(store_, epoch_);
  if (!markers) co_return std::unexpected(markers.error());
  if (markers->get_latest_token_sequence() != token_.sequence) co_return false;
  is_token_written_ = true;
  // The previous token stays, so that a listing which overlaps the next rotation finds one of them.
  std::vector<std::string> names;
  for (const std::uint64_t sequence : markers->token_sequences) {
    if (sequence + 1 < token_.sequence) names.push_back(make_token_name(epoch_, sequence));
  }
  co_return transform_value(co_await delete_objects(store_, std::move(names)), [] { return true; });
}

bool StoreGuard::check_backups(const EpochMarkers& markers, Findings& findings) const {
  bool are_all_pinned = true;
  for (const BackupId backup : markers.backups) {
    if (backup == migration_backup || pins_.get_pins().contains(backup) ||
        markers.release_names.contains(backup))
      continue;
    are_all_pinned = false;
    findings.warnings.push_back(
        fmt::format("Objects are not deleted, because this cluster has no pin for backup {0}. If that is not "
                    "needed, run: fieldlock backups release {0}",
                    format_id(backup)));
  }
  return are_all_pinned;
}

Task<StoreResult<>> StoreGuard::check_adopted_epoch(NamespaceEpoch epoch, Findings& findings) {
  const StoreResult<EpochMarkers> markers = co_await list_markers(store_, epoch);
  if (!markers) co_return std::unexpected(markers.error());
  if (!markers->heartbeat_names.empty()) {
    context_.counters.record("collection.adopted_source_alive");
    findings.warnings.push_back(
        fmt::format("Inherited objects are not deleted, because the adopted cluster {0} has run again. Stop "
                    "it, and run: fieldlock store adopt {0}",
                    format_id(epoch)));
  } else if (check_backups(*markers, findings)) {
    findings.permit.epochs.push_back(epoch);
  }
  co_return {};
}

Task<StoreResult<>> StoreGuard::check_bases(Findings& findings) {
  const StoreResult<std::optional<BaseOwner>> owner = co_await find_base_owner(store_);
  if (!owner) co_return std::unexpected(owner.error());
  if (!*owner) {
    findings.warnings.emplace_back(
        "The content store is not this cluster's frozen data directory, so earlier files may be unreadable. "
        "Check "
        "the store in server.toml, and run: fieldlock data-directory freeze DIR");
    co_return {};
  }
  const NamespaceEpoch epoch = (*owner)->epoch;
  if (!findings.permit.includes(epoch)) co_return {};
  // A freeze writes the owner's marker after that of the migration, so this listing must follow.
  const StoreResult<EpochMarkers> markers = co_await list_markers(store_, epoch);
  co_return transform_value(markers, [&](const EpochMarkers& value) {
    findings.permit.includes_bases = !value.backups.contains(migration_backup);
  });
}

DeletionPermit StoreGuard::issue_permit(const PermitRequest& request) {
  reported_locations_[request.server] = request.server_location;
  if (context_.scheduler.get_time() >= permit_end_time_) return {};
  return findings_.permit;
}

StoreStatus StoreGuard::get_status() const {
  return {epoch_, lineage_, ownership_, silence_, has_seen_copy_, list_warnings()};
}

std::vector<std::string> StoreGuard::list_warnings() const {
  std::vector<std::string> warnings = findings_.warnings;
  // The root's pin of a backup begins first and ends last.
  for (const auto& [backup, pin] : pins_.get_pins()) {
    if (pin.end) continue;
    warnings.push_back(fmt::format(
        "Backup {0} is incomplete, and keeps all objects that were live since it began. Unless it "
        "still runs, run: fieldlock backups release {0}",
        format_id(backup)));
  }
  return warnings;
}

bool StoreGuard::record_adoption(NamespaceEpoch epoch) {
  const auto inherited = std::ranges::find(lineage_, epoch, &InheritedEpoch::epoch);
  if (inherited == lineage_.end()) return false;
  inherited->is_adopted = true;
  space_.state.begin_change();
  space_.state.write(make_key(CollectionRowKind::lineage), encode(lineage_));
  return true;
}

bool StoreGuard::request_ownership() {
  if (silence_ < adoption_silence) return false;
  is_ownership_requested_ = ownership_ != StoreOwnership::owner;
  return true;
}

}  // namespace fieldlock
