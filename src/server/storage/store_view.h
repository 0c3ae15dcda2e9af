#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "common/base/ids.h"
#include "common/base/scheduler.h"

namespace fieldlock {

/// Immutable key-value pairs. A scan may block, so only the job of a StoreView may call it.
class PairSource {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// Returns false to end the scan.
  using Visitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  virtual ~PairSource() = default;
  /// Visits the pairs with begin <= key < end, in key order.
  virtual void scan(std::string_view begin, std::string_view end, Visitor visit) const = 0;
};

/// A shard's stored state at one position, for long scans. Destroying it cancels its pending callbacks.
class StoreView {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  using Job = std::move_only_function<std::string(const PairSource& pairs)>;

  virtual ~StoreView() = default;
  /// Returns the last log entry that the state includes.
  [[nodiscard]] virtual LogIndex get_applied_index() const = 0;
  /// Runs `job` on a background thread, possibly beside other jobs and after the view's destruction.
  /// It yields nothing if a scan finds damage; see Store::has_deferred_damage.
  virtual void run_job(Job job, std::move_only_function<void(std::optional<std::string>)> on_done) = 0;
};

}  // namespace fieldlock
