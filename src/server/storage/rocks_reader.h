#pragma once

#include <memory>
#include <string>

#include "server/storage/job_dispatcher.h"
#include "server/storage/range_filters.h"
#include "server/storage/read_timer.h"
#include "server/storage/rocks_database.h"

namespace fieldlock {

/// One event loop's reads of a RocksStore. Destroying it cancels its pending callbacks.
class RocksReader final : public StoreReader {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  RocksReader(const RocksDatabase& database, RangeFilters& filters, WorkerPool& read_threads,
              ReadTimer& read_timer, CompletionPoster poster)
      : database_(database),
        filters_(filters),
        read_threads_(read_threads),
        read_timer_(read_timer),
        dispatcher_(std::move(poster)) {}
  ~RocksReader() override { dispatcher_.revoke_poster(); }

  [[nodiscard]] Lookup try_get(ShardId shard, std::string_view key, std::string& value) override;
  void get(ShardId shard, std::vector<std::string> keys,
           std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) override;
  void scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
            std::move_only_function<void(std::vector<KeyValue>)> on_read) override;

 private:
  const RocksDatabase& database_;
  RangeFilters& filters_;
  WorkerPool& read_threads_;
  ReadTimer& read_timer_;
  std::string key_buffer_;
  JobDispatcher dispatcher_;
};

}  // namespace fieldlock
