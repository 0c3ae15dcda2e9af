#pragma once

#include <atomic>
#include <mutex>
#include <ostream>

#include "bench/service.h"
#include "json/call_json.h"

namespace fieldlock::bench {

/// Writes one line to `output` for every call of every session. It outlives its sessions.
class HistoryService final : public Service {
 public:
  HistoryService(Service& inner, std::ostream& output) : inner_(&inner), output_(&output) {}

  std::unique_ptr<Session> open_session(const SessionOptions& options) override;
  Result<ClusterStatus> get_status() override { return inner_->get_status(); }

 private:
  class RecordingSession;

  /// Completes `record` with `result`, writes it and returns the result.
  Result<AnyReply> write_record(HistoryRecord& record, Result<AnyReply> result);

  Service* inner_;
  std::ostream* output_;
  std::mutex output_mutex_;
  std::atomic<std::uint64_t> next_session_id_{0};
};

}  // namespace fieldlock::bench
