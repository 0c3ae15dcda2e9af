#include "mount/page_cache/fuse_kernel.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <string_view>
#include <utility>

namespace fieldlock::page_cache {
namespace {

using std::string_view_literals::operator""sv;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
thread_local WriteOrder::Ticket received_ticket;

std::uint64_t get_node_id(InodeId inode) { return std::to_underlying(inode); }

}  // namespace

class FuseKernel::OwnThreadScope {
 public:
  explicit OwnThreadScope(FuseKernel& kernel) : kernel_(kernel) {
    const std::scoped_lock lock{kernel_.mutex_};
    kernel_.own_threads_.insert(thread_id_);
    ++kernel_.own_thread_count_;
  }
  OwnThreadScope(const OwnThreadScope&) = delete;
  OwnThreadScope& operator=(const OwnThreadScope&) = delete;
  ~OwnThreadScope() {
    const std::scoped_lock lock{kernel_.mutex_};
    kernel_.own_threads_.erase(thread_id_);
    --kernel_.own_thread_count_;
  }

 private:
  FuseKernel& kernel_;
  const pid_t thread_id_ = ::gettid();
};

class FuseKernel::FileDescriptor final : public OwnDescriptor {
 public:
  FileDescriptor(FuseKernel& kernel, Descriptor descriptor)
      : kernel_(kernel), descriptor_(std::move(descriptor)) {
    ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  FileDescriptor(const FileDescriptor&) = delete;
  FileDescriptor& operator=(const FileDescriptor&) = delete;
  // A close takes the inode lock, and sends a request.
  ~FileDescriptor() override {
    kernel_.start_task([&kernel = kernel_, descriptor = std::move(descriptor_)]() mutable {
      const OwnThreadScope scope{kernel};
      const Descriptor closed = std::move(descriptor);
    });
  }

  std::uint64_t get_inode_size() override {
    struct statx status{};
    ::statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status);
    return status.stx_size;
  }

  FileResult<> request_attributes() override {
    const OwnThreadScope scope{kernel_};
    struct statx status{};
    if (::statx(descriptor_.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status) == 0)
      return {};
    return std::unexpected(FileError{errno, "the mount's own statx of the file failed"});
  }

  void request_seek() override {
    const OwnThreadScope scope{kernel_};
    ::lseek(descriptor_.get(), 0, SEEK_DATA);
  }

  void start_writeback(Range pages) override { sync_range(pages, SYNC_FILE_RANGE_WRITE); }
  void write_back_pages(Range pages) override {
    sync_range(pages, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  }

  void evict_pages(std::uint64_t first_page) override {
    ::posix_fadvise(descriptor_.get(), get_offset(first_page), 0, POSIX_FADV_DONTNEED);
  }

  void touch_page(std::uint64_t page) override {
    const OwnThreadScope scope{kernel_};
    off_t offset = get_offset(page);
    ::sendfile(kernel_.null_device_.get(), descriptor_.get(), &offset, 1);
  }

 private:
  [[nodiscard]] off_t get_offset(std::uint64_t page) const {
    return static_cast<off_t>(page * kernel_.page_size_);
  }
  void sync_range(Range pages, unsigned flags) const {
    ::sync_file_range(descriptor_.get(), get_offset(pages.begin), get_offset(pages.end - pages.begin), flags);
  }

  FuseKernel& kernel_;
  Descriptor descriptor_;
};

FuseKernel::FuseKernel(MountFunctions functions)
    : functions_(std::move(functions)),
      page_size_(::getpagesize()),
      null_device_(::open("/dev/null", O_WRONLY | O_CLOEXEC)) {}

FuseKernel::~FuseKernel() { stop_tasks(); }

ssize_t FuseKernel::read_request(void* buffer, absl::FunctionRef<ssize_t()> read_device) {
  received_ticket.release();
  WriteOrder::Reception reception{write_order_};
  const ssize_t byte_count = read_device();
  if (std::cmp_less(byte_count, sizeof(fuse_in_header))) return byte_count;
  fuse_in_header header{};
  std::memcpy(&header, buffer, sizeof header);
  if (header.opcode == FUSE_WRITE) {
    fuse_write_in write{};
    std::memcpy(&write, static_cast<const char*>(buffer) + sizeof header, sizeof write);
    received_ticket = reception.add_request(InodeId{header.nodeid}, header.unique,
                                            (write.write_flags & FUSE_WRITE_CACHE) != 0);
  } else if (header.opcode == FUSE_NOTIFY_REPLY) {
    const std::scoped_lock lock{mutex_};
    pending_barriers_.erase(header.unique);
    barrier_condition_.notify_all();
    // libfuse would never free the answer to a retrieval that it has not sent.
    errno = EAGAIN;
    return -1;
  }
  return byte_count;
}

WriteOrder::Ticket FuseKernel::take_write_ticket() { return std::move(received_ticket); }

void FuseKernel::stop_tasks() {
  {
    const std::scoped_lock lock{mutex_};
    is_stopping_ = true;
  }
  barrier_condition_.notify_all();
  tasks_.join_threads();
}

template <class Message>
bool FuseKernel::send_notification(int code, Message message, std::string_view payload) {
  fuse_out_header header{
      .len = static_cast<std::uint32_t>(sizeof(fuse_out_header) + sizeof message + payload.size()),
      .error = code};
  const std::array parts{iovec{&header, sizeof header}, iovec{&message, sizeof message},
                         // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): writev only reads it.
                         iovec{const_cast<char*>(payload.data()), payload.size()}};
  return ::writev(device_, parts.data(), parts.size()) >= 0;
}

// An invalidation without a range increments the inode's attr_version.
void FuseKernel::discard_pending_attributes(InodeId inode) {
  send_notification(FUSE_NOTIFY_INVAL_INODE,
                    fuse_notify_inval_inode_out{.ino = get_node_id(inode), .off = -1});
}

void FuseKernel::raise_size(InodeId inode, std::uint64_t size) {
  send_notification(FUSE_NOTIFY_STORE,
                    fuse_notify_store_out{.nodeid = get_node_id(inode), .offset = size - 1, .size = 1},
                    "\0"sv);
}

void FuseKernel::invalidate_pages(InodeId inode, Range pages) {
  send_notification(
      FUSE_NOTIFY_INVAL_INODE,
      fuse_notify_inval_inode_out{.ino = get_node_id(inode),
                                  .off = static_cast<std::int64_t>(pages.begin * page_size_),
                                  .len = static_cast<std::int64_t>((pages.end - pages.begin) * page_size_)});
}

// The kernel queues its answer to an empty retrieval behind all pending requests.
void FuseKernel::wait_for_writebacks(InodeId inode) {
  constexpr Duration poll_interval = 100ms;
  std::unique_lock lock{mutex_};
  const std::uint64_t number = ++barrier_count_;
  pending_barriers_.insert(number);
  lock.unlock();
  const bool is_queued = send_notification(
      FUSE_NOTIFY_RETRIEVE, fuse_notify_retrieve_out{.notify_unique = number, .nodeid = get_node_id(inode)});
  // An abort of the connection drops the answer.
  const auto is_connected = [&] {
    return send_notification(FUSE_NOTIFY_INVAL_INODE,
                             fuse_notify_inval_inode_out{.ino = get_node_id(inode), .off = -1});
  };
  lock.lock();
  const auto is_complete = [&] { return !pending_barriers_.contains(number) || is_stopping_; };
  while (is_queued && !barrier_condition_.wait_for(lock, poll_interval, is_complete) && is_connected()) {
  }
  pending_barriers_.erase(number);
  lock.unlock();
  write_order_.wait_for_writebacks(inode);
}

// No entry has the name "/".
void FuseKernel::wait_for_directory_lock(InodeId directory) {
  send_notification(FUSE_NOTIFY_INVAL_ENTRY,
                    fuse_notify_inval_entry_out{.parent = get_node_id(directory), .namelen = 1}, "/\0"sv);
}

FileResult<std::shared_ptr<OwnDescriptor>> FuseKernel::open_file(InodeId inode) {
  const OwnThreadScope scope{*this};
  Descriptor descriptor = functions_.open_inode(inode);
  if (!descriptor.is_open()) return std::unexpected(FileError{errno, "the mount cannot open its own file"});
  return std::make_shared<FileDescriptor>(*this, std::move(descriptor));
}

void FuseKernel::start_task(std::move_only_function<void()> task) { tasks_.start_task(std::move(task)); }

bool FuseKernel::is_own_thread(pid_t thread_id) const {
  if (own_thread_count_ == 0) return false;
  const std::scoped_lock lock{mutex_};
  return own_threads_.contains(thread_id);
}

std::optional<std::uint64_t> FuseKernel::read_file_size_limit(pid_t thread_id) {
  rlimit limit{};
  if (thread_id == 0 || ::prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) != 0 ||
      limit.rlim_cur == RLIM_INFINITY)
    return std::nullopt;
  return limit.rlim_cur;
}

std::optional<std::string> FuseKernel::read_write_buffer(pid_t thread_id, InodeId inode,
                                                         std::uint64_t call_offset, std::size_t byte_count) {
  return functions_.read_write_buffer(thread_id, inode, call_offset, byte_count);
}

}  // namespace fieldlock::page_cache
