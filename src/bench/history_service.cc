#include "bench/history_service.h"

#include <chrono>
#include <utility>

namespace fieldlock::bench {
namespace {

std::int64_t read_monotonic_ns() {
  return std::chrono::nanoseconds{std::chrono::steady_clock::now().time_since_epoch()}.count();
}

}  // namespace

class HistoryService::RecordingSession final : public Session {
 public:
  RecordingSession(HistoryService& service, std::unique_ptr<Session> inner)
      : service_(&service), id_(service.next_session_id_++), inner_(std::move(inner)) {}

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

 private:
  [[nodiscard]] HistoryRecord begin_record(const AnyRequest& request, const CallOptions& options) const {
    return {.session = id_,
            .credentials = options.credentials,
            .request = request,
            .start_ns = read_monotonic_ns()};
  }

  HistoryService* service_;
  std::uint64_t id_;
  std::unique_ptr<Session> inner_;
};

std::unique_ptr<Session> HistoryService::open_session(const SessionOptions& options) {
  return std::make_unique<RecordingSession>(*this, inner_->open_session(options));
}

Result<AnyReply> HistoryService::write_record(HistoryRecord& record, Result<AnyReply> result) {
  record.end_ns = read_monotonic_ns();
  record.result = std::move(result);
  thread_local std::string line;
  line.clear();
  append_history_record(line, record);
  const std::lock_guard lock{output_mutex_};
  *output_ << line;
  return std::move(record.result);
}

}  // namespace fieldlock::bench
