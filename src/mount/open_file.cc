#include "mount/open_file.h"

#include <sys/uio.h>

#include <algorithm>

#include "common/base/clock.h"
#include "common/base/overloaded.h"
#include "common/protocol/permissions.h"
#include "mount/errors.h"
#include "mount/request_loop.h"
#include "mount/request_wait.h"

namespace fieldlock::mount {
namespace {

template <class Value>
Status get_status(const Result<Value>& result) {
  return result ? Status::ok : result.error().status;
}

}  // namespace

OpenFile::~OpenFile() {
  // On a network file system, closing the contents waits for its server.
  if (contents_.is_open()) RequestLoop::prepare_to_block();
}

void OpenFile::seed_attributes(const Attributes& attributes) {
  const auto lock = lock_for_blocking();
  if (!attributes_) attributes_ = attributes;
}

void OpenFile::open_existing(const CallOptions& options, std::uint32_t access_mask) {
  const auto lock = lock_for_blocking();
  // On a network file system, opening the contents again revalidates its cache.
  if (contents_.is_open()) std::ignore = store_.open_file(inode_);
  refresh_attributes(options);
  if (!has_access(options.credentials, FileType::file, *attributes_->ownership, access_mask))
    throw_errno(EACCES);
  if ((access_mask & write_access) != 0) writer_options_ = options;
}

void OpenFile::open_created(const CallOptions& options, const Attributes& attributes) {
  std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) lock = lock_for_blocking();
  if (!attributes_) attributes_ = attributes;
  writer_options_ = options;
}

std::size_t OpenFile::read_bytes(std::span<char> buffer, std::uint64_t offset) {
  auto lock = lock_for_blocking();
  open_contents(/*should_create=*/false);
  const std::uint64_t size = is_dirty_ ? contents_.get_length() : attributes_->size->size;
  const std::uint64_t written_size = is_dirty_ ? size : attributes_->size->written_size;
  const int descriptor = contents_.get_descriptor();
  lock.unlock();

  const auto count_bytes_before = [&](std::uint64_t end) {
    return std::min<std::uint64_t>(buffer.size(), end - std::min(end, offset));
  };
  buffer = buffer.first(count_bytes_before(size));
  const std::size_t stored_bytes = count_bytes_before(written_size);
  std::size_t byte_count = 0;
  while (descriptor >= 0 && byte_count < stored_bytes) {
    const ssize_t part_bytes = check_call(::pread(descriptor, &buffer[byte_count], stored_bytes - byte_count,
                                                  static_cast<off_t>(offset + byte_count)));
    if (part_bytes == 0) break;
    byte_count += part_bytes;
  }
  std::ranges::fill(buffer.subspan(byte_count), '\0');
  return buffer.size();
}

std::size_t OpenFile::write_bytes(std::span<const char> bytes, std::optional<std::uint64_t> offset) {
  const auto lock = lock_for_blocking();
  if (!writer_options_) throw_errno(EBADF);
  open_contents(/*should_create=*/true);
  if (!is_dirty_) begin_writing(*writer_options_);
  const iovec vector{const_cast<char*>(bytes.data()), bytes.size()};
  return check_call(::pwritev2(contents_.get_descriptor(), &vector, 1, static_cast<off_t>(offset.value_or(0)),
                               offset ? 0 : RWF_APPEND));
}

void OpenFile::flush_writes() {
  if (!is_dirty_) return;
  const auto lock = lock_for_blocking();
  publish_writes();
}

void OpenFile::sync_writes() {
  const auto lock = lock_for_blocking();
  if (contents_.is_open()) {
    check_call(::fdatasync(contents_.get_descriptor()));
    if (!is_name_synced_ && attributes_->link->link_count != 0) store_.sync_name(inode_);
    is_name_synced_ = true;
  }
  publish_writes();
}

Attributes OpenFile::read_attributes(const CallOptions& options) {
  const auto lock = lock_for_blocking();
  refresh_attributes(options);
  return *attributes_;
}

void OpenFile::change_attributes(const AttributeChange& change, const CallOptions& options) {
  const auto lock = lock_for_blocking();
  publish_writes();
  const auto* set_size = std::get_if<SetSize>(&change);
  if (set_size != nullptr) open_contents(/*should_create=*/false);
  Status status = std::visit(
      [&](const auto& request) { return get_status(call_until_deadline(client_, request, options)); },
      change);
  // Before a write, the kernel clears setuid with a chmod by the writer, who need not be the owner. A
  // truncation to the same size has that effect and needs only write permission.
  if (status == Status::not_permitted && is_privilege_removal(change)) {
    refresh_attributes(options);
    const bool is_writer = writer_options_->credentials.uid == options.credentials.uid;
    status = get_status(
        call_until_deadline(client_, SetSize{inode_, attributes_->size->size, is_writer}, options));
    if (status == Status::access_denied) status = Status::not_permitted;
  }
  if (!accept_status(status)) apply_orphan_change(*attributes_, change, options.credentials);
  // A mount that is writing will publish the length of the contents, so that must be the new size.
  if (set_size != nullptr && contents_.is_open() && !try_repair_contents(options))
    contents_.set_length(set_size->size);
}

std::unique_lock<std::timed_mutex> OpenFile::lock_for_blocking() {
  RequestLoop::prepare_to_block();
  return lock_until_deadline(mutex_);
}

void OpenFile::refresh_attributes(const CallOptions& options) {
  publish_writes();
  const Result<StatReply> reply = call_until_deadline(client_, Stat{inode_, Groups::simple}, options);
  if (!accept_status(get_status(reply))) return;
  if (reply->attributes.size->written_size != 0) {
    open_contents(/*should_create=*/false);
    // An absent content file stands for zeros only if it was not reclaimed since the stat.
    if (!contents_.is_open() && !accept_status(get_status(client_.stat(inode_, Groups::none, options))))
      return;
  }
  attributes_ = reply->attributes;
}

void OpenFile::open_contents(bool should_create) {
  if (contents_.is_open()) return;
  ContentFile contents = should_create ? store_.open_or_create_file(inode_) : store_.open_file(inode_);
  if (contents.is_open()) contents.lock_shared(ContentLock::open);
  contents_ = std::move(contents);
}

// The contents differ from the file after a truncation, or if a mount crashed before it published. While
// another mount is writing, the difference is that one's unpublished data.
bool OpenFile::try_repair_contents(const CallOptions& options) {
  if (!contents_.try_lock_exclusive(ContentLock::writing)) return false;
  try {
    if (needs_repair(options)) {
      contents_.set_length(attributes_->size->written_size);
      contents_.set_length(attributes_->size->size);
    }
  } catch (const std::system_error&) {
    contents_.unlock(ContentLock::writing);
    throw;
  }
  contents_.unlock(ContentLock::writing);
  return true;
}

bool OpenFile::needs_repair(const CallOptions& options) {
  refresh_attributes(options);
  const SizeGroup& group = *attributes_->size;
  return group.written_size != group.size || contents_.get_length() != group.size;
}

void OpenFile::begin_writing(const CallOptions& options) {
  // The first check keeps the exclusive lock, with which a paused mount blocks others, off the usual path.
  if (needs_repair(options)) try_repair_contents(options);
  contents_.lock_shared(ContentLock::writing);
  contents_.lock_shared(ContentLock::dirty);
  is_dirty_ = true;
}

// The publications of two mounts can apply in either order. So each one repeats until it has published the
// current length, or another mount is still to publish.
void OpenFile::publish_writes() {
  if (!is_dirty_) return;
  contents_.flush_writes();
  contents_.unlock(ContentLock::dirty);
  SizeGroup& published = *attributes_->size;
  while (true) {
    published.size = published.written_size = contents_.get_length();
    published.mtime_ns = read_wall_time_ns();
    const SetSize request{inode_, published.size, /*is_open_for_writing=*/true, /*is_written=*/true};
    if (!accept_status(get_status(call_until_deadline(client_, request, *writer_options_)))) break;
    if (contents_.is_locked_elsewhere(ContentLock::dirty) || contents_.get_length() == published.size) break;
  }
  is_dirty_ = false;
  contents_.unlock(ContentLock::writing);
}

bool OpenFile::is_privilege_removal(const AttributeChange& change) const {
  const auto* chmod = std::get_if<Chmod>(&change);
  if (chmod == nullptr || !writer_options_) return false;
  const std::uint32_t mode = attributes_->ownership->mode;
  const std::uint32_t changed_bits = mode ^ chmod->mode;
  return changed_bits != 0 && (changed_bits & ~(mode & (setuid_bit | setgid_bit))) == 0;
}

bool OpenFile::accept_status(Status status) {
  if (status == Status::ok) return true;
  if (status != Status::stale || !attributes_) throw_errno(get_errno(status));
  attributes_->link->link_count = 0;
  mark_unlinked();
  return false;
}

}  // namespace fieldlock::mount
