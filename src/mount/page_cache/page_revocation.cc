// The removal of the kernel's pages.

#include <algorithm>
#include <atomic>
#include <iterator>
#include <limits>
#include <utility>

#include "mount/page_cache/leased_file.h"

namespace fieldlock::page_cache {
namespace {

/// No eviction removes a page that is mapped or in a pipe. After one has timed out, the file probably has
/// such a reader, and later ones give up sooner.
constexpr Duration first_eviction_timeout = 1s;
constexpr Duration later_eviction_timeout = 50ms;
constexpr Duration written_page_timeout = 200ms;

}  // namespace

Range LeasedFile::get_pages(std::uint64_t begin, std::uint64_t end) const {
  const std::uint64_t page_size = kernel_.get_page_size();
  return {begin / page_size, (end + page_size - 1) / page_size};
}

Range LeasedFile::get_whole_pages(std::uint64_t begin, std::uint64_t end) const {
  const std::uint64_t page_size = kernel_.get_page_size();
  return {(begin + page_size - 1) / page_size, end / page_size};
}

Range LeasedFile::get_pages_from(std::uint64_t begin) const {
  const std::uint64_t page_size = kernel_.get_page_size();
  return {begin / page_size, std::numeric_limits<std::int64_t>::max() / page_size};
}

void LeasedFile::remove_pages(Call& call, Range pages) {
  if (!resident_pages_.intersects_range(pages)) return;
  const CountScope revocation{*this, revocation_count_};
  const bool may_be_dirty = may_have_dirty_pages();
  try {
    // An invalidation alone writes back one page for each round trip.
    if (may_be_dirty) {
      const auto descriptor = get_descriptor(call);
      call.run_blocking([&] { descriptor->start_writeback(pages); });
    }
    evict_padded_page(call, pages);
  } catch (const FileError& error) {
    // The invalidation needs no descriptor.
    if (error.error_number != EIO) throw;
  }

  // A page that is filled again is locked, and can block an invalidation until the fill is served. That
  // invalidation is abandoned, and the next one omits the page. An abandoned one resumes later, and could
  // detach a new last page from its readers. So no range spans the end of the file.
  const std::uint64_t end_page = std::clamp(get_size() / kernel_.get_page_size(), pages.begin, pages.end);
  while (resident_pages_.intersects_range(pages)) {
    std::vector<Range> ranges = resident_pages_.get_intersection({pages.begin, end_page});
    std::ranges::copy(resident_pages_.get_intersection({end_page, pages.end}), std::back_inserter(ranges));
    if (invalidate_ranges(call, std::move(ranges), std::nullopt)) break;
  }
  // Before Linux 6.16, a writeback uses a temporary page, and the invalidation does not wait for it.
  if (may_be_dirty) call.run_blocking([&] { kernel_.wait_for_writebacks(inode_); });
  resident_pages_.erase_range(pages);
}

void LeasedFile::remove_written_page(Call& call, std::uint64_t page) {
  const Range pages{page, page + 1};
  if (!resident_pages_.intersects_range(pages)) return;
  const CountScope revocation{*this, revocation_count_};
  invalidate_ranges(call, {pages}, written_page_timeout);
  if (may_have_dirty_pages()) call.run_blocking([&] { kernel_.wait_for_writebacks(inode_); });
  resident_pages_.erase_range(pages);
}

bool LeasedFile::invalidate_ranges(Call& call, std::vector<Range> ranges, std::optional<Duration> timeout) {
  struct Invalidation {
    std::atomic<bool> is_abandoned = false;
    bool is_complete = false;
  };
  const auto invalidation = std::make_shared<Invalidation>();
  ++invalidation_count_;
  start_task([this, invalidation, ranges = std::move(ranges)](Call& task) {
    task.run_blocking([&] {
      for (const Range range : ranges) {
        if (!invalidation->is_abandoned) kernel_.invalidate_pages(inode_, range);
      }
    });
    invalidation->is_complete = true;
    --invalidation_count_;
    condition_.notify_all();
  });
  const auto has_ended = [&, refill_count = refill_count_] {
    return invalidation->is_complete || refill_count_ != refill_count;
  };
  if (timeout) {
    call.wait_for(*timeout, has_ended);
  } else {
    call.wait_until(has_ended);
  }
  invalidation->is_abandoned = true;
  return invalidation->is_complete;
}

// A cached read takes its page first and `i_size` afterwards. So once `i_size` grows, it returns the padding
// of an invalidated last page. An eviction removes a page only if no call refers to it, and a fill proves
// that.
void LeasedFile::evict_padded_page(Call& call, Range pages) {
  const std::uint64_t size = has_sentinel_ ? get_size() : kernel_size_;
  const Range padded_pages = get_pages(size, size);
  const auto is_evictable = [&] {
    return resident_pages_.intersects_range(padded_pages) && !has_mapped_stores_ && has_reader();
  };
  if (padded_pages.is_empty() || !pages.overlaps(padded_pages) || !is_evictable()) return;
  const auto descriptor = get_descriptor(call);
  const TimePoint deadline =
      kernel_.get_time() + (has_eviction_timed_out_ ? later_eviction_timeout : first_eviction_timeout);
  while (is_evictable()) {
    if (kernel_.get_time() >= deadline) {
      has_eviction_timed_out_ = true;
      return;
    }
    // It waits if another reader's fill has the page.
    const auto is_complete = std::make_shared<bool>(false);
    start_task([this, descriptor, page = padded_pages.begin, is_complete](Call& task) {
      task.run_blocking([&] {
        descriptor->evict_pages(page);
        descriptor->touch_page(page);
      });
      *is_complete = true;
      condition_.notify_all();
    });
    call.wait_for(deadline - kernel_.get_time(), [&] { return *is_complete || !is_evictable(); });
    if (is_evictable()) call.wait_for_next_poll();
  }
}

}  // namespace fieldlock::page_cache
