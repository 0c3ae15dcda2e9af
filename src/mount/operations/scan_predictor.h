#pragma once

#include <array>
#include <atomic>
#include <boost/multi_index/member.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <cstddef>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/clock.h"
#include "fieldlock/types.h"

namespace fieldlock::mount {

struct ScanPredictorOptions {
  /// A scan's window starts at the minimum, and grows by `window_growth` entries with each lookup.
  std::size_t min_window = 16;
  std::size_t max_window = 256;
  std::size_t window_growth = 4;
  /// A scan may pass over this many entries between two lookups.
  std::size_t max_skipped_count = 7;
  /// Of all listings. find and du read 100,000 entries before their first lookup.
  std::size_t max_entry_count = 262'144;
  std::size_t max_listing_count = 1024;
  Duration listing_lifetime = 60s;  ///< After its last use.
};

/// Predicts the lookups of a program that visits the entries of a listed directory: in the order of the
/// listing (ls, rsync), of inode numbers (find and du in large directories) or of names (a shell's glob). A
/// listing outlives its descriptor, which many programs close first. Thread-safe.
class ScanPredictor {
 public:
  explicit ScanPredictor(const ScanPredictorOptions& options = {}) : options_(options) {}

  void add_entries(InodeId directory, std::span<const DirectoryEntry> entries, TimePoint now);
  /// Returns the names whose lookups should follow that of `name`, and that no recent call has returned.
  [[nodiscard]] std::vector<std::string> record_lookup(InodeId directory, std::string_view name,
                                                       TimePoint now);

 private:
  struct Entry {
    std::string name;
    InodeId inode{};
    /// A prediction counts until Listing::lookup_count reaches this, because prefetched values are soon
    /// evicted.
    mutable std::size_t prediction_end = 0;
  };
  static constexpr std::size_t listing_order = 0;
  static constexpr std::size_t inode_order = 1;
  static constexpr std::size_t name_order = 2;
  using Entries = boost::multi_index_container<
      Entry,
      boost::multi_index::indexed_by<
          boost::multi_index::sequenced<>,
          boost::multi_index::ordered_non_unique<boost::multi_index::member<Entry, InodeId, &Entry::inode>>,
          boost::multi_index::ordered_unique<boost::multi_index::member<Entry, std::string, &Entry::name>,
                                             std::less<>>>>;

  struct Listing {
    InodeId directory{};
    mutable TimePoint last_use_time;
    mutable Entries entries;  ///< That of `previous_name`, and those without a lookup.
    mutable std::string previous_name;
    mutable std::size_t lookup_count = 0;
    mutable std::array<std::size_t, 3> run_lengths{};  ///< The latest lookups that followed each order.
  };
  /// The least recently used first.
  using Listings = boost::multi_index_container<
      Listing, boost::multi_index::indexed_by<boost::multi_index::sequenced<>,
                                              boost::multi_index::ordered_unique<boost::multi_index::member<
                                                  Listing, InodeId, &Listing::directory>>>>;

  /// `previous` is null at the first lookup.
  template <std::size_t Order>
  void update_run_length(const Listing& listing, const Entry* previous, const Entry& current) const;
  /// Appends nothing if another order has a longer run.
  template <std::size_t Order>
  void predict_names(const Listing& listing, const Entry& current, std::vector<std::string>& names) const;
  void mark_used(const Listing& listing, TimePoint now);
  void evict_listings(TimePoint now);

  const ScanPredictorOptions options_;
  std::mutex mutex_;
  Listings listings_;
  std::atomic<std::size_t> entry_count_ = 0;  ///< It changes only under `mutex_`.
};

}  // namespace fieldlock::mount
