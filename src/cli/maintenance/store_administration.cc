#include "cli/maintenance/store_administration.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/base/expected.h"

namespace fieldlock {
namespace {

constexpr ShardId root_shard = get_home_shard(root_inode);
constexpr Duration heartbeat_poll_interval = 1s;

Task<OrError<BackupListing>> find_owned_backup(BackupRegistry& registry, BackupId backup) {
  if (const OrError<> owned = co_await registry.require_ownership(); !owned)
    co_return std::unexpected(owned.error());
  const auto listings = co_await registry.list_backups(registry.list_owned_epochs());
  if (!listings) co_return std::unexpected(listings.error());
  for (const BackupListing& listing : *listings) {
    if (listing.backup.id == backup) co_return listing;
  }
  co_return make_failure(
      "this cluster has no backup {}; a backup of an inherited epoch belongs to its source until that is "
      "adopted",
      format_id(backup));
}

/// Takes the token back from a cluster with the same epoch.
Task<OrError<>> take_ownership(BackupRegistry& registry) {
  MaintenanceSession& session = registry.get_session();
  Scheduler& scheduler = session.get_scheduler();
  const TimePoint deadline = scheduler.get_time() + (2 * adoption_silence) + session.get_options().timeout;
  const StoreStatus& status = registry.get_status();
  for (Duration silence = status.silence; status.ownership != StoreOwnership::owner;) {
    if (status.ownership == StoreOwnership::adopted)
      co_return make_failure("a restored cluster has adopted epoch {}", format_id(status.epoch));
    if (status.has_seen_copy && status.silence < std::exchange(silence, status.silence))
      co_return make_failure("another cluster with epoch {} is running", format_id(status.epoch));
    if (scheduler.get_time() >= deadline) {
      co_return make_failure("another cluster with epoch {} is running, or the store is unreachable. {}",
                             format_id(status.epoch), fmt::join(status.warnings, " "));
    }
    if (status.silence >= adoption_silence)
      std::ignore = co_await session.call_shard(root_shard, OwnershipRequest{});
    co_await sleep_for(scheduler, heartbeat_poll_interval);
    if (OrError<> loaded = co_await registry.load_status(); !loaded) co_return loaded;
  }
  co_return {};
}

class Adoption {
 public:
  Adoption(BackupRegistry& registry, NamespaceEpoch epoch, bool may_release_later_backups)
      : registry_(registry),
        store_(registry.get_store()),
        epoch_(epoch),
        may_release_later_backups_(may_release_later_backups) {}

  /// Every step can be repeated after an interruption.
  Task<OrError<AdoptionReport>> run_adoption() {
    OrError<> result = check_lineage();
    if (result) result = co_await registry_.require_ownership();
    if (result) result = co_await wait_for_silence();
    if (result) result = co_await check_backups();
    if (result) result = co_await claim_succession();
    if (result) result = co_await release_unknown_backups();
    if (result) result = co_await record_adoption();
    co_return transform_value(result, [&] { return std::move(report_); });
  }

 private:
  [[nodiscard]] OrError<> check_lineage() const {
    const Lineage& lineage = registry_.get_status().lineage;
    const auto inherited = std::ranges::find(lineage, epoch_, &InheritedEpoch::epoch);
    if (inherited == lineage.end())
      return make_failure("this cluster does not descend from epoch {}; see `fieldlock store status`",
                          format_id(epoch_));
    for (auto later = lineage.end() - 1; later != inherited; --later) {
      if (!later->is_adopted) return make_failure("adopt the later epoch {} first", format_id(later->epoch));
    }
    return {};
  }

  Task<OrError<>> wait_for_silence() {
    Scheduler& scheduler = registry_.get_session().get_scheduler();
    // Only time in which the store answers counts, because a source cannot write to it otherwise.
    for (Duration silence{}; silence <= adoption_silence; silence += heartbeat_poll_interval) {
      const StoreResult<EpochMarkers> markers = co_await list_markers(store_, epoch_);
      if (!markers) co_return std::unexpected(markers.error().message);
      std::vector<std::string> names;
      for (const auto& [leader, name] : markers->heartbeat_names) names.push_back(name);
      if (silence != Duration{} && !names.empty())
        co_return make_failure("the cluster with epoch {} is running; stop it for good first",
                               format_id(epoch_));
      if (StoreResult<> deleted = co_await delete_objects(store_, std::move(names)); !deleted)
        co_return describe_failure(std::move(deleted));
      co_await sleep_for(scheduler, heartbeat_poll_interval);
    }
    co_return {};
  }

  /// This cluster's rows cover only the backups that had ended at its cut, and its own.
  Task<OrError<>> check_backups() {
    const auto listings = co_await registry_.list_backups({epoch_});
    if (!listings) co_return std::unexpected(listings.error());
    for (const BackupListing& listing : *listings) {
      if (listing.state == BackupState::complete || listing.state == BackupState::migration) continue;
      const std::string id = format_id(listing.backup.id);
      if (listing.has_marker && !listing.dependents.empty()) {
        co_return make_failure(
            "the source's later backup {} is needed by {}. Adopt the source from there, or delete their "
            "markers "
            "under objects/markers/dependents/ if they no longer exist",
            id, fmt::join(listing.dependents, " and "));
      }
      if (listing.has_marker && !may_release_later_backups_) {
        co_return make_failure(
            "the source has the later backup {}, whose objects this cluster would delete. Restore that "
            "instead, or pass --release-later-backups",
            id);
      }
      unknown_backups_.push_back(listing);
    }
    co_return {};
  }

  Task<OrError<>> claim_succession() {
    const StoreResult<std::uint64_t> successor = co_await claim_marker(
        store_, make_successor_name(epoch_), std::to_underlying(registry_.get_status().epoch));
    if (!successor) co_return std::unexpected(successor.error().message);
    if (std::ranges::count(registry_.list_owned_epochs(), NamespaceEpoch{*successor}) != 0) co_return {};
    co_return make_failure("the cluster with epoch {} has adopted epoch {}", format_id(*successor),
                           format_id(epoch_));
  }

  Task<OrError<>> release_unknown_backups() {
    for (const BackupListing& listing : unknown_backups_) {
      if (OrError<> released = co_await registry_.release_backup(listing.backup.id, epoch_); !released)
        co_return released;
      if (listing.has_marker) report_.released_backups.push_back(listing.backup.id);
    }
    co_return {};
  }

  /// This cluster's own rows and pins then keep what it and its backups need.
  Task<OrError<>> record_adoption() {
    const auto recorded = co_await registry_.get_session().call_shard(root_shard, AdoptionRequest{epoch_});
    if (!recorded) co_return std::unexpected(recorded.error());
    const StoreStatus& status = registry_.get_status();
    const BackupId source_backup = std::ranges::find(status.lineage, epoch_, &InheritedEpoch::epoch)->backup;
    const std::vector<NamespaceEpoch> epochs = registry_.list_owned_epochs();
    const auto listings = co_await registry_.list_backups(epochs);
    if (!listings) co_return std::unexpected(listings.error());
    std::vector<std::string> names;
    for (const BackupListing& listing : *listings)
      names.push_back(make_dependent_marker_name(source_backup, name_dependent(listing.backup.id)));
    for (const NamespaceEpoch epoch : epochs)
      names.push_back(make_dependent_marker_name(source_backup, name_dependent(epoch)));
    co_return describe_failure(co_await delete_objects(store_, std::move(names)));
  }

  BackupRegistry& registry_;
  ObjectStore& store_;
  NamespaceEpoch epoch_;
  bool may_release_later_backups_;
  std::vector<BackupListing> unknown_backups_;
  AdoptionReport report_;
};

Task<OrError<>> sweep_shard(MaintenanceSession& session, ShardId shard, NamespaceEpoch epoch,
                            SweepPage& sums) {
  for (std::optional<std::string> last_name = ""; last_name;) {
    OrError<SweepPage> page = co_await session.call_shard(shard, SweepRequest{epoch, *last_name});
    if (!page) co_return std::unexpected(page.error());
    sums.listed_object_count += page->listed_object_count;
    sums.deleted_object_count += page->deleted_object_count;
    sums.deleted_byte_count += page->deleted_byte_count;
    session.add_progress(page->listed_object_count);
    last_name = std::move(page->last_name);
  }
  co_return {};
}

Task<OrError<>> verify_shard(MaintenanceSession& session, ShardId shard, VerificationRequest request,
                             ScrubReport& report) {
  while (true) {
    OrError<VerificationPage> page = co_await session.call_shard(shard, request);
    if (!page) co_return std::unexpected(page.error());
    report.verified_object_count += page->object_count;
    report.verified_byte_count += page->byte_count;
    co_await session.pace_rows(page->object_count);
    session.add_progress(page->object_count);
    for (const ObjectProblem& problem : page->problems) {
      if (report.problems.size() >= max_problem_count) {
        report.has_more_problems = true;
        break;
      }
      report.problems.push_back(
          {.kind = problem.is_missing ? "missing_object" : "damaged_object",
           .inode = problem.inode != InodeId{} ? std::optional{problem.inode} : std::nullopt,
           .message = fmt::format("{} {}", problem.name, problem.message)});
    }
    if (!page->last_key) co_return {};
    request.last_key = std::move(*page->last_key);
  }
}

}  // namespace

Task<OrError<StoreStatus>> read_store_status(MaintenanceSession& session) {
  BackupRegistry registry{session};
  co_return transform_value(co_await registry.load_status(), [&] { return registry.get_status(); });
}

Task<OrError<std::vector<BackupListing>>> list_owned_backups(MaintenanceSession& session) {
  BackupRegistry registry{session};
  if (const OrError<> loaded = co_await registry.load_status(); !loaded)
    co_return std::unexpected(loaded.error());
  co_return co_await registry.list_backups(registry.list_owned_epochs());
}

Task<OrError<BackupListing>> release_owned_backup(MaintenanceSession& session, BackupId backup) {
  BackupRegistry registry{session};
  const OrError<BackupListing> listing = co_await find_owned_backup(registry, backup);
  if (!listing) co_return listing;
  co_return transform_value(co_await registry.release_backup(backup, listing->backup.epoch),
                            [&] { return *listing; });
}

Task<OrError<BackupListing>> forget_dependent(MaintenanceSession& session, BackupId backup,
                                              std::string dependent) {
  BackupRegistry registry{session};
  OrError<BackupListing> listing = co_await find_owned_backup(registry, backup);
  if (!listing) co_return listing;
  if (std::erase(listing->dependents, dependent) == 0)
    co_return make_failure("backup {} has no dependent {:?}", format_id(backup), dependent);
  co_return transform_value(co_await registry.remove_dependent(backup, dependent), [&] { return *listing; });
}

Task<OrError<AdoptionReport>> adopt_epoch(MaintenanceSession& session, NamespaceEpoch epoch,
                                          bool may_release_later_backups) {
  BackupRegistry registry{session};
  if (const OrError<> loaded = co_await registry.load_status(); !loaded)
    co_return std::unexpected(loaded.error());
  if (epoch == registry.get_status().epoch)
    co_return transform_value(co_await take_ownership(registry), [] { return AdoptionReport{}; });
  Adoption adoption{registry, epoch, may_release_later_backups};
  co_return co_await adoption.run_adoption();
}

Task<OrError<SweepPage>> sweep_store(MaintenanceSession& session) {
  BackupRegistry registry{session};
  if (const OrError<> owned = co_await registry.require_ownership(); !owned)
    co_return std::unexpected(owned.error());
  const std::vector<NamespaceEpoch> epochs = registry.list_owned_epochs();
  SweepPage sums;
  const OrError<> result =
      co_await session.run_tasks(epochs.size() * session.get_cluster_map().shard_count,
                                 session.get_concurrency(), [&](std::size_t index) {
                                   return sweep_shard(session, static_cast<ShardId>(index / epochs.size()),
                                                      epochs[index % epochs.size()], sums);
                                 });
  co_return transform_value(result, [&] { return sums; });
}

Task<OrError<>> verify_objects(MaintenanceSession& session, ScrubReport& report) {
  BackupRegistry registry{session};
  if (OrError<> loaded = co_await registry.load_status(); !loaded) co_return loaded;
  session.limit_row_rate(1);
  co_return co_await session.run_tasks(
      session.get_cluster_map().shard_count, session.get_concurrency(), [&](std::size_t shard) {
        return verify_shard(session, static_cast<ShardId>(shard), {registry.list_owned_epochs(), ""}, report);
      });
}

}  // namespace fieldlock
