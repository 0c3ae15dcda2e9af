#include "contents/store/backends/directory_backend.h"

#include <sched.h>
#include <sys/stat.h>

#include <condition_variable>
#include <deque>
#include <thread>

#include "contents/store/backends/object_directory.h"
#include "contents/store/backends/store_thread.h"

namespace fieldlock {
namespace {

/// Of each pool. Threads start when requests would otherwise wait.
constexpr std::size_t max_thread_count = 32;
constexpr Duration stop_timeout = 2s;

/// Threads that run the requests of a directory. A thread that hangs in a system call outlives the pool.
class RequestPool {
 public:
  explicit RequestPool(std::shared_ptr<ObjectDirectory> directory) {
    state_->directory = std::move(directory);
  }
  RequestPool(const RequestPool&) = delete;
  RequestPool& operator=(const RequestPool&) = delete;

  ~RequestPool() {
    std::unique_lock lock{state_->mutex};
    state_->is_stopped = true;
    state_->work_arrived.notify_all();
    const bool are_idle =
        state_->work_ended.wait_for(lock, stop_timeout, [&] { return state_->running_count == 0; });
    lock.unlock();
    for (std::thread& thread : threads_) are_idle ? thread.join() : thread.detach();
  }

  void add_request(StoreRequest request, StoreBackend::ReplyHandler on_reply) {
    const TimePoint time = BootClock::now();
    std::vector<Work> expired_work;
    {
      const std::scoped_lock lock{state_->mutex};
      std::deque<Work>& queue = state_->queue;
      // This bounds the queue while all threads hang.
      for (; !queue.empty() && queue.front().deadline < time; queue.pop_front())
        expired_work.push_back(std::move(queue.front()));
      queue.push_back({std::move(request), std::move(on_reply), time + store_request_timeout});
      if (state_->running_count + queue.size() > threads_.size() && threads_.size() < max_thread_count)
        threads_.emplace_back([state = state_] { run_requests(*state); });
    }
    state_->work_arrived.notify_one();
    for (Work& work : expired_work) expire_work(work);
  }

 private:
  struct Work {
    StoreRequest request;
    StoreBackend::ReplyHandler on_reply;
    TimePoint deadline;
  };
  struct State {
    std::shared_ptr<ObjectDirectory> directory;
    std::mutex mutex;
    std::condition_variable work_arrived;
    std::condition_variable work_ended;
    std::deque<Work> queue;
    std::size_t running_count = 0;
    bool is_stopped = false;
  };

  static void expire_work(Work& work) {
    work.on_reply(
        std::unexpected(StoreError{StoreErrorKind::unavailable, "earlier requests have not ended"}));
  }

  static void run_work(ObjectDirectory& directory, Work work) {
    if (work.deadline < BootClock::now()) return expire_work(work);
    work.on_reply(directory.run_request(work.request));
  }

  static void run_requests(State& state) {
    prepare_store_thread();
    // The process's other threads keep their umask.
    if (unshare(CLONE_FS) == 0) umask(0);
    std::unique_lock lock{state.mutex};
    for (;;) {
      state.work_arrived.wait(lock, [&] { return state.is_stopped || !state.queue.empty(); });
      if (state.is_stopped) return;
      Work work = std::move(state.queue.front());
      state.queue.pop_front();
      ++state.running_count;
      lock.unlock();
      run_work(*state.directory, std::move(work));
      lock.lock();
      --state.running_count;
      state.work_ended.notify_all();
    }
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
  std::vector<std::thread> threads_;  ///< Guarded by the mutex until the pool is destroyed.
};

class DirectoryBackend final : public StoreBackend {
 public:
  explicit DirectoryBackend(const std::filesystem::path& path)
      : StoreBackend(path.string()), directory_(std::make_shared<ObjectDirectory>(path)) {}

  [[nodiscard]] RequestSignature sign_get(std::string_view /*name*/, std::uint64_t /*offset*/,
                                          std::uint64_t /*length*/) const override {
    return {};
  }
  [[nodiscard]] RequestSignature sign_put(std::string_view /*name*/, std::uint64_t /*size*/) const override {
    return {};
  }

 private:
  void start_valid_request(StoreRequest request, ReplyHandler on_reply) override {
    RequestPool& pool = std::holds_alternative<GetRequest>(request) ? read_pool_ : other_pool_;
    pool.add_request(std::move(request), std::move(on_reply));
  }

  std::shared_ptr<ObjectDirectory> directory_;
  RequestPool read_pool_{directory_};  ///< Reads never wait behind syncs.
  RequestPool other_pool_{directory_};
};

}  // namespace

std::shared_ptr<StoreBackend> open_directory_backend(const std::filesystem::path& directory) {
  return std::make_shared<DirectoryBackend>(directory);
}

}  // namespace fieldlock
