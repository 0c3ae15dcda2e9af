// Fills of the page cache, direct reads and seeks.

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <tuple>

#include "mount/page_cache/leased_file.h"

namespace fieldlock::page_cache {
namespace {

/// A write call whose buffer maps its own file can wait for the page of a fill that waits for that call.
constexpr Duration stalled_call_timeout = 10s;

/// A stat must not wait out an outage of the store.
constexpr Duration last_page_timeout = 1s;

/// A short reply to a fill would lower `i_size`.
void pad_slices(ByteSlices& slices, std::size_t length) {
  constexpr std::size_t block_size = std::size_t{1} << 20U;
  static const SharedBytes zeros = share_bytes(std::string(block_size, '\0'));
  for (const contents::ByteSlice& slice : slices) length -= slice.bytes.size();
  for (; length != 0; length -= slices.back().bytes.size())
    slices.push_back({zeros, std::string_view{*zeros}.substr(0, length)});
}

}  // namespace

template <class Value>
Value LeasedFile::read_under_lease(Call& call, absl::FunctionRef<FileResult<Value>()> read) {
  while (true) {
    std::optional<LeaseUse> use{std::in_place, *this, get_page_mode()};
    wait_for_lease(call);
    const std::uint64_t grant_number = grant_count_;
    FileResult<Value> result = call.run_unlocked(read);
    if (result || result.error().error_number != contents::lease_needed_error)
      return check_result(std::move(result));
    use.reset();
    wait_for_new_lease(call, grant_number);
  }
}

FileResult<ByteSlices> LeasedFile::read_bytes(const Caller& caller, HandleId handle, std::uint64_t offset,
                                              std::size_t length, bool is_direct) {
  return serve_request(caller, [&](Call& call) {
    if (!is_direct) return fill_pages(call, handle, offset, length);
    std::ignore = get_handle(handle);
    check_result(contents_->check_handle(handle));
    return read_under_lease<ByteSlices>(call, [&] { return contents_->read(offset, length, caller.wait); });
  });
}

FileResult<std::uint64_t> LeasedFile::seek_offset(const Caller& caller, HandleId handle, std::uint64_t offset,
                                                  contents::SeekTarget target) {
  if (handle == own_handle) {
    const Caller probe{.wait = {.before_wait = caller.wait.before_wait}};
    std::ignore = serve_request(probe, [&](Call& call) { hold_inode_lock(call); });
    return std::unexpected(FileError{ENXIO, "the mount's own seek has no result"});
  }
  return serve_request(caller, [&](Call& call) {
    std::ignore = get_handle(handle);
    record_lock_holder();
    const CountScope locked_request{*this, locked_request_count_};
    // A hole that a mapping has filled is data.
    if (may_have_dirty_pages() && lease_mode_ == LeaseMode::exclusive) write_back_stores(call);
    return read_under_lease<std::uint64_t>(call,
                                           [&] { return contents_->seek(offset, target, caller.wait); });
  });
}

ByteSlices LeasedFile::fill_pages(Call& call, HandleId handle, std::uint64_t offset, std::size_t length) {
  Fill fill{.pages = get_pages(offset, offset + length), .is_outdated = true};
  // The request proves that the kernel has written back and removed its previous copies of these pages.
  if (resident_pages_.erase_range(fill.pages)) {
    ++refill_count_;
    condition_.notify_all();
  }
  // The mount's own read only tests an eviction, so its failure needs no message.
  if (handle == own_handle) throw_error(EIO, {});
  std::ignore = get_handle(handle);
  fills_.push_back(&fill);
  const absl::Cleanup remove_fill{[&] { std::erase(fills_, &fill); }};

  std::optional<LeaseUse> use;
  ByteSlices slices;
  for (const std::uint64_t failure_count = restoration_failure_count_;;) {
    // A mapping of a handle that has lost changes gets SIGBUS.
    check_result(contents_->check_handle(handle));
    if (restoration_failure_count_ != failure_count) throw_error(EIO, "the mount cannot restore i_size");
    if (!use) use.emplace(*this, get_page_mode());
    wait_for_lease(call);
    if (revocation_count_ != 0) {
      call.wait_for_change();
    } else if (fill.is_outdated) {
      if (!is_size_exact()) start_restoration(/*takes_inode_lock=*/false);
      fill.is_outdated = false;
      const std::uint64_t grant_number = grant_count_;
      auto result = call.run_unlocked([&] { return contents_->read(offset, length, call.get_options()); });
      if (result || result.error().error_number != contents::lease_needed_error) {
        slices = check_result(std::move(result));
      } else if (restoring_thread_id_ && grant_count_ == grant_number &&
                 fill.pages.end > get_pages_from(get_size()).begin) {
        slices = get_last_page_bytes(fill.pages, offset);
      } else {
        fill.is_outdated = true;
        use.reset();
        wait_for_new_lease(call, grant_number);
      }
    } else if (poll_fill_size(call, offset + length)) {
      break;
    }
  }
  resident_pages_.insert_range(fill.pages);
  pad_slices(slices, length);
  return slices;
}

// A larger `i_size` would expose the padding. With a smaller one, the kernel ends a writeback early, and may
// zero the rest of its page.
bool LeasedFile::poll_fill_size(Call& call, std::uint64_t end) {
  using enum RunningCall::Kind;
  const std::uint64_t size = get_size();
  const bool is_own_call = running_call_ && running_call_->thread_id == call.get_thread_id();
  const auto is_extending = [&] {
    return running_call_ && (running_call_->kind == extension || running_call_->kind == direct_extension);
  };
  const auto is_settled = [&] {
    if (restoring_thread_id_ || has_sentinel_ || kernel_size_ != size) return false;
    if (!running_call_ || running_call_->kind == forced_reply || running_call_->kind == growth || is_own_call)
      return true;
    return is_extending() && !(kernel_.has_zeroing_writeback() && may_have_dirty_pages());
  };
  if (!descriptor_) {
    if (is_settled()) return true;
    std::ignore = get_descriptor(call);
    return false;
  }
  const std::uint64_t inode_size = observe_inode_size(*descriptor_);
  if (is_settled() || end <= std::min(size, inode_size)) return true;
  // The restoration sets `i_size`, and can then wait for these pages.
  if (restoring_thread_id_ && inode_size == size && restoration_size_.value_or(kernel_size_) == size)
    return true;
  if (is_extending()) {
    // The call's buffer maps these pages. Its next request removes the last one again.
    if (is_own_call) return true;
    if (locked_request_count_ == 0 && kernel_.get_time() >= running_call_->time + stalled_call_timeout)
      throw_error(EIO, "a write call to the file has stalled");
  }
  if (!is_size_exact()) start_restoration(/*takes_inode_lock=*/false);
  call.wait_for_next_poll();
  return false;
}

void LeasedFile::read_last_page(Call& call) {
  const std::uint64_t size = get_size();
  const std::uint64_t length = size % kernel_.get_page_size();
  const std::uint64_t grant_number = grant_count_;
  WaitOptions wait = call.get_options();
  wait.deadline = kernel_.get_time() + last_page_timeout;
  auto result = length == 0 ? ByteSlices{}
                            : call.run_unlocked([&] { return contents_->read(size - length, length, wait); });
  if (grant_count_ != grant_number || lease_mode_ != LeaseMode::shared) return;
  if (!result && result.error().error_number == contents::lease_needed_error)
    return wait_for_new_lease(call, grant_number);
  last_page_bytes_ = result ? std::make_unique<ByteSlices>(std::move(*result)) : nullptr;
}

// The kernel repeats a failed readahead for the one page that it needs.
ByteSlices LeasedFile::get_last_page_bytes(Range pages, std::uint64_t offset) const {
  if (offset >= get_size()) return {};
  if (pages.begin != get_pages_from(get_size()).begin) throw_error(EIO, {});
  if (!last_page_bytes_ || !*last_page_bytes_)
    throw_error(EIO, "the objects of the file's last page are gone");
  return **last_page_bytes_;
}

void LeasedFile::outdate_fills(Range pages) {
  for (Fill* fill : fills_) fill->is_outdated |= fill->pages.overlaps(pages);
}

}  // namespace fieldlock::page_cache
