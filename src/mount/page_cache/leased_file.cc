// Waits, handles and the lease.

#include "mount/page_cache/leased_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <algorithm>
#include <thread>
#include <tuple>
#include <utility>

#include "common/base/check.h"

namespace fieldlock::page_cache {
namespace {

constexpr Duration cancellation_poll_interval = 100ms;
/// A thread whose page fault has its reply needs time to use the page.
constexpr Duration min_hold_time = 2ms;
/// A recall waits this long for the reads from the store that preceded it.
constexpr Duration lease_use_timeout = 1s;
/// The holder of the inode lock can be a write whose buffer maps a file that another mount is recalling.
constexpr Duration inode_lock_timeout = 5s;

}  // namespace

std::shared_ptr<CachedFile> CachedFile::create(const MountContext& mount, InodeId inode, std::uint64_t size) {
  return std::make_shared<LeasedFile>(mount, inode, size);
}

// --- Waits

void LeasedFile::Call::prepare_to_block() {
  if (cancellation_poll_time_) return;
  cancellation_poll_time_ = file_.kernel_.get_time() + cancellation_poll_interval;
  if (caller_.wait.before_wait) caller_.wait.before_wait();
}

void LeasedFile::Call::wait_for_change(Duration max_duration) {
  prepare_to_block();
  const TimePoint time = file_.kernel_.get_time();
  if (file_.kernel_.is_stopping()) throw_error(ENOTCONN, "the mount is stopping");
  if (caller_.wait.deadline && time >= *caller_.wait.deadline)
    throw_error(ETIMEDOUT, "the call's deadline passed while it waited for the file");
  if (caller_.wait.is_cancelled && time >= *cancellation_poll_time_) {
    cancellation_poll_time_ = time + cancellation_poll_interval;
    if (run_unlocked(std::cref(caller_.wait.is_cancelled))) throw_error(EINTR, "the call was cancelled");
    return;
  }
  file_.condition_.wait_for(lock_, std::min(max_duration, cancellation_poll_interval));
}

void LeasedFile::Call::wait_for_next_poll() {
  constexpr Duration max_poll_interval = 5ms;
  wait_for_change(std::exchange(poll_interval_, std::min(poll_interval_ * 5 / 4, max_poll_interval)));
}

void LeasedFile::Call::wait_until(absl::FunctionRef<bool()> predicate) {
  while (!predicate()) wait_for_change();
}

bool LeasedFile::Call::wait_for(Duration timeout, absl::FunctionRef<bool()> predicate) {
  const TimePoint deadline = file_.kernel_.get_time() + timeout;
  while (!predicate()) {
    const Duration remaining_time = deadline - file_.kernel_.get_time();
    if (remaining_time <= 0s) return false;
    wait_for_change(remaining_time);
  }
  return true;
}

void LeasedFile::throw_error(int error_number, std::string message) {
  throw FileError{error_number, std::move(message)};  // NOLINT(bugprone-std-exception-baseclass)
}

void LeasedFile::start_task(std::move_only_function<void(Call&)> function) {
  ++kernel_wait_count_;
  kernel_.start_task([file = shared_from_this(), function = std::move(function)]() mutable {
    std::ignore = file->serve_request(Caller{}, std::ref(function));
    --file->kernel_wait_count_;
  });
}

// --- Handles

LeasedFile::PendingHandle::PendingHandle(LeasedFile& file, const Credentials& credentials, bool is_writable)
    : file_(file), is_writable_(is_writable) {
  if (!file_.contents_) file_.attach_contents(file_.mount_.get_contents(file_.inode_));
  id_ = file_.contents_->open_handle(credentials, is_writable);
  if (!is_writable || !file_.has_reader()) file_.last_credentials_ = credentials;
  ++file_.pending_handle_count_;
  if (is_writable_) ++file_.pending_writer_count_;
}

LeasedFile::PendingHandle::~PendingHandle() {
  --file_.pending_handle_count_;
  if (is_writable_) --file_.pending_writer_count_;
  if (is_added_) return;
  file_.release_unused_resources();
  file_.contents_->close_handle(id_);
}

HandleId LeasedFile::PendingHandle::add_to_file(int flags, pid_t thread_id) {
  file_.handles_.emplace(
      id_, Handle{.is_readable = (flags & O_ACCMODE) != O_WRONLY,
                  .is_writable = is_writable_,
                  .is_appending = (flags & O_APPEND) != 0,
                  .size_limit = is_writable_ ? file_.kernel_.read_file_size_limit(thread_id) : std::nullopt});
  file_.count_handle(file_.handles_.at(id_), 1);
  is_added_ = true;
  return id_;
}

void LeasedFile::attach_contents(std::unique_ptr<FileContents> contents) {
  contents_ = std::move(contents);
  contents_->set_page_cache(weak_from_this());
  lease_mode_ = contents_->get_state().lease_mode;
  grant_time_ = kernel_.get_time();
}

FileResult<HandleId> LeasedFile::open_handle(const Caller& caller, const Credentials& credentials, int flags,
                                             const std::optional<SizeGroup>& published) {
  if (kernel_.is_own_thread(caller.thread_id)) return own_handle;
  return serve_request(caller, [&](Call& call) {
    record_new_call(call);
    const bool is_writable = (flags & O_ACCMODE) != O_RDONLY;
    PendingHandle handle{*this, credentials, is_writable};
    // A new exclusive lease is current by itself.
    if (lease_mode_ == LeaseMode::exclusive || !is_writable)
      check_result(call.run_unlocked([&] { return contents_->refresh(published, caller.wait); }));
    const LeaseMode min_mode = is_writable ? LeaseMode::exclusive : LeaseMode::shared;
    const LeaseUse use{*this, std::max(min_mode, get_page_mode())};
    restore_size(call, min_mode);
    // A running append could copy its bytes into a page of the new handle, and a write of the new handle
    // could be taken for an append.
    if (std::ranges::any_of(append_positions_, [](std::uint64_t offset) { return offset < max_file_size; })) {
      const CountScope user{*this, inode_lock_user_count_};
      if (!wait_for_inode_lock(call, std::nullopt)) throw_error(EIO, "the mount cannot lock the inode");
      restore_size(call, min_mode);
    }
    if (is_writable && kernel_size_ > max_file_size)
      throw_error(EOVERFLOW, "the file's size exceeds 2^62 bytes");
    return handle.add_to_file(flags, caller.thread_id);
  });
}

HandleId LeasedFile::open_created_file(const Caller& caller, const Credentials& credentials, int flags,
                                       std::unique_ptr<FileContents> contents,
                                       std::optional<InodeId> directory) {
  const std::scoped_lock lock{mutex_};
  if (!contents_) attach_contents(std::move(contents));
  creation_directory_ = directory;
  const HandleId handle =
      PendingHandle{*this, credentials, (flags & O_ACCMODE) != O_RDONLY}.add_to_file(flags, caller.thread_id);
  release_unused_resources();
  return handle;
}

void LeasedFile::close_handle(HandleId handle) {
  if (handle == own_handle) return;
  const std::scoped_lock lock{mutex_};
  count_handle(get_handle(handle), -1);
  handles_.erase(handle);
  release_unused_resources();
  contents_->close_handle(handle);
  condition_.notify_all();
}

// The kernel sends RELEASE only after the handle's last mapping has been written back.
void LeasedFile::release_unused_resources() {
  if (!may_have_dirty_pages()) has_mapped_stores_ = false;
  if (lease_mode_ == LeaseMode::exclusive && !has_writer() && pending_writer_count_ == 0 &&
      recall_count_ == 0) {
    contents_->release_lease();
    lease_mode_ = LeaseMode::shared;
    last_page_bytes_.reset();
    release_time_ = kernel_.get_time();
  }
  if (!handles_.empty() || pending_handle_count_ != 0) return;
  descriptor_.reset();
  has_eviction_timed_out_ = false;
}

FileResult<> LeasedFile::flush_handle(const Caller& caller, HandleId handle, bool is_sync) {
  if (handle == own_handle) return {};
  return serve_request(caller, [&](Call& call) {
    if (!get_handle(handle).is_writable && !is_sync) return;
    std::optional<CountScope> locked_request;
    if (is_sync) locked_request.emplace(*this, locked_request_count_);
    check_result(call.run_unlocked([&] { return contents_->flush(handle, caller.wait); }));
  });
}

FileResult<> LeasedFile::publish_changes(const Caller& caller) {
  return serve_request(caller, [&](Call& call) {
    if (!contents_) return;
    if (lease_mode_ == LeaseMode::exclusive && may_have_dirty_pages()) write_back_stores(call);
    if (!contents_->get_state().has_unpublished_changes) return;
    const PendingHandle handle{*this, Credentials{last_credentials_}, /*is_writable=*/false};
    check_result(call.run_unlocked([&] { return contents_->flush(handle.get_id(), caller.wait); }));
  });
}

const LeasedFile::Handle& LeasedFile::get_handle(HandleId handle) {
  const auto entry = handles_.find(handle);
  check(entry != handles_.end(), "a request names an open handle of its file");
  creation_directory_.reset();
  return entry->second;
}

void LeasedFile::count_handle(const Handle& handle, int increment) {
  if (handle.is_readable) reader_count_ += increment;
  if (handle.is_writable) writer_count_ += increment;
  if (handle.is_readable && handle.is_writable) read_write_count_ += increment;
}

// --- The lease

LeasedFile::LeaseUse::LeaseUse(LeasedFile& file, LeaseMode mode) : file_(file), number_(file.use_count_++) {
  file_.uses_.emplace_back(number_, mode);
}

LeasedFile::LeaseUse::~LeaseUse() {
  file_.uses_.erase(std::ranges::lower_bound(file_.uses_, std::pair{number_, LeaseMode::none}));
  if (file_.recall_count_ != 0) file_.condition_.notify_all();
}

LeaseMode LeasedFile::get_page_mode() const {
  return has_writer() ? LeaseMode::exclusive : LeaseMode::shared;
}

void LeasedFile::wait_for_lease(Call& call, LeaseMode mode) {
  for (const std::uint64_t refusal_count = refusal_count_;; call.wait_for_change()) {
    const LeaseMode needed_mode = std::max(mode, get_page_mode());
    if (has_lease(needed_mode)) return;
    if (refusal_count_ != refusal_count) throw_error(last_refusal_.error_number, last_refusal_.message);
    if (!is_draining_) contents_->request_lease(needed_mode);
  }
}

void LeasedFile::wait_for_new_lease(Call& call, std::uint64_t grant_number) {
  if (grant_count_ != grant_number || lease_mode_ == LeaseMode::none) return;
  // The lease that attach_contents found may have been under a recall of an earlier cache.
  if (recall_count_ == 0 && !resident_pages_.intersects_range(get_pages_from(0)) && !has_writer() &&
      contents_->get_state().lease_mode == LeaseMode::none) {
    lease_mode_ = LeaseMode::none;
    return;
  }
  if (!std::exchange(is_version_gone_, true)) condition_.notify_all();
  call.wait_for_change();
}

void LeasedFile::handle_grant(LeaseMode mode) {
  const std::scoped_lock lock{mutex_};
  lease_mode_ = mode;
  grant_time_ = kernel_.get_time();
  ++grant_count_;
  is_version_gone_ = false;
  last_page_bytes_.reset();
  release_unused_resources();
  condition_.notify_all();
}

void LeasedFile::handle_refusal(const FileError& error) {
  const std::scoped_lock lock{mutex_};
  last_refusal_ = error;
  ++refusal_count_;
  condition_.notify_all();
}

void LeasedFile::revoke_pages(contents::RecallCause cause, Action on_revoked) {
  const std::scoped_lock lock{mutex_};
  ++recall_count_;
  start_task([this, cause, on_revoked = std::move(on_revoked)](Call& call) mutable {
    // Only the end of the mount interrupts a recall.
    const absl::Cleanup end_recall{[&] {
      if (lease_mode_ == LeaseMode::exclusive && cause != contents::RecallCause::lease_lost)
        release_time_ = kernel_.get_time();
      lease_mode_ = LeaseMode::none;
      is_draining_ = false;
      --recall_count_;
      outdate_fills(get_pages_from(0));
      on_revoked();
      condition_.notify_all();
    }};
    give_up_lease(call, cause);
  });
}

void LeasedFile::give_up_lease(Call& call, contents::RecallCause cause) {
  if (cause != contents::RecallCause::lease_lost) {
    const auto is_earlier_use = [&, end_number = use_count_](const auto& use) {
      return use.first < end_number && use.second <= lease_mode_;
    };
    const bool has_waited = std::ranges::any_of(uses_, is_earlier_use);
    call.wait_for(lease_use_timeout,
                  [&] { return is_version_gone_ || std::ranges::none_of(uses_, is_earlier_use); });
    if (cause == contents::RecallCause::remote_writer &&
        (has_waited || kernel_.get_time() < grant_time_ + min_hold_time))
      call.run_unlocked([] { std::this_thread::sleep_for(min_hold_time); });
  }
  // The reply to CREATE would replace the sentinel.
  if (const auto directory = std::exchange(creation_directory_, std::nullopt))
    call.run_blocking([&] { kernel_.wait_for_directory_lock(*directory); });

  // Requests are served until the inode lock is held, so each write call ends under this lease.
  const auto needs_inode_lock = [&] { return lease_mode_ == LeaseMode::exclusive && has_writer(); };
  const CountScope user{*this, inode_lock_user_count_};
  for (bool has_tried = false; true; call.wait_for_change()) {
    if (needs_inode_lock() && !std::exchange(has_tried, true)) wait_for_inode_lock(call, inode_lock_timeout);
    if (!restoring_thread_id_ && revocation_count_ == 0) break;
  }
  is_draining_ = true;
  if (needs_inode_lock() && !is_inode_locked_) write_call_.is_interrupted = write_call_.has_request;

  // Where reads use iomap, a readahead that overlaps a decrease of `i_size` fills the pages beyond it with
  // zeros, and sends no request. A running write call could have locked such a page.
  if (is_inode_locked_ || !needs_inode_lock()) {
    const std::uint64_t size = has_sentinel_ ? get_size() : kernel_size_;
    resident_pages_.insert_range({get_pages(0, size).end, get_pages_from(0).end});
    for (const Fill* fill : fills_) resident_pages_.erase_range(fill->pages);
  }
  remove_pages(call, get_pages_from(0));
  if (needs_inode_lock() && (!has_sentinel_ || kernel_size_ <= get_size())) {
    if (!is_inode_locked_) ambiguous_position_ = kernel_size_;
    set_sentinel(/*ignores_limit=*/false);
  }
}

}  // namespace fieldlock::page_cache
