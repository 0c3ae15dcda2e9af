#include "cli/maintenance/backup_registry.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/base/expected.h"

namespace fieldlock {
namespace {

constexpr ShardId root_shard = get_home_shard(root_inode);

/// The values of a verdict marker.
constexpr std::uint64_t proceeds_verdict = 1;
constexpr std::uint64_t withdrawn_verdict = 2;

}  // namespace

Task<OrError<>> BackupRegistry::load_status() {
  if (status_.epoch == NamespaceEpoch{}) {
    if (const auto servers = co_await session_.find_servers(); !servers)
      co_return std::unexpected(servers.error().message);
  }
  OrError<StoreStatus> status = co_await session_.call_shard(root_shard, StoreStatusRequest{});
  co_return transform_value(status, [&](StoreStatus value) { status_ = std::move(value); });
}

Task<OrError<>> BackupRegistry::require_ownership() {
  Scheduler& scheduler = session_.get_scheduler();
  const TimePoint deadline = scheduler.get_time() + session_.get_options().timeout;
  while (true) {
    if (OrError<> loaded = co_await load_status(); !loaded) co_return loaded;
    if (status_.ownership == StoreOwnership::owner) co_return {};
    // A new leader that was rebuilt counts as moved until another server has reported its location.
    const bool is_final =
        status_.ownership == StoreOwnership::superseded || status_.ownership == StoreOwnership::adopted;
    if (is_final || scheduler.get_time() >= deadline) {
      co_return make_failure("this cluster is not known to own its objects in the content store. {}",
                             fmt::join(status_.warnings, " "));
    }
    co_await sleep_for(scheduler, MaintenanceSession::retry_delay);
  }
}

std::vector<NamespaceEpoch> BackupRegistry::list_owned_epochs() const {
  std::vector<NamespaceEpoch> epochs{status_.epoch};
  for (const InheritedEpoch& inherited : status_.lineage) {
    if (inherited.is_adopted) epochs.push_back(inherited.epoch);
  }
  return epochs;
}

Task<OrError<>> BackupRegistry::visit_shards(bool is_root_first,
                                             std::function<Task<OrError<>>(ShardId)> visit) {
  static_assert(root_shard == ShardId{0});
  OrError<> result;
  if (is_root_first) result = co_await visit(root_shard);
  if (result) {
    result = co_await session_.run_tasks(
        session_.get_cluster_map().shard_count - 1, session_.get_concurrency(),
        [&](std::size_t index) { return visit(static_cast<ShardId>(index + 1)); });
  }
  if (result && !is_root_first) result = co_await visit(root_shard);
  co_return result;
}

Task<OrError<>> BackupRegistry::add_dependent(Lineage lineage, std::string dependent) {
  for (const InheritedEpoch& inherited : lineage) {
    if (inherited.is_adopted || inherited.backup == BackupId{}) continue;
    const StoreResult<> result =
        co_await write_marker(store_, make_dependent_marker_name(inherited.backup, dependent));
    if (!result) co_return describe_failure(result);
  }
  co_return {};
}

Task<OrError<>> BackupRegistry::begin_backup(BackupId backup, std::int64_t time_ns) {
  const BeginPinRequest request{{backup, status_.epoch, time_ns, session_.get_cluster_map().shard_count}};
  OrError<> result = co_await visit_shards(/*is_root_first=*/true, [&](ShardId shard) -> Task<OrError<>> {
    const OrError<Pin> pin = co_await session_.call_shard(shard, request);
    co_return transform_value(pin, [&](const Pin& value) { pin_begins_[shard] = value.begin; });
  });
  if (result) result = co_await add_dependent(status_.lineage, name_dependent(backup));
  if (!result) co_return result;
  co_return describe_failure(co_await write_marker(store_, make_backup_marker_name(status_.epoch, backup)));
}

Task<OrError<>> BackupRegistry::end_backup(BackupId backup) {
  co_return co_await visit_shards(/*is_root_first=*/false, [&](ShardId shard) -> Task<OrError<>> {
    const OrError<Pin> pin = co_await session_.call_shard(shard, EndPinRequest{backup});
    if (!pin) co_return std::unexpected(pin.error());
    // A late copy of the first request can create the pin again after a release.
    if (pin->begin != pin_begins_[shard]) co_return make_failure("backup {} was released", format_id(backup));
    co_return {};
  });
}

Task<OrError<std::vector<BackupListing>>> BackupRegistry::list_backups(std::vector<NamespaceEpoch> epochs) {
  std::map<BackupId, BackupListing> listings;
  std::map<BackupId, std::uint32_t> ended_pin_counts;
  const OrError<> result =
      co_await visit_shards(/*is_root_first=*/true, [&](ShardId shard) -> Task<OrError<>> {
        const OrError<std::vector<Pin>> pins = co_await session_.call_shard(shard, PinListRequest{});
        if (!pins) co_return std::unexpected(pins.error());
        for (const Pin& pin : *pins) {
          if (std::ranges::count(epochs, pin.backup.epoch) == 0) continue;
          listings[pin.backup.id].backup = pin.backup;
          if (pin.end) ++ended_pin_counts[pin.backup.id];
        }
        co_return {};
      });
  if (!result) co_return std::unexpected(result.error());
  for (const NamespaceEpoch epoch : epochs) {
    const StoreResult<EpochMarkers> markers = co_await list_markers(store_, epoch);
    if (!markers) co_return std::unexpected(markers.error().message);
    for (const BackupId backup : markers->backups) {
      BackupListing& listing =
          listings.try_emplace(backup, BackupDescription{backup, epoch}, BackupState::unpinned).first->second;
      listing.has_marker = true;
      if (backup == migration_backup) listing.state = BackupState::migration;
      if (listing.state == BackupState::incomplete &&
          ended_pin_counts[backup] == listing.backup.shard_count &&
          !markers->release_names.contains(backup)) {
        listing.state = BackupState::complete;
      }
    }
    for (const auto& [backup, name] : markers->release_names)
      listings.try_emplace(backup, BackupDescription{backup, epoch});
  }
  const auto dependents = co_await list_dependents(store_);
  if (!dependents) co_return std::unexpected(dependents.error().message);
  for (const auto& [backup, dependent] : *dependents) {
    if (listings.contains(backup)) listings[backup].dependents.push_back(dependent);
  }
  std::vector<BackupListing> sorted;
  for (auto& [backup, listing] : listings) sorted.push_back(std::move(listing));
  std::ranges::sort(sorted, {}, [](const BackupListing& listing) { return listing.backup.time_ns; });
  co_return sorted;
}

Task<OrError<>> BackupRegistry::check_no_dependents(BackupId backup) {
  const auto dependents = co_await list_dependents(store_);
  if (!dependents) co_return std::unexpected(dependents.error().message);
  std::vector<std::string> names;
  for (const auto& [needed_backup, dependent] : *dependents) {
    if (needed_backup == backup) names.push_back(dependent);
  }
  if (names.empty()) co_return {};
  co_return make_failure(
      "backup {0} is needed by {1}. For each that no longer exists, run: fieldlock backups forget {0} "
      "DEPENDENT",
      format_id(backup), fmt::join(names, " and "));
}

Task<OrError<>> BackupRegistry::release_backup(BackupId backup, NamespaceEpoch epoch) {
  // The first check writes nothing, so that an interruption cannot block the restores of a needed backup.
  OrError<> result = co_await check_no_dependents(backup);
  if (!result) {
    std::ignore = co_await withdraw_releases(backup, epoch);
    co_return result;
  }
  const std::string release_name = make_release_marker_name(epoch, backup, session_.draw_id());
  result = describe_failure(co_await write_marker(store_, release_name));
  if (result) result = co_await check_no_dependents(backup);
  if (!result) {
    std::ignore = co_await store_.delete_object(release_name);
    co_return result;
  }
  const auto verdict = co_await claim_marker(store_, make_verdict_name(release_name), proceeds_verdict);
  if (verdict != proceeds_verdict) {
    result = std::unexpected(verdict ? "another command has withdrawn the release" : verdict.error().message);
  } else {
    result = co_await visit_shards(/*is_root_first=*/false, [&](ShardId shard) -> Task<OrError<>> {
      co_return transform_value(co_await session_.call_shard(shard, ErasePinRequest{backup}),
                                [](std::monostate) {});
    });
  }
  if (result) result = co_await delete_markers(backup, epoch);
  if (!result) result.error() += "; repeat the command to finish the release";
  co_return result;
}

Task<StoreResult<>> BackupRegistry::withdraw_releases(BackupId backup, NamespaceEpoch epoch) {
  const StoreResult<EpochMarkers> markers = co_await list_markers(store_, epoch);
  if (!markers) co_return std::unexpected(markers.error());
  std::vector<std::string> names;
  for (const auto& [released_backup, name] : markers->release_names) {
    if (released_backup != backup) continue;
    // The verdict stays until the backup's end, because the marker's command may only be paused.
    const auto verdict = co_await claim_marker(store_, make_verdict_name(name), withdrawn_verdict);
    if (verdict == withdrawn_verdict) names.push_back(name);
  }
  co_return co_await delete_objects(store_, std::move(names));
}

Task<OrError<>> BackupRegistry::delete_markers(BackupId backup, NamespaceEpoch epoch) {
  const auto dependents = co_await list_dependents(store_);
  if (!dependents) co_return std::unexpected(dependents.error().message);
  std::vector<std::string> names{make_backup_marker_name(epoch, backup)};
  for (const auto& [needed_backup, dependent] : *dependents) {
    if (dependent == name_dependent(backup))
      names.push_back(make_dependent_marker_name(needed_backup, dependent));
  }
  const StoreResult<EpochMarkers> markers = co_await list_markers(store_, epoch);
  if (!markers) co_return std::unexpected(markers.error().message);
  for (const auto* names_by_backup : {&markers->verdict_names, &markers->release_names}) {
    for (const auto& [released_backup, name] : *names_by_backup) {
      if (released_backup == backup) names.push_back(name);
    }
  }
  co_return describe_failure(co_await delete_objects(store_, std::move(names), /*concurrency=*/1));
}

Task<OrError<>> BackupRegistry::remove_dependent(BackupId backup, std::string dependent) {
  co_return describe_failure(co_await store_.delete_object(make_dependent_marker_name(backup, dependent)));
}

Task<OrError<std::string>> BackupRegistry::find_restore_refusal(InheritedEpoch source) {
  const std::string id = format_id(source.backup);
  const StoreResult<EpochMarkers> markers = co_await list_markers(store_, source.epoch);
  if (!markers) co_return std::unexpected(markers.error().message);
  if (markers->release_names.contains(source.backup)) {
    co_return fmt::format(
        "backup {0} is being released, so its contents may be gone. If that command was killed, `fieldlock "
        "backups release {0}` finishes it, or withdraws it if the backup has a dependent",
        id);
  }
  // A listing is not atomic, and a release deletes the backup's marker before its own.
  const StoreResult<std::string> marker =
      co_await store_.get_object({.name = make_backup_marker_name(source.epoch, source.backup)});
  if (marker) co_return std::string{};
  if (marker.error().kind != StoreErrorKind::not_found) co_return std::unexpected(marker.error().message);
  co_return fmt::format(
      "the content store has no marker of backup {}. Either the backup was released, or this cluster has "
      "another store than the backup's",
      id);
}

Task<OrError<>> BackupRegistry::register_restore(NamespaceEpoch cluster, Lineage lineage) {
  if (lineage.empty()) co_return {};
  // The first check spares a wrong store any marker.
  OrError<std::string> refusal = co_await find_restore_refusal(lineage.back());
  if (!refusal) co_return std::unexpected(refusal.error());
  if (!refusal->empty()) co_return std::unexpected(*refusal);
  // After a failure of the store the markers stay, because the restore will be repeated.
  if (OrError<> added = co_await add_dependent(lineage, name_dependent(cluster)); !added) co_return added;
  refusal = co_await find_restore_refusal(lineage.back());
  if (!refusal) co_return std::unexpected(refusal.error());
  if (refusal->empty()) co_return {};
  for (const InheritedEpoch& inherited : lineage)
    std::ignore = co_await remove_dependent(inherited.backup, name_dependent(cluster));
  co_return std::unexpected(*refusal);
}

}  // namespace fieldlock
