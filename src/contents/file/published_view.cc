#include "contents/file/published_view.h"

#include <fmt/format.h>

#include "contents/format/extent_arithmetic.h"
#include "contents/format/object_names.h"
#include "contents/format/pieces.h"

namespace fieldlock::contents {
namespace {

constexpr std::size_t max_mapping_count = 65'536;
constexpr std::size_t max_fetch_count = 128;
/// A map read without signatures costs little for each further chunk.
constexpr std::uint64_t min_layout_read_bytes = 64 * chunk_bytes;
/// Of missing objects, wrong checksums and denials at one offset, each followed by a map read.
constexpr unsigned max_fault_count = 5;

std::unexpected<FileError> make_reset_error() {
  return make_file_error(lease_needed_error, "the lease has ended");
}

}  // namespace

void PublishedView::reset(std::uint64_t size) {
  tasks_.cancel_all();
  size_ = size;
  ++reset_count_;
  map_.clear();
  cache_.clear();
  fetches_.clear();
  fetching_guard_.reset();
  map_load_.reset();
  progress_.notify_all();
}

void PublishedView::install_page(const MapPage& page, bool is_signed) {
  if (map_.get_count() > max_mapping_count) map_.clear();
  // Beyond the end of the page's version, only a buffered change can have bytes.
  const FileRange range = page.range.get_end() >= page.size.size
                              ? make_range(page.range.offset, whole_file_range.get_end())
                              : page.range;
  const FileRange known_range = intersect_ranges(range, {0, size_});
  map_.assign(known_range, {.is_hole = true});
  for (const MappedExtent& mapped : page.extents) {
    const bool is_located = is_signed || !context_.needs_signatures;
    map_.assign(intersect_ranges(mapped.extent.range, {0, size_}),
                {.extent = is_located ? std::make_shared<const MappedExtent>(mapped) : nullptr});
  }
}

void PublishedView::apply_size(std::uint64_t size) {
  if (size > size_) {
    change_range(make_range(size_, size), Mapping{.is_hole = true});
  } else {
    change_range(make_range(size, whole_file_range.get_end()), std::nullopt);
  }
  size_ = size;
}

void PublishedView::apply_hole(FileRange range) {
  change_range(intersect_ranges(range, {0, size_}), Mapping{.is_hole = true});
}

void PublishedView::apply_piece(FileRange range) {
  if (map_.get_count() > max_mapping_count) map_.clear();
  if (range.get_end() > size_) apply_size(range.get_end());
  change_range(range, Mapping{});
}

void PublishedView::cache_unit(FileRange range, SharedBytes unit) {
  cache_.insert_bytes(range, std::move(unit), range, true);
}

void PublishedView::change_range(FileRange range, std::optional<Mapping> mapping) {
  if (range.length == 0) return;
  mapping ? map_.assign(range, std::move(*mapping)) : map_.erase(range);
  cache_.erase_range(range);
  fetches_.visit_entries(range, [](const auto& entry) { entry.value->is_outdated = true; });
}

RangeMap<PublishedView::Mapping>::Segment PublishedView::find_mapping(FileRange range) const {
  static const Mapping end_of_file{.is_hole = true};
  if (range.offset >= size_) return {range, &end_of_file};
  return map_.find_segment(intersect_ranges(range, {0, size_}));
}

std::uint64_t PublishedView::append_available(FileRange range, ByteSlices& slices) {
  std::uint64_t offset = range.offset;
  while (true) {
    offset += cache_.append_slices(make_range(offset, range.get_end()), slices);
    if (offset == range.get_end()) break;
    const auto segment = find_mapping(make_range(offset, range.get_end()));
    if (segment.value == nullptr || !segment.value->is_hole) break;
    append_zeros(segment.range.length, slices);
    offset += segment.range.length;
  }
  return offset - range.offset;
}

Task<FileResult<>> PublishedView::read(FileRange range, ByteSlices& slices) {
  ReadProgress progress{reset_count_};
  while (progress.reset_count == reset_count_) {
    range = make_range(range.offset + append_available(range, slices), range.get_end());
    if (range.length == 0) co_return {};
    if (FileResult<> step = co_await fetch_start(range, progress); !step) co_return step;
  }
  co_return make_reset_error();
}

Task<FileResult<>> PublishedView::fetch_start(FileRange range, ReadProgress& progress) {
  if (progress.offset != range.offset) progress = {progress.reset_count, range.offset};
  const FileRange window{range.offset, std::min(range.length, context_.options.max_cached_bytes / 4)};
  if (start_fetches(window, max_block_bytes) == range.offset) co_return co_await load_map(window, true);
  const auto* entry = fetches_.find_entry(range.offset);
  const std::shared_ptr<Fetch> fetch = entry != nullptr ? entry->value : nullptr;
  co_await progress_.wait(context_.scheduler);
  if (!fetch || fetch->failure == FetchFailure::none || fetch->is_outdated) co_return {};
  co_return co_await handle_fetch_failure(*fetch, progress);
}

Task<FileResult<>> PublishedView::handle_fetch_failure(const Fetch& fetch, ReadProgress& progress) {
  if (fetch.failure == FetchFailure::unavailable) {
    context_.record("file.read_waited_for_store");
    context_.report_failure(fetch.message + "; the read waits, and is repeated");
    co_await context_.back_off(++progress.outage_count);
    co_return {};
  }
  context_.record(fetch.failure == FetchFailure::not_found ? "file.object_not_found"
                  : fetch.failure == FetchFailure::denied  ? "file.read_denied"
                                                           : "file.read_damaged");
  if (++progress.fault_count == max_fault_count) {
    context_.report_failure(fetch.message);
    co_return make_file_error(EIO, fetch.message);
  }
  if (progress.fault_count > 1) co_await context_.back_off(progress.fault_count);
  co_return {};
}

void PublishedView::read_ahead(FileRange range) {
  const std::size_t other_file_count = context_.fetching_file_count - (fetching_guard_ ? 1 : 0);
  const ReadaheadPlanner::Plan plan = readahead_.record_read(
      range, std::min(context_.options.max_readahead_bytes,
                      context_.options.max_cached_bytes / (2 * (other_file_count + 1))));
  if (plan.range.length == 0) return;
  const FileRange window = make_range(range.offset, plan.range.get_end());
  const std::optional<std::uint64_t> unlocated_offset = start_fetches(window, plan.fetch_bytes);
  if (!unlocated_offset || map_load_) return;
  // The next chunks' extents come in the same page.
  start_map_load({*unlocated_offset, 2 * window.length}, true);
}

std::optional<std::uint64_t> PublishedView::start_fetches(FileRange range, std::uint64_t fetch_bytes) {
  const std::uint64_t end = std::min(range.get_end(), size_);
  for (std::uint64_t offset = range.offset; offset < end && fetches_.get_count() < max_fetch_count;) {
    const FileRange gap = cache_.find_gap(make_range(offset, std::min(round_up(end, unit_bytes), size_)));
    if (gap.length == 0 || gap.offset >= end) break;
    const auto in_flight = fetches_.find_segment(gap);
    offset = in_flight.range.get_end();
    if (in_flight.value != nullptr) continue;
    const auto* mapping = map_.find_entry(gap.offset);
    if (mapping == nullptr || (!mapping->value.is_hole && !mapping->value.extent)) return gap.offset;
    offset = std::min(offset, mapping->range.get_end());
    if (mapping->value.is_hole) continue;

    // A GET returns whole units, or with a signed range the whole extent, so all of those bytes are kept.
    const MappedExtent& mapped = *mapping->value.extent;
    FileRange fetched = mapping->range;
    if (mapped.signature.empty() || mapped.is_object_signed) {
      offset = std::min(offset, round_down(gap.offset, fetch_bytes) + fetch_bytes);
      fetched = intersect_ranges(fetched, make_range(round_down(gap.offset, unit_bytes), offset));
    }
    fetched = fetches_
                  .find_segment(make_range(std::max(fetched.offset, fetches_.find_gap_start(gap.offset)),
                                           fetched.get_end()))
                  .range;
    offset = fetched.get_end();
    auto fetch = std::make_shared<Fetch>(Fetch{fetched, mapping->value.extent});
    fetches_.assign(fetched, fetch);
    if (!fetching_guard_) fetching_guard_.emplace(context_.fetching_file_count);
    tasks_.spawn(run_fetch(std::move(fetch)));
  }
  return std::nullopt;
}

Task<> PublishedView::run_fetch(std::shared_ptr<Fetch> fetch) {
  co_await fetch_bytes(*fetch);
  fetches_.erase(fetch->range);
  if (fetches_.get_count() == 0) fetching_guard_.reset();
  // The object may have moved, or its signature expired. Only the authority knows.
  const bool needs_map_read = fetch->failure != FetchFailure::none &&
                              (fetch->failure != FetchFailure::unavailable ||
                               std::holds_alternative<UnreadableSource>(fetch->extent->extent.source));
  if (needs_map_read) {
    std::vector<FileRange> ranges;
    map_.visit_entries(fetch->range, [&](const auto& entry) {
      if (entry.value.extent == fetch->extent) ranges.push_back(entry.range);
    });
    for (const FileRange range : ranges) map_.assign(range, {});
  }
  progress_.notify_all();
}

Task<> PublishedView::fetch_bytes(Fetch& fetch) {
  const MappedExtent& mapped = *fetch.extent;
  const auto fail = [&](FetchFailure failure, std::string_view reason) {
    fetch.failure = failure;
    fetch.message = fmt::format("cannot read inode {} at offset {}: {}", std::to_underlying(inode_),
                                fetch.range.offset, reason);
  };
  const auto* piece = std::get_if<PieceSource>(&mapped.extent.source);
  const auto* base = std::get_if<BaseSource>(&mapped.extent.source);
  if (piece == nullptr && base == nullptr) {
    // The reader must find this fetch in flight.
    co_await sleep_for(context_.scheduler, 0s);
    const auto* unreadable = std::get_if<UnreadableSource>(&mapped.extent.source);
    const auto* source = std::get_if<InlineSource>(&mapped.extent.source);
    if (source == nullptr || source->bytes.size() != mapped.extent.range.length) {
      const bool is_damaged = unreadable == nullptr || unreadable->is_damaged;
      co_return fail(is_damaged ? FetchFailure::damaged : FetchFailure::unavailable,
                     is_damaged ? "its object is missing or damaged" : "its server cannot reach the store");
    }
    if (!fetch.is_outdated)
      cache_.insert_bytes(fetch.range, share_bytes(source->bytes), mapped.extent.range, false);
    co_return;
  }

  const bool is_range_signed = !mapped.signature.empty() && !mapped.is_object_signed;
  const Extent extent = is_range_signed ? mapped.extent : slice_extent(mapped.extent, fetch.range);
  const FileRange file_range = piece != nullptr ? get_unit_range(extent) : extent.range;
  const FileRange stored_range = piece != nullptr ? get_stored_range(extent) : extent.range;
  const std::string name =
      piece != nullptr ? make_object_name(inode_, piece->object) : make_base_name(inode_, base->generation);
  StoreResult<std::string> bytes = co_await context_.store.get_object(
      {name, stored_range.offset, stored_range.length, mapped.signature, mapped.is_object_signed});
  if (!bytes) {
    const StoreErrorKind kind = bytes.error().kind;
    co_return fail(kind == StoreErrorKind::not_found ? FetchFailure::not_found
                   : kind == StoreErrorKind::denied  ? FetchFailure::denied
                                                     : FetchFailure::unavailable,
                   bytes.error().message);
  }
  if (piece != nullptr ? !verify_piece(inode_, file_range, *bytes) : bytes->size() != stored_range.length)
    co_return fail(FetchFailure::damaged, fmt::format("the object {} has a wrong length or checksum", name));
  if (!fetch.is_outdated)
    cache_.insert_bytes(fetch.range, share_bytes(std::move(*bytes)), file_range, piece != nullptr);
}

std::shared_ptr<PublishedView::MapLoad> PublishedView::start_map_load(FileRange range, bool should_sign) {
  if (map_load_) return map_load_;
  const auto* entry = map_.find_entry(range.offset);
  const std::uint64_t begin =
      std::max(round_down(range.offset, chunk_bytes),
               entry != nullptr ? entry->range.offset : map_.find_gap_start(range.offset));
  FileRange page_range = make_range(begin, round_up(range.get_end(), chunk_bytes));
  // Without signatures, a page must not replace locations.
  if (!should_sign)
    page_range = map_.find_segment({begin, std::max(page_range.length, min_layout_read_bytes)}).range;
  std::shared_ptr<MapLoad> load = map_load_ = std::make_shared<MapLoad>();
  tasks_.spawn(run_map_load(page_range, should_sign));
  return load;
}

Task<> PublishedView::run_map_load(FileRange range, bool should_sign) {
  FileResult<MapPage> page = co_await source_.read_map(range, should_sign);
  if (page) install_page(*page, should_sign);
  std::exchange(map_load_, nullptr)->result =
      page ? FileResult<>{} : std::unexpected(std::move(page.error()));
  progress_.notify_all();
}

Task<FileResult<>> PublishedView::load_map(FileRange range, bool should_sign) {
  const std::uint64_t reset_count = reset_count_;
  const std::shared_ptr<MapLoad> load = start_map_load(range, should_sign);
  while (!load->result && reset_count == reset_count_) co_await progress_.wait(context_.scheduler);
  if (reset_count != reset_count_) co_return make_reset_error();
  co_return *load->result;
}

Task<FileResult<std::pair<FileRange, SeekTarget>>> PublishedView::find_region(FileRange range) {
  while (true) {
    if (const auto segment = find_mapping(range); segment.value != nullptr)
      co_return std::pair{segment.range, segment.value->is_hole ? SeekTarget::hole : SeekTarget::data};
    if (FileResult<> result = co_await load_map(range, false); !result)
      co_return std::unexpected(std::move(result.error()));
  }
}

Task<FileResult<std::vector<FileRange>>> PublishedView::list_extents(FileRange range) {
  while (true) {
    std::vector<FileRange> extents;
    FileRange remainder = range;
    while (remainder.length != 0) {
      const auto segment = find_mapping(remainder);
      if (segment.value == nullptr) break;
      if (!segment.value->is_hole) extents.push_back(segment.range);
      remainder = make_range(segment.range.get_end(), range.get_end());
    }
    if (remainder.length == 0) co_return extents;
    if (FileResult<> result = co_await load_map(remainder, false); !result)
      co_return std::unexpected(std::move(result.error()));
  }
}

}  // namespace fieldlock::contents
