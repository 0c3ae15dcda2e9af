#include "server/shard/contents/shard_store.h"

#include <fmt/format.h>

#include "server/namespace/extent_rows.h"

namespace fieldlock {
namespace {

constexpr Duration probe_interval = 500ms;
/// From the start of a successful probe. A store that is slower counts as not working.
constexpr Duration probe_validity = 2s;
constexpr Duration warning_interval = 1min;

}  // namespace

ShardStore::ShardStore(ServerContext context, Router& router, ShardNamespace& space, ObjectStore* store,
                       const StoreLocation* location, void (*log_warning)(std::string_view))
    : context_(context),
      router_(router),
      space_(space),
      store_(store),
      location_(location),
      log_warning_(log_warning) {
  space_.has_store = store != nullptr;
}

void ShardStore::start() { tasks_.spawn(read_epoch()); }

Task<> ShardStore::read_epoch() {
  if (space_.shard == get_home_shard(root_inode)) {
    Workspace workspace{space_};
    const NamespaceIdentity identity = co_await compute_with_rows(workspace, [](Workspace& rows) {
      return rows.read_existing<NamespaceIdentity>(make_identity_key());
    });
    epoch_ = identity.epoch;
  }
  // The root's authority drops the query if this server seems silent.
  while (epoch_ == NamespaceEpoch{}) {
    const FileResult result = co_await router_.call(get_home_shard(root_inode), FileCall{{}, StoreQuery{}});
    if (const auto* description = std::get_if<StoreDescription>(&result.reply)) epoch_ = description->epoch;
  }
  epoch_waiters_.notify_all();
}

Task<NamespaceEpoch> ShardStore::wait_for_epoch() {
  while (epoch_ == NamespaceEpoch{}) co_await epoch_waiters_.wait(context_.scheduler);
  co_return epoch_;
}

ShardStore::OpenPack ShardStore::open_pack() {
  check(epoch_ != NamespaceEpoch{}, "a pack is opened after the epoch is known");
  const std::uint64_t index = next_pack_index_++;
  open_pack_indexes_->insert(index);
  return {new ObjectId{epoch_, std::to_underlying(space_.state.get_term()), 0, index},
          [indexes = open_pack_indexes_](const ObjectId* pack) {
            indexes->erase(pack->index);
            delete pack;
          }};
}

bool ShardStore::is_closed(Workspace& workspace, const ObjectKey& object) const {
  check(epoch_ != NamespaceEpoch{}, "closure is decided after the epoch is known");
  const ObjectId& id = object.id;
  if (id.epoch != epoch_) return true;
  if (id.is_pack()) {
    const std::uint64_t term = std::to_underlying(space_.state.get_term());
    return id.generation < term ||
           (id.generation == term && id.index < next_pack_index_ && !open_pack_indexes_->contains(id.index));
  }
  const std::optional<InodeRow> row = workspace.read_inode(object.inode);
  if (!row) return !space_.numbers.is_future(get_inode_counter(object.inode));
  const MapState map = get_map_state(*row);
  if (id.generation != map.generation) return id.generation < map.generation;
  return map.holder == ClientId{} || id.publication < map.get_next_publication_number();
}

void ShardStore::report_failure(std::string_view message) {
  store_->report_failure();
  const TimePoint now = context_.scheduler.get_time();
  if (log_warning_ == nullptr || now < next_warning_time_) return;
  next_warning_time_ = now + warning_interval;
  log_warning_(
      fmt::format("shard {} cannot publish contents: {}", std::to_underlying(space_.shard), message));
}

bool ShardStore::is_known_writable() {
  if (!std::exchange(is_probing_, true)) tasks_.spawn(probe_store());
  return context_.scheduler.get_time() < writable_end_time_;
}

// The probe has the name of a pack, so the sweep deletes one that is left behind.
Task<> ShardStore::probe_store() {
  co_await wait_for_epoch();
  const TimePoint start_time = context_.scheduler.get_time();
  const std::string name = make_object_name(space_.shard, {.id = *open_pack()});
  const StoreResult<> result = co_await store_->put_object({name, {share_bytes("probe")}});
  writable_end_time_ = result ? start_time + probe_validity : TimePoint::min();
  if (result) std::ignore = store_->delete_object(name);
  co_await sleep_until(context_.scheduler, start_time + probe_interval);
  is_probing_ = false;
}

}  // namespace fieldlock
