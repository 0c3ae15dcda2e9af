#include "server/runtime/network_thread.h"

#include <pthread.h>

#include "common/base/thread_placement.h"
#include "server/runtime/prefaulted_heap.h"

namespace fieldlock {
namespace {

/// Above this, the thread stops reading its sockets, so that TCP slows the senders.
constexpr std::size_t max_input_backlog_bytes = std::size_t{64} << 20U;

}  // namespace

NetworkThread::NetworkThread(EventLoop& node_loop, bool has_own_thread, FrameChannel::Handler on_input,
                             FrameChannel::Handler on_output)
    : own_loop_(has_own_thread ? std::make_unique<EventLoop>() : nullptr),
      loop_(has_own_thread ? *own_loop_ : node_loop),
      input_(loop_, node_loop, std::move(on_input)),
      output_(node_loop, loop_, std::move(on_output)) {}

void NetworkThread::start(const char* thread_name) {
  if (!own_loop_) return;
  loop_.set_flush_hook([this] { flush_input(); });
  thread_ = std::thread{[this] {
    use_prefaulted_heap();
    place_thread(ThreadRole::event_loop);
    loop_.run();
  }};
  pthread_setname_np(thread_.native_handle(), thread_name);
}

void NetworkThread::flush_input() {
  input_.flush();
  while (input_.get_backlog_bytes() > max_input_backlog_bytes && !is_stopping_)
    std::this_thread::sleep_for(1ms);
}

void NetworkThread::stop() {
  if (!own_loop_) return;
  is_stopping_ = true;
  loop_.stop();
  thread_.join();
}

}  // namespace fieldlock
