#include "server/shard/collection/sweeper.h"

#include <fmt/format.h>

#include "contents/markers/markers.h"
#include "server/transaction/work_slicer.h"

namespace fieldlock {
namespace {

constexpr std::size_t slice_row_count = 128;

}  // namespace

Task<> Sweeper::run_sweeps() {
  Scheduler& scheduler = environment_.context.scheduler;
  while (true) {
    const Duration age{scheduler.get_wall_time_ns() - progress_.start_time_ns};
    if (progress_.remaining_epochs.empty() && std::chrono::abs(age) >= environment_.options.sweep_interval) {
      DeletionPermit permit = co_await environment_.request_permit();
      if (!permit.epochs.empty()) {
        progress_ = {scheduler.get_wall_time_ns(), std::move(permit.epochs), ""};
        journal_progress();
      }
    }
    while (!progress_.remaining_epochs.empty()) {
      const CollectionResult result =
          co_await sweep_page({progress_.remaining_epochs.back(), progress_.start_after});
      if (result.is_retryable) break;
      const auto* page = std::get_if<SweepPage>(&result.reply);
      progress_.start_after = page != nullptr ? page->last_name.value_or("") : "";
      if (progress_.start_after.empty()) progress_.remaining_epochs.pop_back();
      journal_progress();
    }
    co_await sleep_for(scheduler, environment_.options.pass_interval);
  }
}

void Sweeper::journal_progress() {
  environment_.space.state.begin_change();
  environment_.space.state.write(make_key(CollectionRowKind::sweep), encode(progress_));
}

Task<CollectionResult> Sweeper::sweep_page(SweepRequest request) {
  const ShardId shard = environment_.space.shard;
  ShardState& state = environment_.space.state;
  const StoreResult<ObjectPage> listing = co_await environment_.store.get_objects().list_objects(
      {make_shard_prefix(request.epoch, shard), request.start_after});
  if (!listing) co_return CollectionResult{listing.error().message, true};
  const DeletionPermit permit = co_await environment_.request_permit();
  if (!permit.includes(request.epoch)) {
    co_return CollectionResult{
        fmt::format("the cluster may not delete objects of epoch {} now; see `fieldlock store status`",
                    format_id(request.epoch)),
        permit.epochs.empty()};
  }
  SweepPage page{.listed_object_count = listing->objects.size()};
  if (listing->has_more) page.last_name = listing->objects.back().name;
  std::vector<std::string> names;
  Workspace workspace{environment_.space};
  WorkSlicer slicer{environment_.context, state, slice_row_count};
  for (const ListedObject& listed : listing->objects) {
    const std::optional<ObjectKey> object = parse_object_name(shard, listed.name);
    if (!object) continue;
    co_await slicer.charge_rows(1);
    // No commit comes between the two checks.
    const bool is_garbage = co_await compute_with_rows(workspace, [&](Workspace& rows) {
      return !rows.read_bytes(make_object_key(*object)) && environment_.store.is_closed(rows, *object);
    });
    if (!is_garbage) continue;
    names.push_back(listed.name);
    ++page.deleted_object_count;
    page.deleted_byte_count += listed.size;
  }
  co_await state.wait_until_readable(state.get_latest_index());
  const StoreResult<> deleted = co_await delete_objects(environment_.store.get_objects(), std::move(names),
                                                        environment_.options.max_concurrent_deletion_count);
  if (!deleted) co_return CollectionResult{deleted.error().message, true};
  environment_.context.counters.get("collection.object_swept") += page.deleted_object_count;
  co_return CollectionResult{.reply = std::move(page)};
}

}  // namespace fieldlock
