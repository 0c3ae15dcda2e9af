#pragma once

#include <deque>
#include <functional>

#include "server/maintenance/inspection/inspected_loop.h"
#include "server/maintenance/inspection/wait_diagnosis.h"

namespace fieldlock {

struct SlowOperationOptions {
  Duration threshold = 500ms;
  /// Receives each line of the log. It may be empty.
  std::function<void(std::string_view)> write_line;
};

/// Counts the calls that exceed the threshold. It diagnoses and logs them at a limited rate.
class SlowOperationLog {
 public:
  SlowOperationLog(ServerContext context, SlowOperationOptions options, const InspectedLoops& loops,
                   BroadcastTable& broadcasts);

  /// Oldest first.
  [[nodiscard]] std::vector<SlowOperation> list_recent() const { return {recent_.begin(), recent_.end()}; }

 private:
  Task<> check_calls();
  [[nodiscard]] bool take_permit();
  /// `operation.path` is the name, or empty.
  Task<> report_operation(SlowOperation operation, WaitingCall call);

  ServerContext context_;
  SlowOperationOptions options_;
  const InspectedLoops& loops_;
  BroadcastTable& broadcasts_;
  std::uint64_t& slow_call_count_;
  std::uint64_t omitted_count_ = 0;  ///< Since the last line.
  TimePoint permit_time_;
  std::deque<SlowOperation> recent_;
  TaskScope tasks_;
};

}  // namespace fieldlock
