#pragma once

#include <atomic>
#include <mutex>
#include <ostream>

#include "bench/histogram.h"
#include "bench/history_clock.h"
#include "bench/process.h"
#include "bench/service.h"
#include "common/json/call_json.h"

namespace fieldlock::bench {

/// Writes one line to `output` for every call of every session. It outlives its sessions. A call's interval
/// covers the uncertainty of `clock`, so the outputs of all processes together are one history.
class HistoryService final : public Service {
 public:
  HistoryService(Service& inner, std::ostream& output, const HistoryClock& clock, Process process)
      : inner_(&inner), output_(&output), clock_(&clock), process_(process) {}

  std::unique_ptr<Session> open_session(const SessionOptions& options) override;
  Result<ClusterStatus> get_status() override { return inner_->get_status(); }

  /// Flushes the output, and returns the uncertainty of the clock at the end of each call. Throws a RunError
  /// if the history is incomplete or its times are unreliable.
  [[nodiscard]] Histogram finish_history();

 private:
  class RecordingSession;

  /// Completes `record` with `result`, writes it and returns the result.
  Result<AnyReply> write_record(HistoryRecord& record, Result<AnyReply> result);

  Service* inner_;
  std::ostream* output_;
  const HistoryClock* clock_;
  Process process_;
  std::mutex output_mutex_;
  Histogram clock_uncertainties_;
  std::atomic<std::uint64_t> session_count_{0};
};

}  // namespace fieldlock::bench
