#include "mount/directory_path/write_lock.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <system_error>
#include <tuple>

#include "common/json/terminal_escape.h"
#include "common/net/random_seed.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {

WriterId make_writer_id() {
  static std::atomic<std::uint64_t> next_number = read_random_seed() | 1U;
  return WriterId{next_number += 2};
}

void WriteLock::adopt_initial_lock(WriterId writer, TimePoint request_time) {
  if (is_held()) return;
  // No other mount is waiting for a new file, and most are closed before this first poll.
  record_acquisition(writer, tuning_.max_cached_poll_interval);
  ContentState& content = file_.get_size_group().content;
  if (content != ContentState{}) return;
  content = {.writer = writer, .is_tail_valid = true};
  confirmation_time_ = request_time;
}

void WriteLock::record_acquisition(WriterId writer, Duration min_poll_interval) {
  state_ = State::locked;
  writer_ = writer;
  acquisition_time_ = last_use_time_ = BootClock::now();
  min_poll_interval_ = min_poll_interval;
  request_service_(min_poll_interval);
}

SizeGroup WriteLock::get_size_group() const {
  SizeGroup group = file_.get_size_group();
  if (!unpublished_) return group;
  group.size = std::max(group.size, unpublished_->end_offset);
  group.written_size = std::max(group.written_size, unpublished_->end_offset);
  group.mtime_ns = unpublished_->mtime_ns;
  group.ctime_ns = std::max(group.ctime_ns + 1, unpublished_->mtime_ns);
  return group;
}

void WriteLock::refresh_attributes(const CallOptions& options) {
  const TimePoint start_time = BootClock::now();
  is_confirmation_cached_ = file_.refresh_attributes(options);
  const ContentState& content = file_.get_size_group().content;
  if (cancelled_acquisition_ && cancelled_acquisition_->writer == content.writer) {
    send_release_async(content.writer, content.is_tail_valid);
    cancelled_acquisition_.reset();
  }
  if (!is_held()) return;
  if (file_.is_orphan() || content.writer != writer_) return handle_lock_loss();
  confirmation_time_ = start_time;
}

void WriteLock::confirm_attributes(const CallOptions& options) {
  if (state_ != State::locked || !confirmation_time_) return refresh_attributes(options);
  if (*confirmation_time_ < BootClock::now() - tuning_.max_confirmation_age) poll_attributes(options);
}

void WriteLock::poll_attributes(const CallOptions& options) {
  refresh_attributes(options);
  if (!is_confirmation_cached_) ++poll_count_;
}

void WriteLock::prepare_to_write(bool is_interruptible) {
  acquire_contents(is_interruptible);
  // This process may have been paused for so long, during a call, that the lock has passed to another mount.
  if (is_held() && confirmation_time_ && BootClock::now() - *confirmation_time_ > tuning_.lease_duration / 2)
    acquire_contents(is_interruptible);
  // A background publication has waited for the end of the previous append.
  if (append_wait_start_time_ && !is_append_in_progress()) {
    send_publication(/*should_release=*/false);
    acquire_contents(is_interruptible);
  }
}

void WriteLock::acquire_contents(bool is_interruptible) {
  if (state_ == State::locked) confirm_attributes(options_);
  if (state_ == State::releasing || (is_recall_due() && !should_wait_for_append()))
    send_publication(/*should_release=*/true);
  while (!file_.is_orphan() && !(contents_ && file_.get_size_group().content.is_tail_valid)) {
    if (contents_) {
      // From now on, other mounts may take the file's length for its size.
      send_publication(/*should_release=*/false);
    } else if (is_held()) {
      open_contents();
    } else if (file_.get_size_group().content.is_abandoned) {
      replacer_.replace_abandoned_generation(options_, is_interruptible);
    } else if (send_acquisition({file_.get_inode(), 0, /*is_open_for_writing=*/true},
                                /*should_truncate=*/false, options_)) {
      refresh_attributes(options_);
    }
  }
  if (file_.is_orphan() && is_held()) handle_lock_loss();
}

bool WriteLock::send_acquisition(SetSize request, bool should_truncate, const CallOptions& options) {
  const WriterId writer = make_writer_id();
  request.step = write_lock::Acquire{writer, should_truncate, should_truncate ? 0 : read_content_mtime()};
  const Status status = file_.send_request(request, options);
  if (status == Status::unknown) {
    cancelled_acquisition_ = CancelledAcquisition{writer, BootClock::now() + tuning_.idle_timeout};
    min_poll_interval_ = tuning_.min_poll_interval;
    request_service_(tuning_.min_hold_duration);
  }
  if (!file_.accept_status(status)) return false;
  // Only a refresh shows whether the lock was granted, and the size that its previous holder left.
  record_acquisition(writer, was_recalled_ ? tuning_.contended_poll_interval : tuning_.min_poll_interval);
  return true;
}

std::int64_t WriteLock::read_content_mtime() {
  try {
    if (contents_) return contents_->read_metadata().mtime_ns;
    const auto contents = file_.open_contents();
    return contents ? contents->read_metadata().mtime_ns : 0;
  } catch (const std::system_error&) {
    return 0;  // Readers then assume an unpublished write.
  }
}

void WriteLock::open_contents() {
  const SizeGroup group = file_.get_size_group();
  generation_ = group.content.generation;
  ContentFile contents =
      file_.get_store().open_file({file_.get_inode(), generation_},
                                  group.written_size == 0 ? ContentAccess::create : ContentAccess::write);
  const std::uint64_t length = contents.is_open() ? contents.read_metadata().length : 0;
  if (length < group.written_size) {
    // If this process was paused, its generation may have been replaced.
    refresh_attributes(options_);
    if (is_held()) throw_errno(EIO);
    return;
  }
  if (length > group.written_size && contents.has_exact_length()) {
    // The inode may have been removed since the last refresh, and then these bytes are another mount's.
    refresh_attributes(options_);
    if (!is_held()) return;
  }
  if (length > group.written_size) contents.set_length(group.written_size);
  // A power loss must not restore truncated bytes once the tail is valid. An earlier cut may be unsynced too.
  if (length > group.written_size || (length != 0 && !group.content.is_tail_valid)) contents.sync_writes();
  read_only_contents_ = file_.open_contents();
  contents_ = std::move(contents);
}

std::size_t WriteLock::write_bytes(std::span<const char> bytes, std::uint64_t offset) {
  if (offset + bytes.size() > max_file_size_bytes) throw_errno(EFBIG);
  std::size_t byte_count = 0;
  try {
    byte_count = contents_->write_bytes(bytes, offset);
  } catch (const std::system_error&) {
    verify_unpublished_writes();
    throw;
  }
  record_write(offset + byte_count, byte_count);
  return byte_count;
}

void WriteLock::allocate_range(const Allocation& allocation) {
  if (allocation.get_min_size() > max_file_size_bytes) throw_errno(EFBIG);
  try {
    contents_->allocate_range(allocation);
  } catch (const std::system_error&) {
    verify_unpublished_writes();
    if (const std::uint64_t length = contents_->read_metadata().length;
        !has_discarded_writes_ && length > get_size_group().written_size)
      record_write(length, 0);
    throw;
  }
  record_write(allocation.get_min_size(), 0);
}

// NFS reports a failed writeback once for each descriptor, and also as the error of a later write. Only
// another descriptor then shows whether the error concerns earlier bytes.
void WriteLock::verify_unpublished_writes() {
  if (!unpublished_) return;
  try {
    if (read_only_contents_) read_only_contents_->sync_writes();
    if (contents_->read_metadata().length < unpublished_->end_offset) throw_errno(EIO);
  } catch (const std::system_error& error) {
    discard_writes(error.code().value());
  }
}

void WriteLock::record_write(std::uint64_t end_offset, std::size_t byte_count) {
  last_use_time_ = BootClock::now();
  if (!unpublished_) unpublished_ = UnpublishedWrites{last_use_time_, error_count_};
  unpublished_->end_offset = std::max(unpublished_->end_offset, end_offset);
  unpublished_->mtime_ns = read_wall_time_ns();
  ++write_count_;
  unflushed_bytes_ += byte_count;
  // A publication that waits for this append syncs anyway, and a sync would use up its wait.
  if (unflushed_bytes_ >= (append_wait_start_time_ ? 2 : 1) * tuning_.max_unflushed_bytes) {
    flush_writes();
    sync_growth();
    last_use_time_ = BootClock::now();
  }
  if (has_discarded_writes_) throw_errno(last_error_number_);
}

bool WriteLock::truncate_file(SetSize request, bool should_acquire, const CallOptions& options) {
  if (unpublished_ || state_ == State::releasing) send_publication(/*should_release=*/false);
  if (is_held()) {
    request.step = write_lock::Truncate{writer_};
    const Status status = file_.send_request(request, options);
    contents_.reset();
    read_only_contents_.reset();
    confirmation_time_.reset();
    if (status == Status::unknown) state_ = State::releasing;
    if (file_.accept_status(status)) return true;
    forget_lock();
  }
  if (file_.is_orphan()) return false;
  if (should_acquire) return send_acquisition(std::move(request), /*should_truncate=*/true, options);
  request.step = write_lock::Truncate{};
  return file_.accept_status(file_.send_request(request, options));
}

void WriteLock::flush_writes() {
  if (std::exchange(unflushed_bytes_, 0) == 0) return;
  try {
    contents_->flush_writes();
  } catch (const std::system_error& error) {
    discard_writes(error.code().value());
  }
}

void WriteLock::record_error(int error_number) {
  print_diagnostic("fieldlock", fmt::format("unpublished writes to inode {} may be lost: {}",
                                            std::to_underlying(file_.get_inode()),
                                            std::generic_category().message(error_number)));
  last_error_number_ = error_number;
  ++error_count_;
}

void WriteLock::discard_writes(int error_number) {
  record_error(error_number);
  unpublished_.reset();
  if (!is_held()) return;
  has_discarded_writes_ = true;
  state_ = State::releasing;
}

void WriteLock::publish_writes(bool should_release, bool is_close) {
  if (unpublished_) send_publication(should_release, is_close);
}

void WriteLock::release_lock() {
  start_release();
  if (is_held()) send_publication(/*should_release=*/true);
}

void WriteLock::start_release() {
  if (state_ != State::locked || unpublished_) return;
  if (contents_) RequestLoop::prepare_to_block();
  send_release_async(writer_, confirmation_time_ && file_.get_size_group().content.is_tail_valid);
  forget_lock();
}

void WriteLock::send_release_async(WriterId writer, bool is_tail_valid) {
  const write_lock::Publish step{writer, std::nullopt, is_tail_valid, /*should_release=*/true};
  // If the call fails, the lock ends like that of a dead mount.
  file_.get_client().call_async(
      SetSize{.location = file_.get_inode(), .is_open_for_writing = true, .step = step},
      {.credentials = options_.credentials}, [](const Result<EmptyReply>& /*result*/) {});
}

void WriteLock::sync_growth() {
  if (!unpublished_ || unpublished_->end_offset <= file_.get_size_group().written_size ||
      synced_write_count_ == write_count_)
    return;
  const TimePoint start_time = BootClock::now();
  try {
    contents_->sync_writes();
    if (named_generation_ != generation_) file_.get_store().sync_name(file_.get_inode());
    named_generation_ = generation_;
    synced_write_count_ = write_count_;
  } catch (const std::system_error& error) {
    discard_writes(error.code().value());
  }
  sync_duration_ = BootClock::now() - start_time;
  // The next part of an append could not arrive meanwhile.
  last_use_time_ += *sync_duration_;
}

void WriteLock::send_publication(bool should_release, bool is_close) {
  RequestLoop::prepare_to_block();
  flush_writes();
  // A power loss must not leave the content file shorter than the written size: all of its bytes would then
  // be unreadable, the synced ones too.
  // A flush does not show a writeback error that another descriptor has reported.
  if (!is_close || file_.get_size_group().written_size != 0 ||
      (unpublished_ && unpublished_->initial_error_count != error_count_))
    sync_growth();
  SizeGroup group = get_size_group();
  // A truncation whose outcome is unknown may have invalidated the tail since the last refresh.
  const bool is_state_known = state_ == State::locked && confirmation_time_;
  should_release = should_release || state_ == State::releasing;
  const write_lock::Publish step{
      .writer = writer_,
      .mtime_ns = unpublished_ ? std::optional{group.mtime_ns} : std::nullopt,
      .is_tail_valid =
          !has_discarded_writes_ && (contents_ || (is_state_known && group.content.is_tail_valid)),
      .should_release = should_release,
      .content_mtime_ns = should_release ? 0 : read_content_mtime()};
  state_ = State::releasing;
  const Status status = file_.send_step(step, unpublished_ ? unpublished_->end_offset : 0, options_);
  if (status == Status::ok) {
    group.content.is_tail_valid = step.is_tail_valid;
    group.content.is_publication_requested = false;
    group.recovery.content_mtime_ns = step.content_mtime_ns;
    file_.get_size_group() = group;
    unpublished_.reset();
    append_wait_start_time_.reset();
    state_ = State::locked;
    if (step.should_release) forget_lock();
  } else if (status == Status::lock_lost || status == Status::stale) {
    refresh_attributes(options_);
  } else {
    if (!is_timeout(get_errno(status))) {
      if (unpublished_) discard_writes(get_errno(status));
      forget_lock();
    }
    throw_errno(get_errno(status));
  }
}

void WriteLock::handle_lock_loss() {
  state_ = State::releasing;
  flush_writes();
  try {
    if (unpublished_ && !have_writes_survived()) discard_writes(EIO);
  } catch (const std::system_error& error) {
    if (is_timeout(error.code().value())) throw;
    discard_writes(error.code().value());
  }
  // A final size already has those unpublished writes that no later truncation or set_times has overridden.
  SizeGroup& group = file_.get_size_group();
  const bool is_overridden =
      file_.has_final_size() && (may_have_truncated_bytes(group) || group.recovery.is_mtime_set);
  if (file_.is_orphan() && group.content.generation == generation_ && !is_overridden)
    group = get_size_group();
  forget_lock();
}

bool WriteLock::have_writes_survived() {
  const auto get_content = [&]() -> const ContentState& { return file_.get_size_group().content; };
  if (get_content().generation == generation_) {
    // The lock was not taken away, so a release whose outcome was unknown has applied.
    if (!get_content().is_abandoned) return true;
    if (get_content().is_tail_valid) replacer_.replace_abandoned_generation(options_);
  }
  return file_.is_orphan() || (get_content().copy_checksum != 0 &&
                               get_content().copy_checksum == contents_->compute_checksum(generation_));
}

void WriteLock::forget_lock() {
  if (is_held()) was_recalled_ = file_.get_size_group().content.is_recalled;
  state_ = State::unlocked;
  confirmation_time_.reset();
  contents_.reset();
  read_only_contents_.reset();
  unpublished_.reset();
  unflushed_bytes_ = 0;
  has_discarded_writes_ = is_append_incomplete_ = false;
  append_wait_start_time_.reset();
}

bool WriteLock::is_recall_due() const {
  const TimePoint time = BootClock::now();
  return is_held() && file_.get_size_group().content.is_recalled &&
         (time - acquisition_time_ >= tuning_.min_hold_duration ||
          time - last_use_time_ >= tuning_.max_write_gap);
}

bool WriteLock::is_publication_due() {
  const auto has_age = [&](Duration age) {
    return unpublished_ && BootClock::now() - unpublished_->start_time >= age;
  };
  if (!has_age(tuning_.min_sync_delay)) return false;
  if (!sync_duration_ && !is_append_in_progress()) sync_growth();
  return has_age(tuning_.publication_delay - sync_duration_.value_or(Duration{}));
}

bool WriteLock::is_append_in_progress() const {
  return is_append_incomplete_ && BootClock::now() - last_use_time_ < tuning_.max_append_wait;
}

bool WriteLock::should_wait_for_append() {
  if (!is_append_in_progress()) return false;
  if (!append_wait_start_time_) append_wait_start_time_ = BootClock::now();
  return BootClock::now() - *append_wait_start_time_ < tuning_.max_append_wait;
}

std::optional<Duration> WriteLock::service_lock(bool is_open_for_writing) {
  replacer_.service_copy(options_);
  if (cancelled_acquisition_ && BootClock::now() > cancelled_acquisition_->expiry_time)
    cancelled_acquisition_.reset();
  if (is_held() && (state_ == State::releasing || !is_open_for_writing))
    send_publication(/*should_release=*/true);
  if (is_held() || cancelled_acquisition_) poll_attributes(options_);

  const TimePoint time = BootClock::now();
  if (is_held()) {
    const bool should_release = is_recall_due() || time - last_use_time_ >= tuning_.idle_timeout;
    if (should_release || file_.get_size_group().content.is_publication_requested || is_publication_due()) {
      if (should_wait_for_append()) return tuning_.min_poll_interval;
      // The descriptor keeps these bytes readable if the next writer replaces the generation and removes the
      // file.
      if (unpublished_) std::ignore = file_.open_contents();
      send_publication(should_release);
    }
  }
  if (!is_held() && !cancelled_acquisition_)
    return replacer_.has_copy() ? std::optional{tuning_.max_cached_poll_interval} : std::nullopt;
  return std::clamp((time - acquisition_time_) / 8, min_poll_interval_,
                    is_confirmation_cached_ ? tuning_.max_cached_poll_interval : tuning_.max_poll_interval);
}

}  // namespace fieldlock::mount
