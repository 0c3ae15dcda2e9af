#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>

#include "fieldlock/client.h"

namespace fieldlock::bench {

/// Ends a run that cannot continue, such as one whose set-up fails. run_benchmark turns it into a value.
class RunError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Returns the value of `result`, or throws a RunError that begins with `action`.
template <class Value>
Value get_or_throw(Result<Value> result, std::string_view action) {
  if (result) return std::move(*result);
  const Error& error = result.error();
  throw RunError{fmt::format("{} failed with {}{}{}", action, get_status_name(error.status),
                             error.message.empty() ? "" : ": ", error.message)};
}

/// The part of Client that the generator uses.
class Session {
 public:
  virtual ~Session() = default;
  virtual void execute_async(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback) = 0;
  [[nodiscard]] virtual Result<AnyReply> execute(AnyRequest request, const CallOptions& options) = 0;
  [[nodiscard]] virtual Result<std::string> read_file(const std::string& /*path*/) {
    return std::unexpected(Error{Status::not_supported});
  }
  /// Returns what makes the calls of one of the session's workers.
  [[nodiscard]] virtual Session& get_worker_session(std::size_t /*worker_index*/) { return *this; }

  /// A blocking call for the set-up and the recount, which throws a RunError unless it succeeds.
  template <class Request>
  typename Request::Reply call(Request request, const Credentials& credentials = {}) {
    const std::string action = fmt::format("a call on {:?}", request.location.path);
    return std::get<typename Request::Reply>(
        get_or_throw(execute(std::move(request), {credentials}), action));
  }
};

/// The part of Cluster that the generator uses. Tests substitute a service that gives wrong answers.
class Service {
 public:
  virtual ~Service() = default;
  [[nodiscard]] virtual std::unique_ptr<Session> open_session(const SessionOptions& options) = 0;
  [[nodiscard]] virtual Result<ClusterStatus> get_status() = 0;
};

/// Returns 0 if `server` has no counter `name`.
[[nodiscard]] std::uint64_t get_counter(const ServerReport& server, std::string_view name);

[[nodiscard]] std::unique_ptr<Service> make_cluster_service(Cluster cluster);

/// Calls `task` with each index below `count` on up to 64 threads, and rethrows the first exception.
void run_in_parallel(std::size_t count, const std::function<void(std::size_t)>& task);

}  // namespace fieldlock::bench
