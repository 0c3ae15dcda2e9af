#include "server/storage/failure_handler.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cerrno>
#include <system_error>
#include <utility>

namespace fieldlock {
namespace {

// NOLINTBEGIN(*-non-const-global-variables): both reactions concern the whole process.
std::atomic<StorageFailureHandler*> failure_handler = nullptr;
std::atomic<int> waiting_thread_count = 0;
// NOLINTEND(*-non-const-global-variables)
thread_local bool is_damage_deferred = false;

}  // namespace

void set_storage_failure_handler(StorageFailureHandler* handler) { failure_handler = handler; }

void report_storage_damage(std::string_view message) {
  StorageFailureHandler* handler = failure_handler;
  if (handler == nullptr) return;
  if (is_damage_deferred) {
    handler->handle_deferred_damage(message);
  } else {
    handler->handle_damage(message);
  }
}

DeferredDamageScope::DeferredDamageScope() { is_damage_deferred = true; }

DeferredDamageScope::~DeferredDamageScope() { is_damage_deferred = false; }

void retry_while_disk_is_full(absl::FunctionRef<void()> operation) {
  bool is_waiting = false;
  const absl::Cleanup end_wait = [&] {
    if (is_waiting) --waiting_thread_count;
  };
  while (true) {
    try {
      operation();
      return;
    } catch (const std::system_error& error) {
      StorageFailureHandler* handler = failure_handler;
      if (handler == nullptr || (error.code().value() != ENOSPC && error.code().value() != EDQUOT)) throw;
      if (!std::exchange(is_waiting, true)) ++waiting_thread_count;
      handler->wait_for_disk_space(error.what());
    }
  }
}

bool is_waiting_for_disk_space() { return waiting_thread_count > 0; }

}  // namespace fieldlock
