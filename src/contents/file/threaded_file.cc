#include "contents/file/threaded_file.h"

#include <absl/container/flat_hash_map.h>

#include <future>

#include "client/runtime/blocking_call.h"
#include "contents/file/file_table.h"
#include "contents/file/locked_loop.h"
#include "contents/file/saved_files.h"
#include "contents/store/backends/posted_object_store.h"

namespace fieldlock::contents {
namespace {

constexpr Duration cancellation_poll_interval = 100ms;
/// A short program may end before the servers have received its new atimes.
constexpr Duration final_access_timeout = 1s;

std::string_view get_view(std::span<const char> bytes) { return {bytes.data(), bytes.size()}; }

/// Passes the calls of the file logic to a cache, outside the loop's mutex.
class PageCacheProxy final : public PageCache {
 public:
  PageCacheProxy(std::shared_ptr<LockedLoop> loop, std::weak_ptr<PageCache> cache)
      : loop_(std::move(loop)), cache_(std::move(cache)) {}

  void handle_grant(LeaseMode mode) override {
    post_call([mode](PageCache& cache) { cache.handle_grant(mode); });
  }
  void handle_refusal(const FileError& error) override {
    post_call([error](PageCache& cache) { cache.handle_refusal(error); });
  }
  void revoke_pages(RecallCause cause, Action on_revoked) override {
    // A revocation also ends if the cache drops its action.
    const auto finish = [loop = std::weak_ptr{loop_}](Action* action) {
      const std::shared_ptr<LockedLoop> owner = loop.lock();
      std::optional<LockedLoop::Entry> entry;
      if (owner) entry.emplace(*owner);
      (*std::unique_ptr<Action>{action})();
    };
    std::unique_ptr<Action, decltype(finish)> revocation{new Action{std::move(on_revoked)}, finish};
    post_call([cause, revocation = std::move(revocation)](PageCache& cache) mutable {
      cache.revoke_pages(cause, [revocation = std::move(revocation)]() mutable { revocation.reset(); });
    });
  }

 private:
  void post_call(auto call) {
    loop_->post_outside([cache = cache_, call = std::move(call)]() mutable {
      if (const std::shared_ptr<PageCache> owner = cache.lock()) call(*owner);
    });
  }

  std::shared_ptr<LockedLoop> loop_;
  std::weak_ptr<PageCache> cache_;
};

}  // namespace

class ContentService::Implementation {
 public:
  Implementation(std::unique_ptr<ContentCalls> calls, StoreLocation location, NamespaceEpoch epoch,
                 const FileOptions& options)
      : calls_(std::move(calls)), location_(std::move(location)), epoch_(epoch) {
    const auto post = [loop = loop_](Action action) { loop->post(std::move(action)); };
    const LockedLoop::Entry entry{*loop_};
    // The store posts under a mutex of its own, so its actions must not run at once.
    store_.emplace(
        loop_->get_scheduler(), [loop = loop_](Action action) { loop->post_later(std::move(action)); },
        open_store_backend({location_}), std::bind_front(&LockedLoop::run_after_entry, loop_.get()));
    table_.emplace(
        FileEnvironment{loop_->get_scheduler(), *store_, *calls_, post, epoch, !location_.is_directory()},
        options);
  }
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  ~Implementation() {
    loop_->stop();
    const LockedLoop::Entry entry{*loop_};
    calls_->set_recall_handler(nullptr);
    table_.reset();
    store_.reset();
  }

  /// Returns `function()`, which runs within the loop.
  auto run(auto function) {
    const LockedLoop::Entry entry{*loop_};
    return function();
  }

  /// Runs the task that `start()` returns, until it ends or `wait` cancels it.
  template <class Value>
  FileResult<Value> wait_for_task(const WaitOptions& wait, auto start) {
    std::promise<FileResult<Value>> promise;
    std::future<FileResult<Value>> future = promise.get_future();
    const auto is_ready_within = [&](Duration delay) {
      return future.wait_for(delay) == std::future_status::ready;
    };
    const auto run_task = [&]() -> Task<> {
      FileResult<Value> result = co_await start();
      loop_->run_after_entry([promise = std::move(promise), result = std::move(result)]() mutable {
        promise.set_value(std::move(result));
      });
    };
    TaskScope scope;
    const bool is_done = run([&] {
      scope.spawn(run_task());
      return scope.get_task_count() == 0;
    });
    if (is_done) return future.get();

    if (wait.before_wait) wait.before_wait();
    const TimePoint deadline = wait.deadline.value_or(TimePoint::max());
    int error_number = 0;
    while (error_number == 0 &&
           !is_ready_within(std::min(cancellation_poll_interval, deadline - BootClock::now()))) {
      if (BootClock::now() >= deadline) error_number = ETIMEDOUT;
      if (wait.is_cancelled && wait.is_cancelled()) error_number = EINTR;
    }
    const std::optional<std::string> failure = run([&]() -> std::optional<std::string> {
      if (scope.get_task_count() == 0) return std::nullopt;
      scope.cancel_all();
      return get_table().get_context().get_recent_failure();
    });
    return failure ? make_file_error(error_number, *failure) : future.get();
  }

  [[nodiscard]] const std::shared_ptr<LockedLoop>& get_loop() const { return loop_; }
  [[nodiscard]] const StoreLocation& get_location() const { return location_; }

  // These need an entry of the loop.
  [[nodiscard]] FileTable& get_table() { return *table_; }  // NOLINT(bugprone-unchecked-optional-access)
  [[nodiscard]] NamespaceEpoch get_epoch() const { return epoch_; }
  [[nodiscard]] std::shared_ptr<ThreadedFile> get_file(InodeId inode);
  void forget_file(InodeId inode) {
    if (const auto file = files_.find(inode); file != files_.end() && file->second.expired())
      files_.erase(file);
    get_table().remove_user(inode);
  }

 private:
  std::shared_ptr<LockedLoop> loop_ = std::make_shared<LockedLoop>();
  std::unique_ptr<ContentCalls> calls_;
  StoreLocation location_;
  NamespaceEpoch epoch_;
  std::optional<PostedObjectStore> store_;
  std::optional<FileTable> table_;
  absl::flat_hash_map<InodeId, std::weak_ptr<ThreadedFile>> files_;
};

class ThreadedFile::Implementation {
 public:
  ContentService::Implementation& service;
  InodeId inode;
  ContentFile& file;
  std::unique_ptr<PageCacheProxy> page_cache;
};

std::shared_ptr<ThreadedFile> ContentService::Implementation::get_file(InodeId inode) {
  std::weak_ptr<ThreadedFile>& entry = files_[inode];
  std::shared_ptr<ThreadedFile> file = entry.lock();
  if (file) return file;
  ContentFile& content_file = get_table().add_user(inode);
  content_file.abandon();  // The destructor of the previous object may not have run yet.
  entry = file = std::make_shared<ThreadedFile>(std::make_unique<ThreadedFile::Implementation>(
      ThreadedFile::Implementation{*this, inode, content_file}));
  return file;
}

ThreadedFile::ThreadedFile(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

ThreadedFile::~ThreadedFile() {
  Implementation& self = *implementation_;
  self.service.run([&] {
    // A successor of this object may exist already.
    if (self.file.get_page_cache() == self.page_cache.get()) self.file.set_page_cache(nullptr);
    self.service.forget_file(self.inode);
  });
}

void ThreadedFile::set_page_cache(std::weak_ptr<PageCache> cache) {
  Implementation& self = *implementation_;
  self.service.run([&] {
    self.page_cache = std::make_unique<PageCacheProxy>(self.service.get_loop(), std::move(cache));
    self.file.set_page_cache(self.page_cache.get());
  });
}

template <class Method, class... Arguments>
auto ThreadedFile::call_file(Method method, const Arguments&... arguments) const {
  return implementation_->service.run([&] { return (implementation_->file.*method)(arguments...); });
}

template <class Value, class Method, class... Arguments>
FileResult<Value> ThreadedFile::wait_for_file(const WaitOptions& wait, Method method,
                                              const Arguments&... arguments) {
  return implementation_->service.wait_for_task<Value>(
      wait, [&] { return (implementation_->file.*method)(arguments...); });
}

HandleId ThreadedFile::open_handle(const Credentials& credentials, bool is_writable) {
  return call_file(&ContentFile::open_handle, credentials, is_writable);
}

void ThreadedFile::close_handle(HandleId handle) { call_file(&ContentFile::close_handle, handle); }

FileResult<> ThreadedFile::check_handle(HandleId handle) const {
  return call_file(&ContentFile::check_handle, handle);
}

FileState ThreadedFile::get_state() const { return call_file(&ContentFile::get_state); }

void ThreadedFile::request_lease(LeaseMode mode) { call_file(&ContentFile::request_lease, mode); }

FileResult<> ThreadedFile::acquire_lease(LeaseMode mode, const WaitOptions& wait) {
  return wait_for_file<void>(wait, &ContentFile::acquire_lease, mode);
}

void ThreadedFile::release_lease() { call_file(&ContentFile::release_lease); }

FileResult<FileState> ThreadedFile::refresh(const std::optional<SizeGroup>& known, const WaitOptions& wait) {
  return wait_for_file<FileState>(wait, &ContentFile::refresh, known);
}

FileResult<ByteSlices> ThreadedFile::read(std::uint64_t offset, std::size_t length, const WaitOptions& wait) {
  return wait_for_file<ByteSlices>(wait, &ContentFile::read, offset, length);
}

std::optional<ByteSlices> ThreadedFile::try_read(std::uint64_t offset, std::size_t length) {
  return call_file(&ContentFile::try_read, offset, length);
}

FileResult<std::uint64_t> ThreadedFile::seek(std::uint64_t offset, SeekTarget target,
                                             const WaitOptions& wait) {
  return wait_for_file<std::uint64_t>(wait, &ContentFile::seek, offset, target);
}

FileResult<> ThreadedFile::wait_for_buffer_space(const WaitOptions& wait) {
  if (has_buffer_space()) return {};
  Implementation& self = *implementation_;
  return self.service.wait_for_task<void>(wait, [&]() -> Task<FileResult<>> {
    co_await self.service.get_table().wait_for_buffer_space(self.file);
    co_return {};
  });
}

bool ThreadedFile::has_buffer_space() const { return call_file(&ContentFile::has_buffer_space); }

FileResult<> ThreadedFile::write(HandleId handle, std::uint64_t offset, std::span<const char> bytes,
                                 const WriteFences& fences) {
  return call_file(&ContentFile::write, handle, offset, get_view(bytes), fences);
}

FileResult<std::uint64_t> ThreadedFile::append(HandleId handle, std::span<const char> bytes,
                                               const WriteFences& fences) {
  return call_file(&ContentFile::append, handle, get_view(bytes), fences);
}

FileResult<> ThreadedFile::write_back(std::uint64_t offset, std::span<const char> bytes,
                                      const WriteFences& fences) {
  return call_file(&ContentFile::write_back, offset, get_view(bytes), fences);
}

FileResult<> ThreadedFile::start_truncation(HandleId handle, std::uint64_t size, const WriteFences& fences) {
  return call_file(&ContentFile::start_truncation, handle, size, fences);
}

FileResult<> ThreadedFile::start_hole_punch(HandleId handle, std::uint64_t offset, std::uint64_t length,
                                            const WriteFences& fences) {
  return call_file(&ContentFile::start_hole_punch, handle, FileRange{offset, length}, fences);
}

FileResult<> ThreadedFile::flush(HandleId handle, const WaitOptions& wait) {
  return wait_for_file<void>(wait, &ContentFile::flush, handle);
}

Result<std::unique_ptr<ContentService>> ContentService::open(Client& client, const FileOptions& options,
                                                             const CallOptions& call_options) {
  std::unique_ptr<ContentCalls> calls = make_content_calls(client);
  const Result<StoreDescription> store = client::wait_for_result<StoreDescription>(
      [&](auto callback) { calls->call_async(StoreQuery{}, call_options, std::move(callback)); });
  if (!store) return std::unexpected(store.error());
  if (!store->location) return nullptr;
  return std::make_unique<ContentService>(
      std::make_unique<Implementation>(std::move(calls), *store->location, store->epoch, options));
}

ContentService::ContentService(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

ContentService::~ContentService() {
  Implementation& self = *implementation_;
  std::ignore =
      self.wait_for_task<void>({BootClock::now() + final_access_timeout}, [&]() -> Task<FileResult<>> {
        co_await self.get_table().get_access_recorder().wait_until_idle();
        co_return {};
      });
}

void ContentService::record_read(InodeId inode, const SizeGroup& size, const Credentials& credentials) {
  Implementation& self = *implementation_;
  self.run([&] { self.get_table().get_access_recorder().record_read(inode, size, credentials); });
}

std::shared_ptr<ThreadedFile> ContentService::get_file(InodeId inode) {
  return implementation_->run([&] { return implementation_->get_file(inode); });
}

CreationScope ContentService::begin_creation() {
  Implementation& self = *implementation_;
  const std::uint64_t creation_id = self.run([&] { return self.get_table().begin_creation(); });
  return {&self, [creation_id](Implementation* service) {
            service->run([&] { service->get_table().end_creation(creation_id); });
          }};
}

std::shared_ptr<ThreadedFile> ContentService::adopt_created_file(InodeId inode) {
  std::shared_ptr<ThreadedFile> file = get_file(inode);
  file->call_file(&ContentFile::adopt_creation);
  return file;
}

NamespaceEpoch ContentService::get_epoch() const { return implementation_->get_epoch(); }

std::optional<std::filesystem::path> ContentService::get_store_directory() const {
  const StoreLocation& location = implementation_->get_location();
  if (!location.is_directory()) return std::nullopt;
  return location.directory;
}

FileResult<> ContentService::flush_all(const WaitOptions& wait) {
  return implementation_->wait_for_task<void>(wait, [&] { return implementation_->get_table().flush_all(); });
}

ContentService::MemoryUsage ContentService::get_memory_usage() {
  return implementation_->run([&] {
    const FileContext& context = implementation_->get_table().get_context();
    return MemoryUsage{context.buffered_bytes, context.cache_budget.get_used_bytes()};
  });
}

FileResult<bool> ContentService::shrink_buffers() {
  return implementation_->run([&] { return implementation_->get_table().shrink_buffers(); });
}

void ContentService::restore_buffer_limit() {
  implementation_->run([&] { implementation_->get_table().restore_buffer_limit(); });
}

void ContentService::set_recalls_paused(bool is_paused) {
  implementation_->run([&] { implementation_->get_table().set_recalls_paused(is_paused); });
}

// A call of a PageCache that is still queued can release a lease.
bool ContentService::try_settle_files() {
  const auto try_settle = [&] { return implementation_->get_table().try_settle_files(); };
  if (!implementation_->run(try_settle)) return false;
  std::promise<void> barrier;
  const std::future<void> end = barrier.get_future();
  implementation_->get_loop()->post_outside(
      [barrier = std::move(barrier)]() mutable { barrier.set_value(); });
  end.wait();
  return implementation_->run(try_settle);
}

std::vector<SavedFile> ContentService::save_files() {
  return implementation_->run([&] { return implementation_->get_table().save_files(); });
}

std::vector<std::shared_ptr<ThreadedFile>> ContentService::restore_files(
    const std::vector<SavedFile>& saved) {
  std::vector<std::shared_ptr<ThreadedFile>> files;
  files.reserve(saved.size());
  for (const SavedFile& file : saved)
    files.emplace_back(get_file(file.inode))->call_file(&ContentFile::restore_state, std::cref(file));
  return files;
}

}  // namespace fieldlock::contents
