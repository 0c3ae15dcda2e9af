#include "cli/maintenance/restore_target.h"

#include <algorithm>

#include "server/namespace/collection_rows.h"
#include "server/storage/change_batch.h"

namespace fieldlock {
namespace {

constexpr ShardId root_shard = get_home_shard(root_inode);
constexpr std::array root_row_kinds{RowKind::directory, RowKind::part, RowKind::inode, RowKind::identity,
                                    RowKind::layout};

/// The rows of the tree sort before the allocator.
Task<OrError<>> check_empty(Cut& cut, ShardId shard) {
  const RowRange range{"", make_key(RowKind::allocator), root_row_kinds.size() + 1};
  const auto page = co_await cut.query_shard(shard, RowsQuery{range});
  if (!page) co_return std::unexpected(page.error());
  const auto is_root_row = [&](const KeyValue& row) {
    return shard == root_shard && std::ranges::any_of(root_row_kinds, [&](RowKind kind) {
             return row.key == make_key(kind, root_inode);
           });
  };
  const std::optional<std::vector<KeyValue>> rows = decompress_rows(page->block);
  if (!rows || !std::ranges::all_of(*rows, is_root_row))
    co_return make_failure("the cluster is not empty; restore into a new cluster");
  // The servers check the epoch of a mount only once.
  const auto identity = std::ranges::find(*rows, make_identity_key(), &KeyValue::key);
  if (identity != rows->end() &&
      decode<NamespaceIdentity>(identity->value).value_or(NamespaceIdentity{}).data_directory !=
          DataDirectoryId{}) {
    co_return make_failure("the cluster has been mounted; restore into a new cluster");
  }
  co_return {};
}

/// Calls `admit` if none of `shards` has issued an inode number or had a pin. No client then knows a number
/// that the backup also has, and no object has a name that the restored cluster will use.
Task<OrError<>> check_unused(Cut& cut, const std::vector<ShardId>& shards,
                             const RestoreTarget::Admission& admit) {
  for (const ShardId shard : shards) {
    const auto values = co_await cut.query_shard(
        shard, LookupQuery{{make_key(RowKind::allocator), make_key(CollectionRowKind::pin_clock)}});
    if (!values) co_return std::unexpected(values.error());
    if (std::ranges::any_of(*values, [](const auto& value) { return value.has_value(); }))
      co_return make_failure("the cluster has had files or backups; restore into a new cluster");
  }
  const auto values = co_await cut.query_shard(root_shard, LookupQuery{{make_identity_key()}});
  if (!values) co_return std::unexpected(values.error());
  const auto identity = decode<NamespaceIdentity>(values->at(0).value_or(""));
  if (!identity) co_return make_failure("the cluster has no identity yet; repeat the command");
  co_return co_await admit(identity->epoch);
}

/// Requests that are sent together.
using RequestGroup = std::vector<LoadRowsRequest>;

/// The translation of a block can be much larger than the block, and than a frame. A group ends with the row
/// that reaches this size.
constexpr std::size_t request_group_target_bytes = row_block_target_bytes * 3 / 2;

std::vector<RequestGroup> make_request_groups(ShardRows rows) {
  std::vector<RequestGroup> groups;
  std::size_t group_bytes = request_group_target_bytes;
  for (auto& [shard, shard_rows] : rows.rows) {
    if (!std::ranges::is_sorted(shard_rows, {}, &KeyValue::key))
      std::ranges::sort(shard_rows, {}, &KeyValue::key);
    for (auto row = shard_rows.begin(); row != shard_rows.end();) {
      if (group_bytes >= request_group_target_bytes) {
        groups.emplace_back();
        group_bytes = 0;
      }
      ChangeBatchBuilder builder;
      for (; row != shard_rows.end() && group_bytes < request_group_target_bytes; ++row) {
        builder.add({ChangeKind::put, row->key, row->value});
        group_bytes += row->key.size() + row->value.size();
      }
      groups.back().push_back({shard, builder.finish()});
    }
  }
  return groups;
}

}  // namespace

Task<OrError<>> RestoreTarget::begin_restore(Admission admit) {
  Scheduler& scheduler = session_.get_scheduler();
  const TimePoint deadline = scheduler.get_time() + session_.get_options().timeout;
  while (true) {
    Cut cut{session_};
    std::string obstacle;
    const OrError<> result = co_await cut.run_with_cut([&] { return attempt_begin(cut, admit, obstacle); });
    if (!result || obstacle.empty()) co_return result;
    if (scheduler.get_time() >= deadline) co_return make_failure("cannot begin the restore: {}", obstacle);
    co_await sleep_for(scheduler, MaintenanceSession::retry_delay);
  }
}

Task<OrError<std::vector<ShardId>>> RestoreTarget::read_markers(Cut& cut) {
  std::map<ShardId, RestoreMarker> markers;
  const OrError<> result = co_await cut.read_rows(RowKind::restore, [&](ShardId shard, const KeyValue& row) {
    markers[shard] = decode<RestoreMarker>(row.value).value_or(RestoreMarker{});
  });
  if (!result) co_return std::unexpected(result.error());
  std::vector<ShardId> unmarked_shards;
  for (std::size_t index = 0; index < cut.get_shard_count(); ++index) {
    const auto marker = markers.find(static_cast<ShardId>(index));
    if (marker == markers.end()) {
      unmarked_shards.push_back(static_cast<ShardId>(index));
    } else if (marker->second.backup_id != backup_id_) {
      co_return make_failure("the cluster holds an unfinished restore of another backup; use a new cluster");
    } else if (marker->second.is_loaded) {
      is_loaded_ = true;
    }
  }
  co_return unmarked_shards;
}

Task<OrError<>> RestoreTarget::attempt_begin(Cut& cut, const Admission& admit, std::string& obstacle) {
  const OrError<std::vector<ShardId>> shards = co_await read_markers(cut);
  if (!shards) co_return std::unexpected(shards.error());
  if (is_loaded_) co_return {};
  OrError<> result =
      co_await session_.run_tasks(shards->size(), session_.get_concurrency(),
                                  [&](std::size_t index) { return check_empty(cut, (*shards)[index]); });
  if (result) {
    result = co_await cut.read_rows(RowKind::prepared, [&](ShardId shard, const KeyValue& /*row*/) {
      if (std::ranges::count(*shards, shard) != 0) obstacle = "a transaction is in progress";
    });
  }
  if (result && admit) result = co_await check_unused(cut, *shards, admit);
  for (const ShardId shard : *shards) {
    const std::vector<ServerId> replicas = cut.get_replicas(shard);
    if (replicas.empty()) obstacle = "a server has failed";
    if (!result || !obstacle.empty()) break;
    const BeginRestoreRequest request{cut.get_position(shard), {backup_id_}};
    const Result<Completion> begun =
        co_await session_.call<Completion>(replicas.front(), request, MaintenanceSession::control_timeout);
    if (!begun) obstacle = begun.error().message;
  }
  co_return result;
}

Task<OrError<>> RestoreTarget::call_leader(ShardId shard, MaintenanceRequest request, Duration timeout) {
  Scheduler& scheduler = session_.get_scheduler();
  const std::vector<ServerId> voters = session_.get_cluster_map().get_voters(shard);
  const TimePoint deadline = scheduler.get_time() + timeout;
  ServerId server = leaders_.try_emplace(shard, voters.front()).first->second;
  for (std::size_t attempt_count = 1;; ++attempt_count) {
    // A silent server leaves time to try the others.
    const Result<Completion> result = co_await session_.call<Completion>(server, request, timeout / 3);
    if (result) {
      leaders_[shard] = server;
      co_return {};
    }
    const Error& error = result.error();
    if ((error.status != Status::retry && error.status != Status::unknown) ||
        scheduler.get_time() >= deadline)
      co_return make_failure("cannot restore shard {}: {}", std::to_underlying(shard), error.message);
    server = voters[(std::ranges::find(voters, server) - voters.begin() + 1) % voters.size()];
    if (attempt_count % voters.size() == 0) co_await sleep_for(scheduler, MaintenanceSession::retry_delay);
  }
}

Task<OrError<>> RestoreTarget::load_rows(ShardRows rows) {
  const std::vector<RequestGroup> groups = make_request_groups(std::move(rows));
  // A server that is behind with its checkpoints refuses proposals for a long time.
  const Duration timeout = 4 * session_.get_options().timeout;
  for (const RequestGroup& requests : groups) {
    const OrError<> result = co_await session_.run_tasks(
        requests.size(), session_.get_concurrency(),
        [&](std::size_t index) { return call_leader(requests[index].shard, requests[index], timeout); });
    if (!result) co_return result;
  }
  co_return {};
}

Task<OrError<>> RestoreTarget::finish_shard(ShardId shard) {
  const Duration lease_wait = add_drift(session_.get_cluster_map().lease_duration);
  return call_leader(shard, FinishRestoreRequest{shard}, lease_wait + (4 * session_.get_options().timeout));
}

Task<OrError<>> RestoreTarget::finish_restore() {
  OrError<> result;
  if (!is_loaded_) {
    ShardRows marker;
    marker.add_row(root_shard, make_key(RowKind::restore), RestoreMarker{backup_id_, true});
    result = co_await load_rows(std::move(marker));
  }
  static_assert(root_shard == ShardId{0});
  const std::size_t other_count = session_.get_cluster_map().shard_count - 1;
  if (result) {
    result = co_await session_.run_tasks(other_count, other_count, [&](std::size_t index) {
      return finish_shard(static_cast<ShardId>(index + 1));
    });
  }
  if (result) result = co_await finish_shard(root_shard);
  co_return result;
}

}  // namespace fieldlock
