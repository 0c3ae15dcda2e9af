// The handles and attributes of an OpenFile. open_file_io.cc has its reads and writes.

#include "mount/directory_path/open_file.h"

#include <unistd.h>

#include <system_error>
#include <tuple>
#include <utility>

#include "common/protocol/attribute_rules.h"
#include "common/protocol/permissions.h"
#include "mount/directory_path/writer_recovery.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {

OpenFile::OpenFile(InodeId inode, FileEnvironment& environment)
    : environment_(environment),
      file_(inode, environment.client, environment.store, environment.removals),
      write_lock_(file_, environment.tuning, environment.write_lock_poll_count,
                  [this](Duration delay) {
                    if (!std::exchange(is_service_requested_, true))
                      environment_.request_service(file_.get_inode(), delay);
                  }),
      page_images_(::getpagesize(), environment.available_page_image_bytes),
      retained_pages_(::getpagesize()) {}

OpenFile::~OpenFile() {
  // On a network file system, closing the contents waits for its server.
  if (file_.has_open_contents()) RequestLoop::prepare_to_block();
}

void OpenFile::seed_attributes(const Attributes& attributes) {
  const auto lock = lock_until_deadline(mutex_);
  file_.seed_attributes(attributes, write_lock_.is_held() ? Groups::ownership : Groups::simple);
}

void OpenFile::open_existing(const CallOptions& options, std::uint32_t access_mask) {
  const auto lock = lock_for_blocking();
  refresh_with_foreign_writes(options);
  if (!has_access(options.credentials, FileType::file, *file_.get_attributes().ownership, access_mask))
    throw_errno(EACCES);
  if ((access_mask & read_access) != 0) file_.open_empty_contents();
  if ((access_mask & write_access) == 0) return;
  write_lock_.set_credentials(options.credentials);
  writer_uid_ = options.credentials.uid;
  create_foreign_contents();
}

// The cluster trusts an open descriptor only if the certificate can act as the owner, or the file has
// contents. An import may still have to fill a file that has a written size.
void OpenFile::create_foreign_contents() {
  const SizeGroup& group = file_.get_size_group();
  const std::uint32_t owner_uid = file_.get_attributes().ownership->uid;
  if (file_.is_orphan() || group.written_size != 0 || file_.has_permanent_state() || write_lock_.is_held() ||
      environment_.client.get_effective_credentials({.uid = owner_uid}).uid == owner_uid)
    return;
  try {
    write_lock_.prepare_to_write();
    write_lock_.start_release();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): a write reports a lasting error.
  }
}

void OpenFile::open_created(const CallOptions& options, const Attributes& attributes, WriterId writer,
                            TimePoint request_time) {
  const auto lock = lock_until_deadline(mutex_);
  file_.seed_attributes(attributes, Groups::none);
  is_created_by_mount_ = true;
  if (writer == WriterId{}) return;
  write_lock_.set_credentials(options.credentials);
  writer_uid_ = options.credentials.uid;
  write_lock_.adopt_initial_lock(writer, request_time);
}

std::uint64_t OpenFile::add_handle(HandleMode mode) {
  const auto lock = lock_until_deadline(mutex_);
  ++handle_count_;
  if (mode.is_writable) ++writable_handle_count_;
  if (mode.is_mappable_for_writing) ++mappable_handle_count_;
  if (mode.uses_page_cache) ++cached_handle_count_;
  return write_lock_.get_error_count();
}

void OpenFile::remove_handle(HandleMode mode) {
  std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) {
    RequestLoop::prepare_to_block();
    lock.lock();
  }
  if (--handle_count_ == 0) retained_pages_.truncate_pages(0);
  if (mode.uses_page_cache) --cached_handle_count_;
  if (mode.is_mappable_for_writing && --mappable_handle_count_ == 0) page_images_.clear_images();
  if (!mode.is_writable || --writable_handle_count_ != 0) return;
  // On a network file system, closing the contents waits for its server.
  if (written_contents_) RequestLoop::prepare_to_block();
  written_contents_.reset();
  write_lock_.start_release();
}

Attributes OpenFile::read_attributes(const CallOptions& options) {
  const auto lock = lock_for_blocking();
  refresh_with_foreign_writes(options);
  return get_attributes();
}

Attributes OpenFile::read_entry_attributes(const Attributes& found, const CallOptions& options) {
  const auto lock = lock_for_blocking();
  // A rename's lookup can overtake the release request of the preceding close.
  if (!write_lock_.is_held() && found.size->size == file_.get_size_group().size) return found;
  write_lock_.refresh_attributes(options);
  return get_attributes();
}

bool OpenFile::refresh_unless_locked(const CallOptions& options) {
  const auto lock = lock_until_deadline(mutex_);
  const bool was_locked = std::exchange(was_locked_at_refresh_, write_lock_.is_held());
  if (write_lock_.is_held()) return !was_locked;
  RequestLoop::prepare_to_block();
  write_lock_.refresh_attributes(options);
  return true;
}

std::uint64_t OpenFile::get_known_size() {
  const auto lock = lock_until_deadline(mutex_);
  return file_.has_attributes() ? write_lock_.get_size_group().size : 0;
}

bool OpenFile::is_in_use() {
  const auto lock = lock_until_deadline(mutex_);
  return handle_count_ != 0 || write_lock_.is_held();
}

Attributes OpenFile::change_attributes(const AttributeChange& change, const CallOptions& options,
                                       FenceGetter get_fence) {
  const auto lock = lock_for_blocking();
  const auto* set_size = std::get_if<SetSize>(&change);
  if (file_.is_orphan() ||
      !(set_size != nullptr ? truncate_file(*set_size, options, get_fence) : send_change(change, options))) {
    write_lock_.refresh_attributes(options);
    orphan_contents_.refresh_size();
    Attributes attributes = file_.get_attributes();
    apply_orphan_change(attributes, change, options.credentials);
    if (set_size != nullptr) {
      orphan_contents_.prepare_change();
      // No server fences this truncation, and the caller's file lock may have ended during the waits above.
      std::ignore = get_fence();
      is_changed_orphan_ = true;
      orphan_contents_.truncate_contents(set_size->size);
      retained_pages_.truncate_pages(set_size->size);
    }
    return file_.get_attributes() = attributes;
  }
  if (set_size != nullptr) retained_pages_.truncate_pages(set_size->size);
  if (set_size == nullptr && !std::holds_alternative<SetTimes>(change) && file_.has_attributes()) {
    // The kernel asks again before it reports any attribute. The old ctime lets the next lookup replace
    // these.
    Attributes& attributes = file_.get_attributes();
    const std::int64_t ctime_ns = attributes.ownership->ctime_ns;
    apply_orphan_change(attributes, change, Credentials{});
    attributes.ownership->ctime_ns = ctime_ns;
    return get_attributes();
  }
  try {
    write_lock_.refresh_attributes(options);
  } catch (const std::system_error&) {
    if (set_size == nullptr) throw;
    // The truncation has applied, so it must not fail.
    apply_orphan_change(file_.get_attributes(), SetSize{{}, set_size->size, /*is_open_for_writing=*/true},
                        options.credentials);
  }
  return get_attributes();
}

void OpenFile::trim_contents() {
  const CallOptions options{.credentials = environment_.client.get_effective_credentials({}),
                            .timeout = environment_.tuning.background_timeout};
  const auto lock = lock_for_blocking();
  write_lock_.refresh_attributes(options);
  const SizeGroup& group = file_.get_size_group();
  if (file_.is_orphan() || !may_have_truncated_bytes(group)) return;
  const auto contents = file_.open_contents();
  if (!contents || contents->read_metadata().length < group.written_size) return;
  // A copy that cannot fit would fill the data directory at each repetition.
  if (group.content.is_abandoned && !file_.get_store().has_space_for_copy(*contents, group.written_size))
    throw_errno(ENOSPC);
  if (!writer_uid_) write_lock_.set_credentials(options.credentials);
  write_lock_.prepare_to_write();
  write_lock_.start_release();
}

void OpenFile::close_deleted_contents(std::chrono::milliseconds timeout) {
  std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock || !file_.has_attributes() || file_.is_orphan() || write_lock_.is_held()) return;
  const std::optional<ContentId> content = file_.find_open_content();
  if (written_generation_ != file_.get_size_group().content.generation) written_contents_.reset();
  lock.unlock();
  if (!content || !file_.get_store().is_deleted(*content) || !lock.try_lock()) return;
  write_lock_.refresh_attributes(
      {.credentials = environment_.client.get_effective_credentials({}), .timeout = timeout});
  if (written_generation_ != file_.get_size_group().content.generation) written_contents_.reset();
}

bool OpenFile::has_privileges_to_clear(const CallOptions& options) {
  if (is_root(options.credentials)) return false;
  const auto lock = lock_for_blocking();
  file_.refresh_ownership(options);
  return (file_.get_attributes().ownership->mode & (setuid_bit | setgid_bit)) != 0;
}

void OpenFile::clear_privileges(const CallOptions& options) {
  const auto lock = lock_for_blocking();
  OwnershipGroup& ownership = *file_.get_attributes().ownership;
  const std::uint16_t mode = clear_privilege_bits(options.credentials, ownership);
  if (mode == ownership.mode) return;
  file_.accept_status(file_.send_step(write_lock::ClearPrivileges{}, 0, options));
  ownership.mode = mode;
}

std::optional<Duration> OpenFile::service_write_lock() {
  const std::scoped_lock lock{mutex_};
  try {
    const std::optional<Duration> delay = write_lock_.service_lock(writable_handle_count_ != 0);
    is_service_requested_ = delay.has_value();
    return delay;
  } catch (const std::system_error&) {
    return environment_.tuning.max_poll_interval;
  }
}

std::unique_lock<std::timed_mutex> OpenFile::lock_for_blocking() {
  RequestLoop::prepare_to_block();
  return lock_until_deadline(mutex_);
}

Attributes OpenFile::get_attributes() {
  Attributes attributes = file_.get_attributes();
  attributes.size = write_lock_.get_size_group();
  return attributes;
}

void OpenFile::refresh_with_foreign_writes(const CallOptions& options) {
  write_lock_.refresh_attributes(options);
  if (!write_lock_.is_held()) publish_foreign_writes(file_, environment_.tuning.recovery_delay, options);
}

bool OpenFile::truncate_file(SetSize request, const CallOptions& options, FenceGetter get_fence) {
  // The bytes below the new size include those of a dead writer.
  if (request.size != 0 || !file_.has_attributes()) refresh_with_foreign_writes(options);
  ++change_count_;
  page_images_.retain_image(request.size, std::bind_front(&OpenFile::read_page, this));
  while (true) {
    request.file_lock_fence = get_fence();
    try {
      // After O_TRUNC, a write is likely.
      return write_lock_.truncate_file(request, request.size == 0 && writable_handle_count_ != 0, options);
    } catch (const std::system_error& error) {
      // The fence has failed. Either `get_fence` now reports the loss, or another thread has unlocked.
      if (error.code().value() != ENOLCK || !request.file_lock_fence) throw;
      if (is_request_ending()) throw_errno(EAGAIN);
    }
  }
}

bool OpenFile::send_change(const AttributeChange& change, const CallOptions& options) {
  if (std::holds_alternative<SetTimes>(change)) write_lock_.release_lock();
  const auto send_request = [&](const auto& request) {
    return get_status(call_until_deadline(file_.get_client(), request, options));
  };
  Status status = std::visit(send_request, change);
  // Before a cached write or an allocation, the kernel clears setuid with a setattr by the writer, who need
  // not be the owner.
  if (status == Status::not_permitted && is_privilege_removal(change)) {
    status = file_.send_request({.location = file_.get_inode(),
                                 .is_open_for_writing = writer_uid_ == options.credentials.uid,
                                 .step = write_lock::ClearPrivileges{}},
                                options);
    if (status == Status::access_denied) status = Status::not_permitted;
  }
  return file_.accept_status(status);
}

bool OpenFile::is_privilege_removal(const AttributeChange& change) {
  if (!writer_uid_) return false;
  const std::uint32_t mode = file_.get_attributes().ownership->mode;
  // The kernel's request has no field, like a chown to -1 and -1.
  const auto* chown = std::get_if<Chown>(&change);
  return chown != nullptr && !chown->uid && !chown->gid && (mode & (setuid_bit | setgid_bit)) != 0 &&
         writable_handle_count_ != 0;
}

}  // namespace fieldlock::mount
