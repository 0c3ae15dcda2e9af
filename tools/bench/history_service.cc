#include "bench/history_service.h"

#include <utility>

namespace fieldlock::bench {

class HistoryService::RecordingSession final : public Session {
 public:
  RecordingSession(HistoryService& service, std::unique_ptr<Session> inner)
      : service_(&service),
        id_((service.session_count_++ * service.process_.count) + service.process_.index),
        inner_(std::move(inner)) {}

  void execute_async(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback) override {
    HistoryRecord record = begin_record(request, options);
    inner_->execute_async(
        std::move(request), options,
        [service = service_, record = std::move(record), callback = std::move(callback)](
            Result<AnyReply> result) mutable { callback(service->write_record(record, std::move(result))); });
  }

  Result<AnyReply> execute(AnyRequest request, const CallOptions& options) override {
    HistoryRecord record = begin_record(request, options);
    return service_->write_record(record, inner_->execute(std::move(request), options));
  }

  Result<std::string> read_file(const std::string& path) override { return inner_->read_file(path); }

 private:
  [[nodiscard]] HistoryRecord begin_record(const AnyRequest& request, const CallOptions& options) const {
    return {.session = id_,
            .credentials = options.credentials,
            .request = request,
            .start_ns = service_->clock_->read_time().earliest_ns};
  }

  HistoryService* service_;
  std::uint64_t id_;
  std::unique_ptr<Session> inner_;
};

std::unique_ptr<Session> HistoryService::open_session(const SessionOptions& options) {
  return std::make_unique<RecordingSession>(*this, inner_->open_session(options));
}

Histogram HistoryService::finish_history() {
  const std::lock_guard lock{output_mutex_};
  if (!output_->flush()) throw RunError{"a write to the --history file failed, so the history is incomplete"};
  if (!clock_->is_consistent()) {
    throw RunError{
        fmt::format("the clock differed from that of process 0 by more than {} ppm in rate, so the "
                    "times in the history are unreliable",
                    ClockBounds::max_drift_ppm)};
  }
  return clock_uncertainties_;
}

Result<AnyReply> HistoryService::write_record(HistoryRecord& record, Result<AnyReply> result) {
  const TimeInterval end = clock_->read_time();
  record.end_ns = end.latest_ns;
  record.result = std::move(result);
  thread_local std::string line;
  line.clear();
  append_history_record(line, record);
  const std::lock_guard lock{output_mutex_};
  *output_ << line;
  clock_uncertainties_.record(Duration{end.latest_ns - end.earliest_ns});
  return std::move(record.result);
}

}  // namespace fieldlock::bench
