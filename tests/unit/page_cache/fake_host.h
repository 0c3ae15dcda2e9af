#pragma once

// A kernel and a content lease that a test drives step by step. Their clock advances only on request, so no
// timeout depends on the host's speed.

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "common/base/check.h"
#include "mount/page_cache/cached_file.h"
#include "mount/page_cache/task_pool.h"

namespace fieldlock::page_cache {

inline constexpr std::uint64_t page_size = 4096;
inline constexpr InodeId test_inode{7};

/// The state of both fakes. A test uses it through FakeHost::access_state.
struct HostState {
  std::vector<std::string> events;
  TimePoint time;
  bool is_stopping = false;

  // The kernel.
  std::uint64_t inode_size = 0;
  bool is_inode_locked = false;
  int discarded_restoration_count = 0;  ///< The replies to that many own getattrs are discarded.
  bool is_restoration_delayed = false;
  RangeSet locked_pages;              ///< An invalidation waits for them.
  int last_page_reference_count = 0;  ///< That many evictions fail.
  bool has_zeroing_writeback = false;
  std::optional<std::uint64_t> size_limit;
  std::optional<std::string> write_buffer;

  // The contents.
  std::string bytes;
  LeaseMode lease_mode = LeaseMode::none;
  /// The size of buffered changes whose lease is lost, until a refresh finds that.
  std::optional<std::uint64_t> discarded_size;
  bool grants_leases = true;
  bool has_buffer_space = true;
  bool is_read_delayed = false;
  bool are_objects_deleted = false;
  int flush_error_number = 0;
  std::uint64_t handle_count = 0;

  [[nodiscard]] std::ptrdiff_t count_events(std::string_view prefix) const {
    return std::ranges::count_if(events, [&](const std::string& event) { return event.starts_with(prefix); });
  }
};

class FakeHost final : public Kernel {
 public:
  FakeHost() = default;
  FakeHost(const FakeHost&) = delete;
  FakeHost& operator=(const FakeHost&) = delete;
  ~FakeHost() override { stop_tasks(); }

  void stop_tasks() {
    access_state([](HostState& state) { state.is_stopping = true; });
    tasks_.join_threads();
  }

  template <class Function>
  std::invoke_result_t<Function, HostState&> access_state(Function function) const {
    const std::scoped_lock lock{mutex_};
    condition_.notify_all();
    return function(state_);
  }
  template <class Predicate>
  void wait_until(Predicate predicate) const {
    std::unique_lock lock{mutex_};
    check(condition_.wait_for(lock, 120s, [&] { return state_.is_stopping || predicate(state_); }),
          "the awaited state of the fake host occurs");
  }
  void add_event(std::string event) const {
    access_state([&](HostState& state) { state.events.push_back(std::move(event)); });
  }
  void wait_for_event(std::string_view prefix, std::ptrdiff_t count = 1) const {
    wait_until([&](const HostState& state) { return state.count_events(prefix) >= count; });
  }
  [[nodiscard]] HostState get_state() const {
    return access_state([](const HostState& state) { return state; });
  }

  void lock_inode() {
    wait_until([](HostState& state) { return !std::exchange(state.is_inode_locked, true); });
  }
  void unlock_inode() {
    access_state([](HostState& state) { state.is_inode_locked = false; });
  }

  void set_file(std::weak_ptr<CachedFile> file) { file_ = std::move(file); }
  [[nodiscard]] std::unique_ptr<FileContents> make_contents() { return std::make_unique<Contents>(*this); }

  void grant_lease(LeaseMode mode) {
    const std::scoped_lock lock{callback_mutex_};
    const bool has_risen = access_state([&](HostState& state) {
      return std::exchange(state.lease_mode, std::max(state.lease_mode, mode)) < mode;
    });
    if (const auto cache = cache_.lock(); cache && has_risen) cache->handle_grant(mode);
  }
  void refuse_lease(int error_number) { cache_.lock()->handle_refusal({error_number, "refused"}); }
  /// The event "revoked" ends it.
  void start_recall(contents::RecallCause cause) {
    const std::scoped_lock lock{callback_mutex_};
    cache_.lock()->revoke_pages(cause, [this] {
      access_state([](HostState& state) {
        state.lease_mode = LeaseMode::none;
        state.events.emplace_back("revoked");
      });
    });
  }

  [[nodiscard]] std::uint64_t get_page_size() const override { return page_size; }
  [[nodiscard]] bool has_zeroing_writeback() const override {
    return access_state([](const HostState& state) { return state.has_zeroing_writeback; });
  }
  void discard_pending_attributes(InodeId /*inode*/) override { add_event("discard"); }
  void raise_size(InodeId /*inode*/, std::uint64_t size) override {
    access_state([&](HostState& state) {
      state.inode_size = std::max(state.inode_size, size);
      state.events.emplace_back("sentinel");
    });
  }
  void invalidate_pages(InodeId /*inode*/, Range pages) override {
    add_event(fmt::format("invalidate {}", pages.begin));
    wait_until([&](const HostState& state) { return !state.locked_pages.intersects_range(pages); });
  }
  void wait_for_writebacks(InodeId /*inode*/) override { add_event("barrier"); }
  void wait_for_directory_lock(InodeId /*directory*/) override { add_event("directory lock"); }
  FileResult<std::shared_ptr<OwnDescriptor>> open_file(InodeId /*inode*/) override {
    add_event("own open");
    return std::make_shared<Descriptor>(*this);
  }
  void start_task(std::move_only_function<void()> task) override { tasks_.start_task(std::move(task)); }
  [[nodiscard]] bool is_own_thread(pid_t /*thread_id*/) const override { return false; }
  [[nodiscard]] bool is_stopping() const override {
    return access_state([](const HostState& state) { return state.is_stopping; });
  }
  [[nodiscard]] TimePoint get_time() const override {
    return access_state([](const HostState& state) { return state.time; });
  }
  std::optional<std::uint64_t> read_file_size_limit(pid_t /*thread_id*/) override {
    return access_state([](const HostState& state) { return state.size_limit; });
  }
  std::optional<std::string> read_write_buffer(pid_t /*thread_id*/, InodeId /*inode*/,
                                               std::uint64_t call_offset, std::size_t byte_count) override {
    const std::optional<std::string> buffer = get_state().write_buffer;
    return buffer ? std::optional{buffer->substr(call_offset, byte_count)} : std::nullopt;
  }

 private:
  class Descriptor final : public OwnDescriptor {
   public:
    explicit Descriptor(FakeHost& host) : host_(host) {}

    std::uint64_t get_inode_size() override {
      return host_.access_state([](const HostState& state) { return state.inode_size; });
    }
    FileResult<> request_attributes() override {
      host_.add_event("restore");
      host_.wait_until([](const HostState& state) { return !state.is_restoration_delayed; });
      const std::uint64_t size = host_.file_.lock()->get_entry_size({.thread_id = ::gettid()});
      host_.access_state([&](HostState& state) {
        if (state.discarded_restoration_count-- <= 0) state.inode_size = size;
        state.events.emplace_back("truncate");
      });
      host_.wait_until([&](const HostState& state) {
        return !state.locked_pages.intersects_range({size / page_size, (size / page_size) + 1});
      });
      return {};
    }
    void request_seek() override {
      host_.add_event("probe");
      host_.lock_inode();
      std::ignore = host_.file_.lock()->seek_offset({}, own_handle, 0, contents::SeekTarget::data);
      host_.add_event("unlock");
      host_.unlock_inode();
    }
    void start_writeback(Range /*pages*/) override { host_.add_event("writeback"); }
    void write_back_pages(Range /*pages*/) override { host_.add_event("writeback"); }
    void evict_pages(std::uint64_t /*first_page*/) override {}
    void touch_page(std::uint64_t page) override {
      host_.add_event("evict");
      if (host_.access_state([](HostState& state) { return state.last_page_reference_count-- <= 0; }))
        std::ignore = host_.file_.lock()->read_bytes({}, own_handle, page * page_size, page_size, false);
    }

   private:
    FakeHost& host_;
  };

  class Contents final : public FileContents {
   public:
    explicit Contents(FakeHost& host) : host_(host) {}

    void set_page_cache(std::weak_ptr<contents::PageCache> cache) override {
      host_.cache_ = std::move(cache);
    }
    HandleId open_handle(const Credentials& /*credentials*/, bool /*is_writable*/) override {
      return HandleId{host_.access_state([](HostState& state) { return ++state.handle_count; })};
    }
    void close_handle(HandleId /*handle*/) override {}
    [[nodiscard]] FileResult<> check_handle(HandleId /*handle*/) const override { return {}; }
    [[nodiscard]] FileState get_state() const override {
      return host_.access_state([](const HostState& state) {
        return FileState{.lease_mode = state.lease_mode,
                         .size = state.discarded_size.value_or(state.bytes.size()),
                         .has_unpublished_changes = state.discarded_size.has_value()};
      });
    }
    void request_lease(LeaseMode mode) override {
      host_.add_event("request");
      if (host_.get_state().grants_leases)
        host_.start_task([&host = host_, mode] { host.grant_lease(mode); });
    }
    void release_lease() override {
      host_.access_state([](HostState& state) { state.lease_mode = LeaseMode::shared; });
    }
    FileResult<FileState> refresh(const std::optional<SizeGroup>& /*known*/,
                                  const WaitOptions& /*wait*/) override {
      host_.add_event("refresh");
      host_.access_state([](HostState& state) { state.discarded_size.reset(); });
      return get_state();
    }
    FileResult<ByteSlices> read(std::uint64_t offset, std::size_t length,
                                const WaitOptions& /*wait*/) override {
      if (host_.get_state().are_objects_deleted)
        return std::unexpected(FileError{contents::lease_needed_error, "gone"});
      const std::string all_bytes = host_.get_state().bytes;
      const SharedBytes bytes = share_bytes(all_bytes.substr(std::min(offset, all_bytes.size()), length));
      host_.add_event("read");
      host_.wait_until([](const HostState& state) { return !state.is_read_delayed; });
      return ByteSlices{{bytes, *bytes}};
    }
    FileResult<std::uint64_t> seek(std::uint64_t offset, contents::SeekTarget /*target*/,
                                   const WaitOptions& /*wait*/) override {
      if (host_.get_state().are_objects_deleted)
        return std::unexpected(FileError{contents::lease_needed_error, "gone"});
      return offset;
    }
    FileResult<> wait_for_buffer_space(const WaitOptions& wait) override {
      // A writeback passes no way to cancel it.
      if (wait.is_cancelled) host_.wait_until([](const HostState& state) { return state.has_buffer_space; });
      return {};
    }
    FileResult<> write(HandleId /*handle*/, std::uint64_t offset, std::span<const char> bytes,
                       const WriteFences& /*fences*/) override {
      return change_bytes([&](std::string& file) {
        file.resize(std::max(file.size(), offset + bytes.size()));
        file.replace(offset, bytes.size(), bytes.data(), bytes.size());
      });
    }
    FileResult<> write_back(std::uint64_t offset, std::span<const char> bytes,
                            const WriteFences& /*fences*/) override {
      return change_bytes([&](std::string& file) {
        const std::size_t length = std::min(bytes.size(), file.size() - offset);
        file.replace(offset, length, bytes.data(), length);
      });
    }
    FileResult<> start_truncation(HandleId /*handle*/, std::uint64_t size,
                                  const WriteFences& /*fences*/) override {
      return change_bytes([&](std::string& file) { file.resize(size); });
    }
    FileResult<> start_hole_punch(HandleId /*handle*/, std::uint64_t offset, std::uint64_t length,
                                  const WriteFences& /*fences*/) override {
      return change_bytes([&](std::string& file) { file.replace(offset, length, length, '\0'); });
    }
    FileResult<> flush(HandleId /*handle*/, const WaitOptions& /*wait*/) override {
      const int error_number = host_.get_state().flush_error_number;
      return error_number == 0 ? FileResult<>{} : std::unexpected(FileError{error_number, "flush failed"});
    }

   private:
    template <class Function>
    FileResult<> change_bytes(Function function) {
      return host_.access_state([&](HostState& state) -> FileResult<> {
        if (state.lease_mode != LeaseMode::exclusive)
          return std::unexpected(FileError{contents::lease_needed_error, "no lease"});
        function(state.bytes);
        state.events.emplace_back("change");
        return {};
      });
    }

    FakeHost& host_;
  };

  mutable std::mutex mutex_;
  mutable std::condition_variable condition_;
  mutable HostState state_;
  std::mutex callback_mutex_;
  std::weak_ptr<CachedFile> file_;
  std::weak_ptr<contents::PageCache> cache_;
  TaskPool tasks_;
};

}  // namespace fieldlock::page_cache
