#include "server/shard/collection/collector.h"

#include "contents/markers/markers.h"

namespace fieldlock {
namespace {

constexpr std::size_t page_row_count = 256;

}  // namespace

void set_pending_work(Workspace& workspace, const ObjectKey& object, ObjectRow row, WorkKind kind) {
  if (row.pending_work == kind) return;
  workspace.erase(make_work_key(std::exchange(row.pending_work, kind), object));
  workspace.add_pending_work(make_work_key(kind, object), std::monostate{});
  workspace.put(make_object_key(object), row);
}

Task<> Collector::run_passes() {
  while (true) {
    // Even an idle shard asks, because the request reports its server's location.
    if (const DeletionPermit permit = co_await renew_permit(); !permit.epochs.empty()) {
      co_await run_pass(dead_objects_, &Collector::select_object);
      co_await run_pass(retained_objects_, &Collector::select_object);
      if (permit.includes_bases) {
        co_await run_pass(dead_bases_, &Collector::select_base);
        co_await run_pass(retained_bases_, &Collector::select_base);
        co_await run_pass(removals_, &Collector::select_removal);
      }
    }
    co_await sleep_for(environment_.context.scheduler, environment_.options.pass_interval);
  }
}

Task<DeletionPermit> Collector::renew_permit() {
  const DeletionPermit permit = co_await environment_.request_permit();
  const std::uint64_t release_count = environment_.pins.get_release_count();
  const bool has_release = std::exchange(seen_release_count_, release_count) != release_count;
  const bool has_changed = !permit.epochs.empty() && std::exchange(latest_permit_, permit) != permit;
  if (has_release || has_changed) {
    for (WorkCursor* cursor : {&retained_objects_, &retained_bases_, &removals_}) cursor->request_pass();
  }
  co_return permit;
}

Task<> Collector::run_pass(WorkCursor& cursor, Selector select) {
  if (!cursor.has_work()) co_return;
  do {
    const std::vector<KeyValue> rows = co_await cursor.read_page(page_row_count);
    if (rows.empty()) continue;
    const DeletionPermit permit = co_await renew_permit();
    if (permit.epochs.empty()) co_return cursor.request_pass();
    std::vector<Deletion> deletions;
    Workspace workspace{environment_.space};
    for (const KeyValue& row : rows) {
      std::optional<Deletion> deletion = co_await compute_with_rows(
          workspace, [&](Workspace& current) { return (this->*select)(current, row, permit); });
      workspace.commit();
      if (deletion) deletions.push_back(std::move(*deletion));
    }
    if (!co_await run_deletions(std::move(deletions))) cursor.request_pass();
  } while (cursor.is_in_pass());
}

std::optional<Collector::Deletion> Collector::select_object(Workspace& workspace, const KeyValue& work,
                                                            const DeletionPermit& permit) {
  const ObjectKey object = parse_work_object(work.key);
  const std::optional<ObjectRow> row = workspace.read<ObjectRow>(make_object_key(object));
  if (!row || row->pending_work != parse_work_kind(work.key)) return std::nullopt;
  // A block with a row is closed, because its publication has committed.
  if (object.id.is_pack() && !environment_.store.is_closed(workspace, object)) {
    dead_objects_.request_pass();
  } else if (!permit.includes(object.id.epoch) ||
             (row->death && environment_.pins.is_pinned(row->birth, *row->death))) {
    set_pending_work(workspace, object, *row, WorkKind::retained_object);
  } else if (!row->death) {
    set_pending_work(workspace, object, *row, WorkKind::sparse_object);
  } else {
    return Deletion{make_object_name(environment_.space.shard, object), {make_object_key(object), work.key}};
  }
  return std::nullopt;
}

// A base dies once, so only this task changes its row.
std::optional<Collector::Deletion> Collector::select_base(Workspace& workspace, const KeyValue& work,
                                                          const DeletionPermit& permit) {
  const InodeId inode = parse_work_inode(work.key);
  const auto row = decode_row<DeadBaseRow>(work.value);
  if (permit.includes_bases && !environment_.pins.is_pinned(/*birth=*/0, row.death))
    return Deletion{make_base_name(inode, row.generation), {work.key}};
  if (parse_work_kind(work.key) == WorkKind::dead_base) {
    workspace.erase(work.key);
    workspace.put(make_work_key(WorkKind::retained_base, inode), row);
  }
  return std::nullopt;
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): it is a Selector.
std::optional<Collector::Deletion> Collector::select_removal(Workspace& workspace, const KeyValue& record,
                                                             const DeletionPermit& permit) {
  if (!permit.includes_bases) return std::nullopt;
  // The file of a truncation's record is still a base.
  if (decode_row<StoredRemoval>(record.value).row.cause == RemovalCause::truncated) {
    workspace.erase(record.key);
    return std::nullopt;
  }
  const auto [inode, generation] = parse_removal_key(record.key);
  return Deletion{make_base_name(inode, generation), {record.key, make_key(RowKind::final_xattrs, inode)}};
}

Task<bool> Collector::run_deletions(std::vector<Deletion> deletions) {
  ShardState& state = environment_.space.state;
  // The deaths, the closures and the erasures of pins may be uncommitted.
  co_await state.wait_until_readable(state.get_latest_index());
  std::vector<std::string> names;
  for (Deletion& deletion : deletions) names.push_back(std::move(deletion.name));
  const std::vector<StoreResult<>> results = co_await try_deletions(
      environment_.store.get_objects(), std::move(names), environment_.options.max_concurrent_deletion_count);
  std::size_t deleted_count = 0;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (!results[index]) environment_.store.report_failure(results[index].error().message);
    environment_.context.counters.record(results[index] ? "collection.object_deleted"
                                                        : "collection.deletion_failed");
    if (!results[index]) continue;
    state.begin_change();
    for (const std::string& key : deletions[index].keys) state.write(key, std::nullopt);
    ++deleted_count;
  }
  co_await state.wait_for_commit(state.get_latest_index());
  co_return deleted_count == deletions.size();
}

}  // namespace fieldlock
