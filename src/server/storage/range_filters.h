#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "server/storage/job_dispatcher.h"
#include "server/storage/key_filter.h"
#include "server/storage/rocks_database.h"

namespace fieldlock {

/// Filters in memory for the key ranges that get many lookups of absent keys, as a directory does while files
/// are created in it. One test replaces RocksDB's probe of every sorted run. A range is the keys of a shard
/// that extend one prefix of range_prefix_size bytes. Any thread may call excludes_key and
/// record_absent_key. The other methods run on the event loop of `poster`.
///
/// A filter never lacks a stored key. It is created on the checkpoint thread, so an earlier checkpoint
/// precedes the scan that fills it, and a later one adds its own keys.
class RangeFilters {
 public:
  /// A row's kind and its directory.
  static constexpr std::size_t range_prefix_size = 9;
  /// A range gets no filter before this many lookups of absent keys.
  static constexpr std::uint64_t min_absent_count = 4096;

  struct Context {
    const RocksDatabase* database = nullptr;
    WorkerPool* checkpoint_thread = nullptr;
    WorkerPool* scan_threads = nullptr;
    std::size_t max_byte_count = 0;  ///< Of all filters.
  };

  /// Adds a checkpoint's keys to the filters, on the checkpoint thread.
  using KeyAdder = std::move_only_function<void(ShardId shard, std::string_view key) const>;

  RangeFilters(const Context& context, const CompletionPoster& poster)
      : context_(context), dispatcher_(poster) {}
  RangeFilters(const RangeFilters&) = delete;
  RangeFilters& operator=(const RangeFilters&) = delete;
  RangeFilters(RangeFilters&&) = delete;
  RangeFilters& operator=(RangeFilters&&) = delete;
  ~RangeFilters();

  /// Returns true only if `key` is not stored.
  [[nodiscard]] bool excludes_key(ShardId shard, std::string_view key);
  /// Counts a lookup that the database answered as absent, and builds a filter when those are frequent.
  void record_absent_key(ShardId shard, std::string_view key);

  /// Call it for each checkpoint, as its job is submitted.
  [[nodiscard]] KeyAdder make_key_adder() const;
  /// Drops the filters that are saturated, or had no lookup since the previous call. A full filter stays in
  /// use while its replacement is built.
  void drop_ineffective_filters();
  /// Call it after the shard's state was replaced.
  void drop_filters(ShardId shard);

  /// Returns the memory of the filters that are complete.
  [[nodiscard]] std::size_t get_byte_count() const;

 private:
  struct Range {
    std::array<char, range_prefix_size> prefix{};
    ShardId shard{};
    bool operator==(const Range&) const = default;
  };
  struct RangeHash {
    std::size_t operator()(const Range& range) const;
  };
  struct Filter {
    std::optional<KeyFilter> keys;  ///< Set on the checkpoint thread, unless the range is too large.
    std::atomic<bool> is_dropped = false;
    std::atomic<bool> is_used = true;
    bool is_replaceable = true;  ///< False after one attempt.
  };
  struct Build {
    Range range;
    std::shared_ptr<Filter> filter;  ///< Null if no filter is being built.
  };
  struct Candidate {
    Range range;
    std::uint64_t absent_count = 0;
    std::uint64_t next_attempt_count = min_absent_count;
  };
  using Filters = absl::flat_hash_map<Range, std::shared_ptr<Filter>, RangeHash>;
  /// The filters of some shards. Threads that read different shards rarely share its mutex or its cache line.
  struct alignas(64) Stripe {
    std::mutex mutex;  ///< Only the event loop changes `filters`, so it reads them without the mutex.
    Filters filters;   ///< Only complete ones.
    std::array<Candidate, 32> candidates;
  };
  /// A prime, because the shards that a server leads are a multiple of the server count apart.
  static constexpr std::size_t stripe_count = 67;

  static std::optional<Range> find_range(ShardId shard, std::string_view key);
  [[nodiscard]] Stripe& get_stripe(const Range& range);
  /// The caller holds the mutex of the stripe of `range`.
  [[nodiscard]] Candidate& get_candidate(const Range& range);
  [[nodiscard]] std::size_t get_free_byte_count() const;
  /// A range that needs over `max_byte_count` gets that many if `accepts_smaller_filter`, and otherwise no
  /// filter.
  void allocate_filter(const Range& range, std::size_t max_byte_count, bool accepts_smaller_filter);
  void fill_filter();
  void finish_build();
  void replace_full_filter();
  void drop_filters_if(absl::FunctionRef<bool(const Range&, Filter&)> predicate);

  Context context_;
  std::vector<Stripe> stripes_{stripe_count};
  std::atomic<bool> is_building_ = false;
  Build build_;
  JobDispatcher dispatcher_;
};

}  // namespace fieldlock
