#include "client/runtime/io_thread.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/crypto.h>
#include <pthread.h>

#include <csignal>

#include "common/net/process_lifetime.h"

namespace fieldlock::client {
namespace {

thread_local IoThread* current_io_thread = nullptr;

}  // namespace

IoThread::IoThread() {
  loop_.set_flush_hook([this] {
    for (SessionCore* core : unflushed_cores_) core->flush();
    unflushed_cores_.clear();
  });
  // The thread inherits a full signal mask, so that the application's signals go to its own threads.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); };
  thread_ = std::thread{[this] { run(); }};
}

IoThread::~IoThread() {
  loop_.stop();
  thread_.join();
}

IoThread* IoThread::get_current() { return current_io_thread; }

void IoThread::run() {
  pthread_setname_np(pthread_self(), "fieldlock-io");
  current_io_thread = this;
  loop_.run();
  const ForkGuard fork_guard;
  OPENSSL_thread_stop();
}

}  // namespace fieldlock::client
