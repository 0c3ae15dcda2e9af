#include "contents/store/backends/store_thread.h"

#include <pthread.h>

#include <csignal>

#include "common/base/thread_placement.h"

namespace fieldlock {

void prepare_store_thread() {
  pthread_setname_np(pthread_self(), "content-store");
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  place_thread(ThreadRole::worker);
}

}  // namespace fieldlock
