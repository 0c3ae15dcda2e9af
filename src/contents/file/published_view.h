#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "contents/file/file_context.h"
#include "contents/file/readahead.h"

namespace fieldlock::contents {

class MapSource {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// Yields a page of the view's version, or of a later one that only this client's publications lead to.
  virtual Task<FileResult<MapPage>> read_map(FileRange range, bool should_sign) = 0;

 protected:
  ~MapSource() = default;
};

/// One published version of a file: the cached parts of its extent map and of its bytes, and their fetching.
/// The client's own commits advance it. Bytes beyond the size read as a hole.
class PublishedView {
 public:
  /// The state of one read.
  struct ReadProgress {
    std::uint64_t reset_count = 0;
    std::uint64_t offset = 0;  ///< The counts are of the failures at this offset.
    unsigned outage_count = 0;
    unsigned fault_count = 0;
  };

  PublishedView(FileContext& context, InodeId inode, MapSource& source)
      : context_(context), inode_(inode), source_(source), cache_(context.cache_budget) {}

  /// Starts another version. Calls in progress fail with lease_needed_error.
  void reset(std::uint64_t size);
  void install_page(const MapPage& page, bool is_signed);
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] std::uint64_t get_reset_count() const { return reset_count_; }

  [[nodiscard]] bool is_loading_map() const { return map_load_ != nullptr; }

  // These apply a commit of this client.
  void apply_size(std::uint64_t size);
  void apply_hole(FileRange range);
  void apply_piece(FileRange range);
  /// `unit` follows its apply_piece, and has its checksum.
  void cache_unit(FileRange range, SharedBytes unit);

  /// Appends the longest start of `range` that needs no request, and returns its length.
  std::uint64_t append_available(FileRange range, ByteSlices& slices);
  /// Takes one step towards the first byte of `range`, which is not available: a map read, a GET or a pause.
  Task<FileResult<>> fetch_start(FileRange range, ReadProgress& progress);
  /// Appends all of `range`. It waits out outages.
  Task<FileResult<>> read(FileRange range, ByteSlices& slices);
  /// Starts the GETs that a sequential reader needs for `range` and after it.
  void read_ahead(FileRange range);

  /// Returns the start of `range` that is all data or all hole, and which of them.
  Task<FileResult<std::pair<FileRange, SeekTarget>>> find_region(FileRange range);
  /// Returns the parts of the extents within `range`, as of the end of the call.
  Task<FileResult<std::vector<FileRange>>> list_extents(FileRange range);

 private:
  /// What is known of a range. Data without an `extent` needs a signed map read before a GET.
  struct Mapping {
    bool is_hole = false;
    std::shared_ptr<const MappedExtent> extent;  ///< It may exceed the range.
  };
  enum class FetchFailure : std::uint8_t { none, unavailable, not_found, denied, damaged };
  /// A GET in flight, and then its outcome.
  struct Fetch {
    FileRange range;
    std::shared_ptr<const MappedExtent> extent;
    bool is_outdated = false;  ///< A commit has changed bytes of the range.
    FetchFailure failure = FetchFailure::none;
    std::string message;
  };
  struct MapLoad {
    std::optional<FileResult<>> result;
  };

  [[nodiscard]] RangeMap<Mapping>::Segment find_mapping(FileRange range) const;
  void change_range(FileRange range, std::optional<Mapping> mapping);
  /// Returns the load in flight, which it starts if there is none.
  std::shared_ptr<MapLoad> start_map_load(FileRange range, bool should_sign);
  Task<> run_map_load(FileRange range, bool should_sign);
  /// May return before `range` is known.
  Task<FileResult<>> load_map(FileRange range, bool should_sign);

  /// Starts GETs for the bytes of `range` that are neither cached nor being fetched. Returns the offset at
  /// which it lacks a location, if it does.
  std::optional<std::uint64_t> start_fetches(FileRange range, std::uint64_t fetch_bytes);
  Task<> run_fetch(std::shared_ptr<Fetch> fetch);
  Task<> fetch_bytes(Fetch& fetch);
  /// Fails unless the reader should repeat `fetch`.
  Task<FileResult<>> handle_fetch_failure(const Fetch& fetch, ReadProgress& progress);

  FileContext& context_;
  InodeId inode_;
  MapSource& source_;
  std::uint64_t size_ = 0;
  std::uint64_t reset_count_ = 0;
  RangeMap<Mapping> map_;
  ByteCache cache_;
  ReadaheadPlanner readahead_;
  RangeMap<std::shared_ptr<Fetch>> fetches_;
  std::optional<CountGuard> fetching_guard_;
  std::shared_ptr<MapLoad> map_load_;
  WaitQueue progress_;
  TaskScope tasks_;
};

}  // namespace fieldlock::contents
