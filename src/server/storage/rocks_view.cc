#include "server/storage/rocks_view.h"

#include <utility>

#include "server/storage/failure_handler.h"
#include "server/storage/storage_exception.h"
#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"

namespace fieldlock {
namespace {

class SnapshotPairs final : public PairSource {
 public:
  SnapshotPairs(const RocksDatabase& database, ShardId shard)
      : database_(database), shard_(shard), snapshot_(database.take_snapshot()) {
    options_.snapshot = snapshot_.get();
    options_.fill_cache = false;
  }

  [[nodiscard]] LogIndex read_applied_index() const {
    return read_position(database_, shard_, options_).index;
  }

  void scan(std::string_view begin, std::string_view end, Visitor visit) const override {
    const auto visit_pair = [&](std::string_view key, std::string_view value) {
      return visit(key.substr(shard_prefix_size), value);
    };
    database_.scan(make_data_key(shard_, begin), make_data_key(shard_, end), visit_pair, options_);
  }

 private:
  const RocksDatabase& database_;
  ShardId shard_;
  std::shared_ptr<const rocksdb::Snapshot> snapshot_;
  rocksdb::ReadOptions options_;
};

class RocksView final : public StoreView {
 public:
  RocksView(const RocksDatabase& database, ShardId shard, WorkerPool& threads, const CompletionPoster& poster,
            std::atomic<bool>& has_deferred_damage)
      : pairs_(std::make_shared<SnapshotPairs>(database, shard)),
        applied_index_(pairs_->read_applied_index()),
        threads_(threads),
        has_deferred_damage_(has_deferred_damage),
        dispatcher_(poster) {}

  [[nodiscard]] LogIndex get_applied_index() const override { return applied_index_; }

  void run_job(Job job, std::move_only_function<void(std::optional<std::string>)> on_done) override {
    auto run = [pairs = pairs_, job = std::move(job),
                &has_deferred_damage = has_deferred_damage_]() mutable -> std::optional<std::string> {
      try {
        const DeferredDamageScope scope;
        return job(*pairs);
      } catch (const StorageException& error) {
        if (error.get_kind() != OpenError::Kind::damaged) throw;
        has_deferred_damage = true;
        return std::nullopt;
      }
    };
    dispatcher_.dispatch(threads_, std::move(run), std::move(on_done));
  }

 private:
  std::shared_ptr<const SnapshotPairs> pairs_;
  LogIndex applied_index_;
  WorkerPool& threads_;
  std::atomic<bool>& has_deferred_damage_;
  JobDispatcher dispatcher_;
};

}  // namespace

std::unique_ptr<StoreView> open_rocks_view(const RocksDatabase& database, ShardId shard, WorkerPool& threads,
                                           const CompletionPoster& poster,
                                           std::atomic<bool>& has_deferred_damage) {
  return std::make_unique<RocksView>(database, shard, threads, poster, has_deferred_damage);
}

}  // namespace fieldlock
