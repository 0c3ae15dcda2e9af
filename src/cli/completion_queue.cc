#include "cli/completion_queue.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <cerrno>
#include <system_error>

namespace fieldlock::cli {

CompletionQueue::CompletionQueue() : wakeup_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!wakeup_.is_open()) throw std::system_error{errno, std::generic_category(), "cannot create an eventfd"};
}

void CompletionQueue::post(Completion completion) {
  const std::scoped_lock lock{mutex_};
  posted_.push_back(std::move(completion));
  if (std::exchange(is_owner_waiting_, false)) ::eventfd_write(wakeup_.get(), 1);
}

bool CompletionQueue::run_completions() {
  std::vector<Completion> completions;
  {
    const std::scoped_lock lock{mutex_};
    completions.swap(posted_);
    is_owner_waiting_ = false;
  }
  for (Completion& completion : completions) completion();
  return !completions.empty();
}

bool CompletionQueue::wait_for_event(std::optional<int> input_descriptor,
                                     std::optional<std::chrono::milliseconds> timeout) {
  int timeout_ms = timeout ? static_cast<int>(timeout->count()) : -1;
  {
    const std::scoped_lock lock{mutex_};
    is_owner_waiting_ = posted_.empty();
    if (!is_owner_waiting_) timeout_ms = 0;
  }
  std::array<pollfd, 2> descriptors{
      {{.fd = wakeup_.get(), .events = POLLIN}, {.fd = input_descriptor.value_or(-1), .events = POLLIN}}};
  if (::poll(descriptors.data(), descriptors.size(), timeout_ms) < 0 && errno != EINTR) {
    throw std::system_error{errno, std::generic_category(), "poll failed"};
  }
  if (eventfd_t count = 0; descriptors[0].revents != 0) ::eventfd_read(wakeup_.get(), &count);
  return descriptors[1].revents != 0;
}

}  // namespace fieldlock::cli
