#include "session.h"

#include <condition_variable>
#include <future>
#include <mutex>
#include <stdexcept>

#include "finalization.h"

namespace py = pybind11;

namespace fieldlock::python {
namespace {

constexpr std::size_t max_batch_call_count = 1024;
constexpr std::chrono::milliseconds signal_check_interval{100};

/// The results of concurrent calls. The callbacks share it, because a signal can end the wait early.
class ResultCollector : public std::enable_shared_from_this<ResultCollector> {
 public:
  explicit ResultCollector(std::size_t call_count) : results_(call_count) {}

  Callback<AnyReply> make_callback(std::size_t index) {
    return [self = shared_from_this(), index](Result<AnyReply> result) {
      std::unique_lock lock{self->mutex_};
      self->results_[index] = std::move(result);
      if (++self->completed_count_ != self->awaited_count_) return;
      lock.unlock();
      self->completion_.notify_one();
    };
  }

  [[nodiscard]] std::size_t get_completed_count() {
    const std::scoped_lock lock{mutex_};
    return completed_count_;
  }

  /// Returns false after signal_check_interval.
  [[nodiscard]] bool wait_for_completed_count(std::size_t count) {
    std::unique_lock lock{mutex_};
    awaited_count_ = count;
    return completion_.wait_for(lock, signal_check_interval, [&] { return completed_count_ >= count; });
  }

  /// Needs the GIL. Returns once all calls have completed.
  std::vector<Result<AnyReply>> wait_for_results() {
    while (get_completed_count() < results_.size()) {
      if (PyErr_CheckSignals() != 0) throw py::error_already_set{};
      const GilRelease without_gil;
      std::ignore = wait_for_completed_count(results_.size());
    }
    return std::move(results_);
  }

 private:
  std::mutex mutex_;
  std::condition_variable completion_;
  std::vector<Result<AnyReply>> results_;
  std::size_t completed_count_ = 0;
  std::size_t awaited_count_ = 0;
};

template <class Value>
Value get_or_throw(Result<Value> result) {
  if (!result) throw std::invalid_argument{result.error().message};
  return std::move(*result);
}

/// Needs the GIL. Returns false if a signal handler has raised an exception.
template <class Value>
bool wait_until_ready(const std::future<Value>& future) {
  while (PyErr_CheckSignals() == 0) {
    const GilRelease without_gil;
    if (future.wait_for(signal_check_interval) == std::future_status::ready) return true;
  }
  return false;
}

}  // namespace

Session::Session(const std::string& config_path, const SessionOptions& options) {
  struct Parts {
    explicit Parts(Client opened) : client(std::move(opened)) {}
    Client client;
    FileContents contents{client};
  };
  const auto parts =
      std::make_shared<Parts>(get_or_throw(get_or_throw(Cluster::open(config_path)).open_session(options)));
  client_ = {parts, &parts->client};
  contents_ = &parts->contents;
}

Result<AnyReply> Session::execute(AnyRequest request, const CallOptions& options) const {
  const auto collector = std::make_shared<ResultCollector>(1);
  get_client()->execute_async(std::move(request), options, collector->make_callback(0));
  return std::move(collector->wait_for_results().front());
}

std::vector<Result<AnyReply>> Session::execute_batch(std::vector<AnyRequest> requests,
                                                     const CallOptions& options) const {
  const auto collector = std::make_shared<ResultCollector>(requests.size());
  for (std::size_t index = 0; index < requests.size();) {
    if (PyErr_CheckSignals() != 0) throw py::error_already_set{};
    const std::shared_ptr<Client> client = get_client();
    const GilRelease without_gil;
    // Taking the GIL can cost a switch interval, so it is taken only as often as signals need.
    const auto deadline = std::chrono::steady_clock::now() + signal_check_interval;
    while (index < requests.size() && std::chrono::steady_clock::now() < deadline) {
      const std::size_t end = std::min(requests.size(), index + (max_batch_call_count / 4));
      if (!collector->wait_for_completed_count(end - std::min(end, max_batch_call_count))) continue;
      for (; index < end; ++index) {
        client->execute_async(std::move(requests[index]), options, collector->make_callback(index));
      }
    }
  }
  return collector->wait_for_results();
}

Result<AnyReply> Session::resend(const Error& error, const CallOptions& options) const {
  const std::shared_ptr<Client> client = get_client();
  const GilRelease without_gil;
  return client->resend(error.pending, options.timeout);
}

Result<void> Session::set_file_lock(const FileLock& lock, bool should_wait,
                                    const CallOptions& options) const {
  std::promise<Result<void>> promise;
  std::future<Result<void>> future = promise.get_future();
  const std::uint64_t call_id = FileLocks{*get_client()}.set_lock_async(
      lock, should_wait, options,
      [promise = std::move(promise)](Result<void> result) mutable { promise.set_value(std::move(result)); });
  if (wait_until_ready(future)) return future.get();
  if (client_ && !is_inherited()) {
    FileLocks{*client_}.cancel_wait(call_id);
    // The cancelled call can still acquire the lock, so the caller's unlock must follow its end.
    const GilRelease without_gil;
    future.wait();
  }
  throw py::error_already_set{};
}

Result<std::chrono::nanoseconds> Session::confirm_file_locks(const FileLock& lock,
                                                             const CallOptions& options) const {
  using Confirmation = Result<std::chrono::nanoseconds>;
  std::promise<Confirmation> promise;
  std::future<Confirmation> future = promise.get_future();
  FileLocks{*get_client()}.confirm_locks_async(
      lock, options,
      [promise = std::move(promise)](Confirmation result) mutable { promise.set_value(std::move(result)); });
  if (!wait_until_ready(future)) throw py::error_already_set{};
  return future.get();
}

void Session::close() {
  std::shared_ptr<Client> client = std::move(client_);
  if (!client) return;
  const GilRelease without_gil;
  client.reset();
}

std::shared_ptr<Client> Session::get_client() const {
  if (!client_) throw std::invalid_argument{"the client is closed"};
  if (is_inherited()) {
    throw std::invalid_argument{"the client was opened before a fork; open a new one in the child process"};
  }
  return client_;
}

}  // namespace fieldlock::python
