#include "mount/directory_path/write_gate.h"

#include <algorithm>
#include <utility>

#include "mount/directory_path/caller_inspection.h"
#include "mount/fuse/request_loop.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {

WriteGate::Change::Change(WriteGate& gate, pid_t thread_id) : gate_(gate) {
  const std::scoped_lock lock{gate_.mutex_};
  ++gate_.change_count_;
  if (thread_id != 0)
    std::erase_if(gate_.calls_, [&](const Call& call) { return call.thread_id == thread_id; });
}

WriteGate::Change::~Change() {
  const std::scoped_lock lock{gate_.mutex_};
  if (--gate_.change_count_ == 0) gate_.condition_.notify_all();
}

std::optional<std::uint64_t> WriteGate::start_call(pid_t thread_id) {
  const RequestLoop::NestedWait wait;  // A change waits for reads and writebacks.
  std::unique_lock lock{mutex_};
  const TimePoint start_time = BootClock::now();
  const auto is_ended = [&](const Call& call) {
    return call.thread_id == thread_id || call.expiry_time < start_time;
  };
  std::erase_if(calls_, is_ended);
  condition_.notify_all();
  wait_until_deadline(condition_, lock, [&] { return change_count_ == 0; });
  calls_.push_back({thread_id, BootClock::now() + max_request_delay_});
  return std::exchange(lower_size_, std::nullopt);
}

void WriteGate::start_request() {
  const std::scoped_lock lock{mutex_};
  has_request_ = true;
}

void WriteGate::end_request(pid_t thread_id, bool may_continue) {
  const std::scoped_lock lock{mutex_};
  has_request_ = false;
  calls_.clear();
  if (may_continue) calls_.push_back({thread_id, BootClock::now() + max_request_delay_});
  condition_.notify_all();
}

void WriteGate::record_lower_size(std::uint64_t size) {
  const std::scoped_lock lock{mutex_};
  lower_size_ = size;
}

void WriteGate::read_end_offsets(InodeId inode) {
  std::unique_lock lock{mutex_};
  for (const Call& started : std::vector{calls_}) {
    if (started.end_offset || started.expiry_time < BootClock::now()) continue;
    lock.unlock();
    const std::uint64_t end_offset = find_write_end_offset(started.thread_id, inode).value_or(UINT64_MAX);
    lock.lock();
    // If these are the arguments of the thread's next call, `started` has ended.
    for (Call& call : calls_) {
      if (call.thread_id == started.thread_id && call.expiry_time == started.expiry_time)
        call.end_offset = end_offset;
    }
  }
}

bool WriteGate::has_calls_beyond(std::uint64_t size) {
  const std::scoped_lock lock{mutex_};
  return !is_idle(size);
}

bool WriteGate::has_started_call() {
  const std::scoped_lock lock{mutex_};
  return has_request_ || !calls_.empty();
}

void WriteGate::wait_for_calls() {
  const RequestLoop::NestedWait wait;
  std::unique_lock lock{mutex_};
  wait_until_deadline(condition_, lock, [&] { return is_idle(); });
}

bool WriteGate::is_idle(std::uint64_t size) {
  const TimePoint time = BootClock::now();
  return !has_request_ && std::ranges::all_of(calls_, [&](const Call& call) {
    return call.expiry_time < time || call.end_offset.value_or(UINT64_MAX) <= size ||
           !may_be_in_write(call.thread_id);
  });
}

}  // namespace fieldlock::mount
