#include "mount/fuse/request_gate.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <iterator>
#include <map>
#include <thread>
#include <utility>

#include "mount/caller/caller_state.h"
#include "mount/fuse/device.h"

namespace fieldlock::mount {
namespace {

fuse_in_header get_header(const std::string& request) {
  fuse_in_header header{};
  request.copy(reinterpret_cast<char*>(&header), sizeof header);
  return header;
}

/// Returns whether the kernel usually holds the lock of a file's inode or page during such a request.
bool may_hold_kernel_lock(std::uint32_t opcode) {
  return std::ranges::count(std::array{FUSE_FALLOCATE, FUSE_FSYNC, FUSE_GETXATTR, FUSE_LSEEK, FUSE_READ,
                                       FUSE_SETATTR, FUSE_WRITE},
                            opcode) != 0;
}

}  // namespace

ssize_t RequestGate::read_request(int device, void* buffer, std::size_t max_bytes) {
  {
    ++direct_reader_count_;
    const absl::Cleanup end_read{[this] { --direct_reader_count_; }};
    if (is_direct_) return ::read(device, buffer, max_bytes);
  }
  const std::scoped_lock lock{mutex_};
  if (released_requests_.empty()) {
    errno = EAGAIN;
    return -1;
  }
  const std::size_t byte_count = released_requests_.front().copy(static_cast<char*>(buffer), max_bytes);
  released_requests_.pop_front();
  update_flags();
  return static_cast<ssize_t>(byte_count);
}

void RequestGate::update_flags() {
  has_released_requests_ = !released_requests_.empty();
  is_direct_ = !is_closed_ && released_requests_.empty();
}

void RequestGate::repeat_request(std::string request) {
  const std::scoped_lock lock{mutex_};
  (is_closed_ ? held_requests_ : released_requests_).push_back(std::move(request));
  update_flags();
}

void RequestGate::close_gate() {
  {
    const std::scoped_lock lock{mutex_};
    is_closed_ = true;
    update_flags();
  }
  while (direct_reader_count_ != 0) std::this_thread::yield();
}

void RequestGate::open_gate() {
  const std::scoped_lock lock{mutex_};
  std::ranges::move(std::exchange(held_requests_, {}), std::back_inserter(released_requests_));
  is_closed_ = false;
  update_flags();
}

void RequestGate::hold_queued_requests(int device) {
  // FORGET and RELEASE have no waiting caller, so the queue may never be empty.
  constexpr int max_request_count = 4096;
  RequestBuffer buffer;
  for (int index = 0; index < max_request_count && buffer.read_request(device) == 0; ++index)
    repeat_request(std::string{buffer.get_bytes()});
}

template <class Predicate>
void RequestGate::release_requests(Predicate is_selected) {
  const std::scoped_lock lock{mutex_};
  for (std::string& request : std::exchange(held_requests_, {}))
    (is_selected(request) ? released_requests_ : held_requests_).push_back(std::move(request));
  update_flags();
}

void RequestGate::release_awaited_requests(absl::FunctionRef<bool(std::uint64_t)> is_awaited) {
  // One answer for each node keeps the order of its writes.
  std::map<std::uint64_t, bool> answers;
  release_requests([&](const std::string& request) {
    const fuse_in_header header = get_header(request);
    if (header.opcode != FUSE_WRITE && header.pid != 0 && is_own_thread(static_cast<pid_t>(header.pid)))
      return true;
    if (header.opcode != FUSE_NOTIFY_REPLY && !may_hold_kernel_lock(header.opcode)) return false;
    const auto [answer, is_new] = answers.try_emplace(header.nodeid);
    if (is_new) answer->second = is_awaited(header.nodeid);
    return answer->second;
  });
}

// Only the waits for file locks end at an interrupt.
void RequestGate::release_bounded_requests() {
  release_requests([](const std::string& request) {
    const std::uint32_t opcode = get_header(request).opcode;
    return opcode != FUSE_SETLKW && opcode != FUSE_INTERRUPT;
  });
}

std::vector<std::string> RequestGate::list_held_requests() {
  const std::scoped_lock lock{mutex_};
  return {held_requests_.begin(), held_requests_.end()};
}

}  // namespace fieldlock::mount
