#include "server/runtime/loop_thread.h"

#include <pthread.h>

#include "common/base/check.h"

namespace fieldlock {

void LoopThread::start(const std::string& thread_name, Action prepare_thread) {
  thread_ = std::thread{[this, prepare_thread = std::move(prepare_thread)]() mutable {
    prepare_thread();
    loop_.run();
  }};
  pthread_setname_np(thread_.native_handle(), thread_name.c_str());
}

void LoopThread::stop() {
  loop_.stop();
  thread_.join();
}

clockid_t LoopThread::get_cpu_clock() {
  clockid_t clock{};
  check(pthread_getcpuclockid(thread_.native_handle(), &clock) == 0, "a running thread has a CPU clock");
  return clock;
}

}  // namespace fieldlock
