#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/future.h"
#include "replication/shard_log.h"
#include "storage/store.h"

namespace fieldlock {

/// A Bloom filter of the keys under one prefix, the one in which most lookups of absent keys fall. It answers
/// with one cache miss what the store answers by probing each of its sorted runs.
///
/// The filter gets every key that is written after its creation, and the keys of a scan of the store that
/// starts once all earlier writes are checkpointed. So it misses no key that exists.
class AbsentKeyFilter {
 public:
  struct Options {
    std::size_t prefix_size = 0;
    /// A prefix gets the filter when it leads by this many lookups. 0: never.
    std::size_t min_lookup_count = 0;
    std::size_t word_count = std::size_t{1} << 19U;
  };

  AbsentKeyFilter(Scheduler& scheduler, Store& store, ShardId shard, ShardLog& log, Options options)
      : scheduler_(scheduler), store_(store), shard_(shard), log_(log), options_(options) {}

  /// Returns true only if `key` does not exist.
  [[nodiscard]] bool is_absent(std::string_view key);
  /// The store lacked `key`. `latest_index` is the entry with the latest write.
  void record_absent(std::string_view key, LogIndex latest_index);
  void record_write(std::string_view key);

 private:
  enum class State : std::uint8_t { counting, scanning, ready, full };

  [[nodiscard]] bool covers(std::string_view key) const {
    return !words_.empty() && key.starts_with(prefix_);
  }
  /// Returns the word of `key`, and its bits there.
  std::pair<std::uint64_t&, std::uint64_t> locate_key(std::string_view key);
  void add_key(std::string_view key);
  Task<> scan_store(LogIndex first_index);

  Scheduler& scheduler_;
  Store& store_;
  ShardId shard_;
  ShardLog& log_;
  Options options_;
  State state_ = State::counting;
  std::string prefix_;
  std::size_t lead_count_ = 0;  ///< Lookups under prefix_ less those elsewhere, up to min_lookup_count.
  std::vector<std::uint64_t> words_;
  std::size_t key_count_ = 0;
  std::size_t scan_credit_ = 0;  ///< Lookups that the scan has not spent.
  WaitQueue credit_waiters_;
  TaskScope tasks_;
};

}  // namespace fieldlock
