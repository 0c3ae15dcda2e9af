#pragma once

#include <memory>
#include <string>

#include "server/storage/job_dispatcher.h"
#include "server/storage/range_filters.h"
#include "server/storage/read_timer.h"
#include "server/storage/rocks_database.h"

namespace fieldlock {

/// The threads of all readers of a store. A scan can take long, so it takes no thread from the point reads.
/// Each shard has its own queues, so that the load on others does not delay it or its recovery.
struct ReadThreads {
  explicit ReadThreads(unsigned max_thread_count)
      : point_reads("store-read", 2, ThreadRole::worker, max_thread_count),
        scans("store-scan", 2, ThreadRole::worker, max_thread_count / 4) {}

  ReadTimer timer;
  WorkerPool point_reads;
  WorkerPool scans;
};

/// One event loop's reads of a RocksStore. Destroying it cancels its pending callbacks.
class RocksReader final : public StoreReader {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  RocksReader(const RocksDatabase& database, RangeFilters& filters, ReadThreads& read_threads,
              CompletionPoster poster)
      : database_(database), filters_(filters), read_threads_(read_threads), dispatcher_(std::move(poster)) {}
  ~RocksReader() override { dispatcher_.revoke_poster(); }

  [[nodiscard]] Lookup try_get(ShardId shard, std::string_view key, std::string& value) override;
  void get(ShardId shard, std::vector<std::string> keys,
           std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) override;
  void scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
            std::move_only_function<void(std::vector<KeyValue>)> on_read) override;

 private:
  struct Scan;

  /// Runs `scan` until it is complete or has skipped many deleted keys. It then queues the rest.
  void continue_scan(std::shared_ptr<Scan> scan,
                     std::move_only_function<void(std::vector<KeyValue>)> on_read);

  const RocksDatabase& database_;
  RangeFilters& filters_;
  ReadThreads& read_threads_;
  std::string key_buffer_;
  JobDispatcher dispatcher_;
};

}  // namespace fieldlock
