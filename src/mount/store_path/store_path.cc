#include "mount/store_path/store_path.h"

#include <linux/fuse.h>

#include <cstring>
#include <limits>
#include <tuple>
#include <utility>

#include "common/json/terminal_escape.h"
#include "mount/caller/caller_state.h"
#include "mount/page_cache/zeroing_detection.h"

namespace fieldlock::mount {
namespace {

/// The minor version of the protocol in Linux 6.16 and 6.17. The latter moved the writeback of FUSE to iomap.
constexpr unsigned zeroing_writeback_version = 44;
/// With this many background requests, the kernel starts no further readahead. Each takes a thread.
constexpr unsigned congestion_request_count = 256;
constexpr Duration min_log_interval = 1s;

std::optional<std::string> read_caller_buffer(pid_t thread_id, InodeId inode, std::uint64_t offset,
                                              std::size_t byte_count) {
  constexpr Duration timeout = 2s;
  const auto bytes = read_write_buffer(thread_id, inode, offset, byte_count, timeout);
  return bytes ? std::optional{std::string{bytes->data(), bytes->size()}} : std::nullopt;
}

/// libfuse 3.14 does not know FUSE_TMPFILE, which has the arguments and the reply of FUSE_CREATE.
void convert_tmpfile_request(void* request) {
  fuse_in_header header{};
  std::memcpy(&header, request, sizeof header);
  if (header.opcode != FUSE_TMPFILE) return;
  header.opcode = FUSE_CREATE;
  std::memcpy(request, &header, sizeof header);
}

}  // namespace

FileCaller::FileCaller(const Request& request)
    : Caller{.thread_id = request.deadline.caller_thread_id,
             .start_time = request.start_time,
             .wait = {
                 .deadline = request.deadline.time,
                 .before_wait = RequestLoop::prepare_to_block,
                 .is_cancelled = std::bind_front(is_caller_cancelled, request.deadline.caller_thread_id)}} {}

StorePath::StorePath(FileSystem& file_system, std::unique_ptr<contents::ContentService> service)
    : file_system_(file_system),
      service_(std::move(service)),
      kernel_({.open_inode =
                   [this](InodeId inode) {
                     const auto file = find_file(inode);
                     return opener_.open_inode(inode, file ? file->list_callers() : std::vector<pid_t>{});
                   },
               .read_write_buffer = read_caller_buffer}),
      context_{kernel_, [this](InodeId inode) { return page_cache::wrap_file(service_->get_file(inode)); }} {}

StorePath::~StorePath() {
  file_system_.nodes.clear_content_states();
  handles_.clear_handles();
  kernel_.stop_tasks();
}

OrError<> StorePath::publish_all_files() {
  const auto result = service_->flush_all({.deadline = BootClock::now() + file_system_.call_timeout});
  if (!result) return make_failure("cannot publish all buffered writes: {}", result.error().message);
  return {};
}

void StorePath::negotiate_features(fuse_conn_info& connection) {
  connection.want |= connection.capable & FUSE_CAP_EXPLICIT_INVAL_DATA;
  connection.max_background = std::numeric_limits<std::uint16_t>::max();
  connection.congestion_threshold = congestion_request_count;
  kernel_.set_zeroing_writeback(connection.proto_minor >= zeroing_writeback_version &&
                                page_cache::detect_zeroing_writeback().value_or(true));
}

void StorePath::add_operations(fuse_lowlevel_ops& operations, SessionHooks& hooks) {
  add_store_open_operations(operations);
  add_store_file_operations(operations);
  add_own_operations(operations);
  hooks.read_device = [this](int device, void* buffer, std::size_t max_bytes) {
    const ssize_t byte_count = kernel_.read_request(
        buffer, [&] { return file_system_.loop.get_gate().read_request(device, buffer, max_bytes); });
    if (std::cmp_greater_equal(byte_count, sizeof(fuse_in_header))) convert_tmpfile_request(buffer);
    return byte_count;
  };
  hooks.check_request = [check = std::move(hooks.check_request)](const fuse_in_header& header,
                                                                 std::span<const char> arguments) {
    const int error_number = check(header, arguments);
    if (error_number != 0 && header.opcode == FUSE_WRITE)
      std::ignore = page_cache::FuseKernel::take_write_ticket();
    return error_number;
  };
  hooks.start_stop = [this, start_stop = std::move(hooks.start_stop)] {
    start_stop();
    kernel_.stop_tasks();
  };
}

struct statvfs StorePath::read_usage() {
  struct statvfs usage{};
  if (const auto directory = service_->get_store_directory()) {
    check_call(::statvfs(directory->c_str(), &usage));
    return usage;
  }
  // A bucket has no size.
  constexpr std::uint64_t block_bytes = 4096;
  constexpr std::uint64_t nominal_bytes = std::uint64_t{1} << 50U;
  usage.f_bsize = usage.f_frsize = block_bytes;
  usage.f_blocks = usage.f_bfree = usage.f_bavail = nominal_bytes / block_bytes;
  usage.f_files = usage.f_ffree = usage.f_favail = nominal_bytes / block_bytes;
  return usage;
}

bool StorePath::is_in_use(InodeId inode) {
  const auto file = find_file(inode);
  return file && file->has_handles(/*only_writable=*/false);
}

bool StorePath::is_open_for_writing(InodeId inode) {
  const auto file = find_file(inode);
  return file && file->has_handles(/*only_writable=*/true);
}

void StorePath::record_entry(const Request& request, fuse_entry_param& entry) {
  if (!S_ISREG(entry.attr.st_mode)) return;
  const InodeId inode{entry.ino};
  const auto known_file = file_system_.nodes.access_node(inode, [&](Node& node) {
    auto file = std::static_pointer_cast<StoreFile>(node.content_state);
    if (!file)
      node.content_state =
          std::make_shared<StoreFile>(page_cache::CachedFile::create(context_, inode, entry.attr.st_size));
    return file;
  });
  if (known_file)
    entry.attr.st_size = static_cast<off_t>(known_file->get_pages().get_entry_size(FileCaller{request}));
}

void StorePath::prepare_change(const Request& request, InodeId inode) {
  if (const auto file = find_file(inode)) {
    file->record_caller(request.deadline.caller_thread_id);
    // The write waits for its lease here.
    file->get_pages().prepare_write_call(
        FileCaller{Request{request.handle, file_system_, RequestKind::data}});
  }
}

// After a timeout, the next holder's refresh asks this mount to publish.
bool StorePath::publish_writes(const Request& request, std::uint64_t handle) {
  const auto result = get_handle(handle).file->get_pages().publish_changes(FileCaller{request});
  return result || (result.error().error_number != ENOSPC && result.error().error_number != EDQUOT);
}

void StorePath::refresh_contents(const Request& request, const FileLock& lock, std::uint64_t handle) {
  const StoreHandle locked = resolve_handle(request, lock.inode, handle);
  check_file_result(locked.file->get_pages().refresh_contents(FileCaller{request}, locked.id));
}

std::shared_ptr<StoreFile> StorePath::find_file(InodeId inode) {
  std::shared_ptr<StoreFile> file;
  file_system_.nodes.visit_node(
      inode, [&](const Node& node) { file = std::static_pointer_cast<StoreFile>(node.content_state); });
  return file;
}

std::shared_ptr<StoreFile> StorePath::get_file(InodeId inode) {
  auto file = find_file(inode);
  if (!file) throw_errno(ESTALE);
  return file;
}

std::uint64_t StorePath::add_handle(const Request& request, InodeId inode, StoreHandle handle) {
  if (opener_.has_node_directory())
    std::call_once(node_directory_flag_,
                   [this] { kernel_.start_task([this] { opener_.cache_node_directory(); }); });
  handle.file->add_handle(service_->get_file(inode), handle.id, handle.is_writable,
                          request.deadline.caller_thread_id);
  handle.inode = inode;
  handle.retained_handle = request.file_system.client.retain_handle(inode);
  return handles_.add_handle(std::make_unique<StoreHandle>(std::move(handle)));
}

void StorePath::close_handle(std::uint64_t handle) {
  const std::unique_ptr<StoreHandle> closed = handles_.take_handle(handle);
  closed->file->remove_handle(closed->id);
}

StoreHandle StorePath::resolve_handle(const Request& request, InodeId inode, std::uint64_t handle) {
  if (handle == own_handle) return {get_file(inode), page_cache::own_handle};
  const StoreHandle& resolved = get_handle(handle);
  resolved.file->record_caller(request.deadline.caller_thread_id);
  return resolved;
}

void StorePath::throw_file_error(const contents::FileError& error) {
  if (error.error_number == EIO && !error.message.empty()) {
    const std::scoped_lock lock{log_mutex_};
    if (const TimePoint now = BootClock::now(); now >= next_log_time_) {
      next_log_time_ = now + min_log_interval;
      print_diagnostic("fieldlock", fmt::format("a call failed with EIO: {}", error.message));
    }
  }
  throw_errno(error.error_number);
}

}  // namespace fieldlock::mount
