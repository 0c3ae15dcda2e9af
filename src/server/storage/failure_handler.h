#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

namespace fieldlock {

/// The process's reaction to the storage failures from which it can recover. Any thread calls its methods.
class StorageFailureHandler {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~StorageFailureHandler() = default;
  /// The store has found and recorded damage. If this returns, the operation throws.
  virtual void handle_damage(std::string_view message) = 0;
  /// The same in a DeferredDamageScope. The operation throws.
  virtual void handle_deferred_damage(std::string_view message) = 0;
  /// An operation has failed for lack of space. It is repeated when this returns.
  virtual void wait_for_disk_space(std::string_view message) = 0;
};

/// Without a `handler`, both failures throw. It must outlive every journal and store.
void set_storage_failure_handler(StorageFailureHandler* handler);

void report_storage_damage(std::string_view message);

/// While it exists, the damage that this thread reports does not end the process.
class DeferredDamageScope {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  DeferredDamageScope();
  ~DeferredDamageScope();
};

/// Repeats `operation` while it throws std::system_error with ENOSPC or EDQUOT. Never use it for a sync:
/// after a failed sync, the kernel may have dropped the dirty pages.
void retry_while_disk_is_full(absl::FunctionRef<void()> operation);

/// Returns whether any thread is repeating an operation in retry_while_disk_is_full.
[[nodiscard]] bool is_waiting_for_disk_space();

}  // namespace fieldlock
