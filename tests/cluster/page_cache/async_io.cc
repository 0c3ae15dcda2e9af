#include "cluster/page_cache/async_io.h"

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <optional>
#include <utility>

#include "cluster/page_cache/scenario.h"

namespace fieldlock::page_scenarios {
namespace {

struct Transfer {
  bool is_write = false;
  int descriptor = -1;
  iovec buffer{};
  off_t offset = 0;
  int flags = 0;
};

/// It has one entry in each queue.
class Ring {
 public:
  Ring() {
    parameters_.flags = IORING_SETUP_CQSIZE;
    parameters_.cq_entries = 1;
    descriptor_ = static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters_));
    if (descriptor_ < 0) return;
    const auto map_region = [&](off_t offset) {
      void* address = ::mmap(nullptr, page_size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, offset);
      require(address != MAP_FAILED);
      return address;
    };
    queues_ = static_cast<char*>(map_region(IORING_OFF_SQ_RING));
    submission_ = static_cast<io_uring_sqe*>(map_region(IORING_OFF_SQES));
  }

  std::optional<std::int64_t> run_transfer(const Transfer& transfer) {
    if (descriptor_ < 0) return std::nullopt;
    *submission_ = {};
    submission_->opcode = transfer.is_write ? IORING_OP_WRITE : IORING_OP_READ;
    submission_->fd = transfer.descriptor;
    submission_->off = transfer.offset;
    submission_->addr = reinterpret_cast<std::uint64_t>(transfer.buffer.iov_base);
    submission_->len = transfer.buffer.iov_len;
    submission_->rw_flags = transfer.flags;
    ++get_index(parameters_.sq_off.tail);
    require(::syscall(SYS_io_uring_enter, descriptor_, 1, 0, 0, nullptr, 0) == 1);
    while (get_index(parameters_.cq_off.head) == get_index(parameters_.cq_off.tail))
      ::syscall(SYS_io_uring_enter, descriptor_, 0, 1, IORING_ENTER_GETEVENTS, nullptr, 0);
    const int result = reinterpret_cast<io_uring_cqe*>(queues_ + parameters_.cq_off.cqes)->res;
    ++get_index(parameters_.cq_off.head);
    return result;
  }

 private:
  std::atomic<std::uint32_t>& get_index(std::uint32_t offset) {
    return *reinterpret_cast<std::atomic<std::uint32_t>*>(queues_ + offset);
  }

  io_uring_params parameters_{};
  int descriptor_ = -1;
  char* queues_ = nullptr;
  io_uring_sqe* submission_ = nullptr;
};

class AioContext {
 public:
  AioContext() { ::syscall(SYS_io_setup, 1, &context_); }

  [[nodiscard]] std::optional<std::int64_t> run_transfer(const Transfer& transfer) const {
    if (context_ == 0) return std::nullopt;
    iocb request{};
    request.aio_lio_opcode = transfer.is_write ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD;
    request.aio_fildes = transfer.descriptor;
    request.aio_buf = reinterpret_cast<std::uint64_t>(transfer.buffer.iov_base);
    request.aio_nbytes = transfer.buffer.iov_len;
    request.aio_offset = transfer.offset;
    request.aio_rw_flags = transfer.flags;
    iocb* address = &request;
    if (::syscall(SYS_io_submit, context_, 1, &address) != 1) return -errno;
    io_event event{};
    require(::syscall(SYS_io_getevents, context_, 1, 1, &event, nullptr) == 1);
    return event.res;
  }

 private:
  aio_context_t context_ = 0;
};

/// A child process cannot use its parent's.
template <class Queue>
Queue& get_queue() {
  static std::optional<Queue> queue;
  static pid_t owner_id = 0;
  if (std::exchange(owner_id, ::getpid()) != ::getpid()) queue.emplace();
  return *queue;
}

ssize_t run_transfer(AsyncInterface interface, const Transfer& transfer) {
  const std::optional<std::int64_t> result = interface == AsyncInterface::io_uring
                                                 ? get_queue<Ring>().run_transfer(transfer)
                                                 : get_queue<AioContext>().run_transfer(transfer);
  if (!result) {
    return (transfer.is_write ? ::pwritev2 : ::preadv2)(transfer.descriptor, &transfer.buffer, 1,
                                                        transfer.offset, transfer.flags);
  }
  if (*result >= 0) return *result;
  errno = static_cast<int>(-*result);
  return -1;
}

}  // namespace

ssize_t read_async(AsyncInterface interface, int descriptor, std::span<char> buffer, off_t offset) {
  return run_transfer(interface, {false, descriptor, {buffer.data(), buffer.size()}, offset});
}

ssize_t write_async(AsyncInterface interface, int descriptor, std::string_view bytes, off_t offset,
                    int flags) {
  return run_transfer(interface,
                      {true, descriptor, {const_cast<char*>(bytes.data()), bytes.size()}, offset, flags});
}

}  // namespace fieldlock::page_scenarios
