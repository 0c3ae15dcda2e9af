#pragma once

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <mutex>

#include "bench/service.h"
#include "unit/bench/memory_file_system.h"

namespace fieldlock::bench {

/// Serves a MemoryFileSystem. Like the client library, it completes some calls inline and the others on
/// several threads, out of order.
class FakeService final : public Service {
 public:
  using Apply = std::function<Result<AnyReply>(const AnyRequest&)>;
  /// Answers a request, and may call `apply` any number of times. Calls never overlap.
  using Interceptor = std::function<Result<AnyReply>(const AnyRequest&, const Apply& apply)>;

  explicit FakeService(Interceptor interceptor) : interceptor_(std::move(interceptor)) {}
  ~FakeService() override { threads_.join(); }

  std::unique_ptr<Session> open_session(const SessionOptions& /*options*/) override {
    return std::make_unique<FakeSession>(*this);
  }
  Result<ClusterStatus> get_status() override {
    return ClusterStatus{
        .failure_tolerance = 7,
        .servers = std::vector(MemoryFileSystem::server_count, ServerReport{.state = ServerState::up})};
  }
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }

 private:
  class FakeSession final : public Session {
   public:
    explicit FakeSession(FakeService& service) : service_(&service) {}

    void execute_async(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback) override {
      if (std::holds_alternative<Stat>(request)) return callback(execute(std::move(request), options));
      boost::asio::post(service_->threads_, [this, request = std::move(request), options,
                                             callback = std::move(callback)]() mutable {
        callback(execute(std::move(request), options));
      });
    }

    Result<AnyReply> execute(AnyRequest request, const CallOptions& options) override {
      const std::lock_guard lock{service_->mutex_};
      ++service_->call_count_;
      const Apply apply = [&](const AnyRequest& applied) {
        return service_->file_system_.execute(applied, options.credentials);
      };
      return service_->interceptor_ ? service_->interceptor_(request, apply) : apply(request);
    }

    Result<std::string> read_file(const std::string& path) override {
      const std::lock_guard lock{service_->mutex_};
      return service_->file_system_.read_file(path);
    }

   private:
    FakeService* service_;
  };

  Interceptor interceptor_;
  std::mutex mutex_;
  MemoryFileSystem file_system_;
  std::atomic<std::uint64_t> call_count_{0};
  boost::asio::thread_pool threads_{3};
};

}  // namespace fieldlock::bench
