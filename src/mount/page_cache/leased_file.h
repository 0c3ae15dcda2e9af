#pragma once

// The implementation of CachedFile. Four rules give its invariants:
//
// 1. The kernel has pages only under the lease, which is exclusive while a writable handle is open.
// 2. Without that exclusive lease, `i_size` is a sentinel: a value that no caller knows, so that a write at
//    it is an append. It is set under the inode lock, so between two write calls.
// 3. A write call copies no byte until the lease is held and `i_size` is restored. So a restoration, which
//    truncates pages, needs no inode lock.
// 4. A fill that reaches beyond the end of the file waits until `i_size` is exact.

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <vector>

#include "mount/page_cache/cached_file.h"
#include "mount/page_cache/sentinel.h"

namespace fieldlock::page_cache {

class LeasedFile final : public CachedFile,
                         public contents::PageCache,
                         public std::enable_shared_from_this<LeasedFile> {
 public:
  LeasedFile(const MountContext& mount, InodeId inode, std::uint64_t size)
      : mount_(mount), kernel_(mount.kernel), inode_(inode), kernel_size_(size) {}

  [[nodiscard]] bool is_waiting_for_kernel() const override { return kernel_wait_count_ != 0; }
  SavedPages save_state() override;
  void restore_state(const SavedPages& saved) override;
  std::uint64_t get_entry_size(const Caller& caller) override;
  std::uint64_t get_forced_size(const Caller& caller) override;
  FileResult<std::optional<FileState>> get_attributes(const Caller& caller, std::optional<HandleId> handle,
                                                      const SizeGroup& published) override;
  FileResult<HandleId> open_handle(const Caller& caller, const Credentials& credentials, int flags,
                                   const std::optional<SizeGroup>& published) override;
  HandleId open_created_file(const Caller& caller, const Credentials& credentials, int flags,
                             std::unique_ptr<FileContents> contents,
                             std::optional<InodeId> directory) override;
  void close_handle(HandleId handle) override;
  FileResult<> flush_handle(const Caller& caller, HandleId handle, bool is_sync) override;
  FileResult<> refresh_contents(const Caller& caller, HandleId handle) override;
  FileResult<> publish_changes(const Caller& caller) override;
  FileResult<ByteSlices> read_bytes(const Caller& caller, HandleId handle, std::uint64_t offset,
                                    std::size_t length, bool is_direct) override;
  FileResult<std::uint64_t> seek_offset(const Caller& caller, HandleId handle, std::uint64_t offset,
                                        contents::SeekTarget target) override;
  void prepare_write_call(const Caller& caller) override;
  FileResult<> write_bytes(const Caller& caller, WriteRequest request) override;
  FileResult<> write_back_pages(const Caller& caller, WriteRequest request) override;
  FileResult<FileState> truncate_file(const Caller& caller, const Credentials& credentials,
                                      std::optional<HandleId> handle, std::uint64_t size,
                                      const WriteFences& fences) override;
  FileResult<> allocate_range(const Caller& caller, HandleId handle, int mode, std::uint64_t offset,
                              std::uint64_t length, const WriteFences& fences) override;

  void handle_grant(LeaseMode mode) override;
  void handle_refusal(const FileError& error) override;
  void revoke_pages(contents::RecallCause cause, Action on_revoked) override;

 private:
  /// A request or a task. It holds `mutex_`, except in its waits. Private methods throw FileError.
  class Call {
   public:
    Call(LeasedFile& file, const Caller& caller) : file_(file), caller_(caller), lock_(file.mutex_) {}

    [[nodiscard]] pid_t get_thread_id() const { return caller_.thread_id; }
    [[nodiscard]] const WaitOptions& get_options() const { return caller_.wait; }

    /// Returns after a change of the file's state, or after `max_duration`. Throws if the call must end.
    void wait_for_change(Duration max_duration = 100ms);
    /// The same for a change in the kernel, which nothing reports.
    void wait_for_next_poll();
    void wait_until(absl::FunctionRef<bool()> predicate);
    /// Returns false after `timeout`.
    bool wait_for(Duration timeout, absl::FunctionRef<bool()> predicate);

    /// Runs `function`, which calls WaitOptions::before_wait if it needs to, without the mutex.
    template <class Function>
    auto run_unlocked(Function function) {
      lock_.unlock();
      const std::unique_ptr<Call, decltype([](Call* call) { call->lock_.lock(); })> relock{this};
      return function();
    }
    /// The same for a function that waits for the kernel.
    template <class Function>
    auto run_blocking(Function function) {
      prepare_to_block();
      ++file_.kernel_wait_count_;
      const absl::Cleanup end_wait{[this] { --file_.kernel_wait_count_; }};
      return run_unlocked(function);
    }

   private:
    void prepare_to_block();

    LeasedFile& file_;
    const Caller& caller_;
    std::unique_lock<std::mutex> lock_;
    std::optional<TimePoint> cancellation_poll_time_;
    Duration poll_interval_ = 20us;
  };

  /// Increments a counter of the file while it exists.
  class CountScope {
   public:
    CountScope(LeasedFile& file, int& count) : file_(file), count_(count) { ++count_; }
    CountScope(const CountScope&) = delete;
    CountScope& operator=(const CountScope&) = delete;
    ~CountScope() {
      --count_;
      file_.condition_.notify_all();
    }

   private:
    LeasedFile& file_;
    int& count_;
  };

  /// A request that needs the lease. A recall lets the earlier ones finish, so that each grant does work.
  class LeaseUse {
   public:
    LeaseUse(LeasedFile& file, LeaseMode mode);
    LeaseUse(const LeaseUse&) = delete;
    LeaseUse& operator=(const LeaseUse&) = delete;
    ~LeaseUse();

   private:
    LeasedFile& file_;
    std::uint64_t number_;
  };

  /// A handle of the contents for an open or a truncation that is in progress.
  class PendingHandle {
   public:
    PendingHandle(LeasedFile& file, const Credentials& credentials, bool is_writable);
    PendingHandle(const PendingHandle&) = delete;
    PendingHandle& operator=(const PendingHandle&) = delete;
    ~PendingHandle();

    [[nodiscard]] HandleId get_id() const { return id_; }
    /// Makes it a handle of the kernel.
    HandleId add_to_file(int flags, pid_t thread_id);

   private:
    LeasedFile& file_;
    bool is_writable_;
    bool is_added_ = false;
    HandleId id_{};
  };

  struct Handle {
    bool is_readable = false;
    bool is_writable = false;
    bool is_appending = false;
    std::optional<std::uint64_t> size_limit;  ///< The opener's RLIMIT_FSIZE.
  };

  /// A system call that sets `i_size` to `kernel_size_` at some time after its request's reply.
  struct RunningCall {
    enum class Kind : std::uint8_t {
      extension,         ///< Until it ends, the kernel discards the replies to lookups.
      direct_extension,  ///< The kernel applies them.
      truncation,
      /// By a truncation or an allocation. It adds only zeros, and may lock the last page before it ends.
      growth,
      forced_reply,  ///< It leaves `i_size` unchanged, so its end cannot be observed.
    };
    Kind kind = Kind::extension;
    pid_t thread_id = 0;
    TimePoint time;
  };

  /// A read for the page cache. The kernel keeps its pages locked until the reply.
  struct Fill {
    Range pages;
    bool is_outdated = false;  ///< Its bytes have changed since it began to read them.
  };

  /// The write call that last passed prepare_write_call. See extension_guard.cc.
  struct WriteCall {
    std::uint64_t kernel_size = 0;
    std::optional<std::uint64_t> offset;  ///< Of its first request.
    bool has_last_page_writeback = false;
    /// It was between two of its requests when a recall stopped waiting for the inode lock.
    bool is_interrupted = false;
    bool has_request = false;
  };

  template <class Value>
  static Value check_result(FileResult<Value> result) {
    if (!result) throw std::move(result.error());  // NOLINT(bugprone-std-exception-baseclass)
    if constexpr (!std::is_void_v<Value>) return std::move(*result);
  }
  [[noreturn]] static void throw_error(int error_number, std::string message);

  template <class Function>
  FileResult<std::invoke_result_t<Function, Call&>> serve_request(const Caller& caller, Function function) {
    try {
      Call call{*this, caller};
      if constexpr (std::is_void_v<std::invoke_result_t<Function, Call&>>) {
        function(call);
        return {};
      } else {
        return function(call);
      }
    } catch (FileError& error) {
      return std::unexpected(std::move(error));
    }
  }
  /// Runs `function` on another thread. An error ends it silently.
  void start_task(std::move_only_function<void(Call&)> function);

  // leased_file.cc: handles and the lease.
  void attach_contents(std::unique_ptr<FileContents> contents);
  const Handle& get_handle(HandleId handle);
  void count_handle(const Handle& handle, int increment);
  [[nodiscard]] bool has_writer() const { return writer_count_ != 0; }
  [[nodiscard]] bool has_reader() const { return reader_count_ != 0; }
  [[nodiscard]] bool may_have_dirty_pages() const { return read_write_count_ != 0; }
  void release_unused_resources();
  /// Returns the mode that permits pages in the kernel.
  [[nodiscard]] LeaseMode get_page_mode() const;
  [[nodiscard]] bool has_lease(LeaseMode mode) const { return lease_mode_ >= mode && !is_draining_; }
  /// Returns with at least `mode`, and at least get_page_mode.
  void wait_for_lease(Call& call, LeaseMode mode = LeaseMode::shared);
  /// Follows a lease_needed_error under the grant with `grant_number`.
  void wait_for_new_lease(Call& call, std::uint64_t grant_number);
  void give_up_lease(Call& call, contents::RecallCause cause);
  [[nodiscard]] std::uint64_t get_size() const { return contents_->get_state().size; }

  // inode_lock.cc: the own descriptor, and the kernel's inode lock.
  std::shared_ptr<OwnDescriptor> get_descriptor(Call& call);
  /// Needs an `inode_lock_user_count_`, for which the lock then stays held. Returns false if the mount cannot
  /// open the file, or if `timeout` passes without a request of the lock's holder.
  bool wait_for_inode_lock(Call& call, std::optional<Duration> timeout);
  void start_lock_probe();
  void hold_inode_lock(Call& call);
  /// For a request that begins under the inode lock: every earlier call has ended.
  void record_lock_holder();

  // inode_size.cc: `i_size`.
  [[nodiscard]] bool is_size_exact() const { return !has_sentinel_ && kernel_size_ == get_size(); }
  /// For a request that its thread cannot send from within a write or a truncation.
  void record_new_call(const Call& call);
  void record_kernel_size(const Call& call, std::uint64_t size, RunningCall::Kind kind);
  /// Returns `i_size`, and ends `running_call_` if that shows its end.
  std::uint64_t observe_inode_size(OwnDescriptor& descriptor);
  void set_sentinel(bool ignores_limit);
  /// Returns with the lease of wait_for_lease, and with an exact size.
  void restore_size(Call& call, LeaseMode mode = LeaseMode::shared);
  /// Takes one step of that, under the lease. Returns whether the size was exact.
  bool advance_restoration(Call& call);
  void send_restoration(Call& call, OwnDescriptor& descriptor);
  /// The restoration ends if the lease does. `takes_inode_lock` also ends a series of moved appends.
  void start_restoration(bool takes_inode_lock);
  /// Makes the pages and the size as new as the file was at the start of `call`.
  FileState refresh_inode(Call& call, const std::optional<SizeGroup>& published, bool needs_exact_size);

  // page_revocation.cc.
  [[nodiscard]] Range get_pages(std::uint64_t begin, std::uint64_t end) const;
  /// A write makes only these valid.
  [[nodiscard]] Range get_whole_pages(std::uint64_t begin, std::uint64_t end) const;
  [[nodiscard]] Range get_pages_from(std::uint64_t begin) const;
  /// Returns when the kernel has none of `pages`, and their stores are in the buffer. Fills wait meanwhile.
  void remove_pages(Call& call, Range pages);
  /// The same for a page that the unanswered write request may have locked. It is then removed later.
  void remove_written_page(Call& call, std::uint64_t page);
  void evict_padded_page(Call& call, Range pages);
  /// Returns false if the invalidation was abandoned, at a fill of a resident page or after `timeout`.
  bool invalidate_ranges(Call& call, std::vector<Range> ranges, std::optional<Duration> timeout);

  // file_reads.cc.
  ByteSlices fill_pages(Call& call, HandleId handle, std::uint64_t offset, std::size_t length);
  /// Returns whether `i_size` permits a reply to a fill that ends at `end`. Otherwise, it waits briefly.
  bool poll_fill_size(Call& call, std::uint64_t end);
  void outdate_fills(Range pages);
  void read_last_page(Call& call);
  /// For a fill that a restoration waits for, if the lease's objects are gone.
  [[nodiscard]] ByteSlices get_last_page_bytes(Range pages, std::uint64_t offset) const;
  template <class Value>
  Value read_under_lease(Call& call, absl::FunctionRef<FileResult<Value>()> read);

  // file_changes.cc.
  void apply_write(Call& call, WriteRequest& request);
  [[nodiscard]] bool is_append_position(std::uint64_t offset) const;
  void write_buffer(const WriteRequest& request, std::uint64_t offset, std::span<const char> bytes);
  /// Returns when the stores into mappings are in the buffer.
  void write_back_stores(Call& call);
  void move_append(Call& call, WriteRequest& request);
  /// Precedes a change of the bytes [begin, end) that the kernel does not make in its pages.
  void prepare_uncached_change(Call& call, std::uint64_t begin, std::uint64_t end);
  /// Commits a change that is in the buffer, after which the kernel will have `size`.
  void commit_size(Call& call, HandleId handle, std::uint64_t size);

  // extension_guard.cc.
  [[nodiscard]] bool needs_extension_guard(const WriteRequest& request) const;
  void write_with_extension_guard(Call& call, WriteRequest& request);

  const MountContext& mount_;
  Kernel& kernel_;
  const InodeId inode_;
  std::atomic<int> kernel_wait_count_ = 0;  ///< Tasks, and calls of run_blocking.
  std::mutex mutex_;
  std::condition_variable condition_;
  std::unique_ptr<FileContents> contents_;  ///< From the first open or truncation.

  // Handles.
  absl::flat_hash_map<HandleId, Handle> handles_;
  int reader_count_ = 0;
  int writer_count_ = 0;
  int read_write_count_ = 0;  ///< They count in both of the above.
  int pending_handle_count_ = 0;
  int pending_writer_count_ = 0;
  Credentials last_credentials_;  ///< For the handles of its own. A writer may lack the permission to read.
  pid_t last_writer_thread_id_ = 0;
  /// Until the kernel has applied the reply to CREATE, whose caller holds the lock of this directory.
  std::optional<InodeId> creation_directory_;

  // The lease.
  LeaseMode lease_mode_ = LeaseMode::none;
  bool is_draining_ = false;      ///< A recall has stopped serving requests.
  bool is_version_gone_ = false;  ///< A read has failed under this lease, so a recall follows.
  int recall_count_ = 0;          ///< Those in progress.
  std::uint64_t grant_count_ = 0;
  std::uint64_t refusal_count_ = 0;
  FileError last_refusal_;
  TimePoint grant_time_;
  TimePoint release_time_;  ///< Of the last exclusive lease.
  std::uint64_t use_count_ = 0;
  std::vector<std::pair<std::uint64_t, LeaseMode>> uses_;  ///< In the order of their numbers.

  // Pages.
  RangeSet resident_pages_;  ///< A superset of the kernel's valid pages, without those of `fills_`.
  std::vector<Fill*> fills_;
  std::uint64_t refill_count_ = 0;  ///< Fills of resident pages.
  int revocation_count_ = 0;        ///< Those in progress.
  int invalidation_count_ = 0;      ///< Those in progress, which includes abandoned ones.
  bool has_mapped_stores_ = false;
  bool has_eviction_timed_out_ = false;
  WriteCall write_call_;
  std::vector<std::pair<pid_t, FileError>> failed_preparations_;  ///< Since the last write request.

  // `i_size`.
  std::uint64_t kernel_size_;
  bool has_sentinel_ = false;
  std::optional<RunningCall> running_call_;
  /// Former sentinels, and ends of moved appends, that a running write call may have as its position.
  std::vector<std::uint64_t> append_positions_;
  std::uint64_t max_distant_position_ = 0;  ///< The highest from distant_sentinel on.
  /// A former true size that such a call may have, as either an append's position or an explicit offset.
  std::optional<std::uint64_t> ambiguous_position_;
  std::optional<pid_t> restoring_thread_id_;
  std::optional<std::uint64_t> restoration_size_;  ///< Nothing once another change has replaced it.
  /// A restoration waits for the fill of the last page, and a recall for that restoration. So these bytes are
  /// read before it, in case the objects of a shared lease are deleted meanwhile. Null if that read has
  /// failed.
  std::optional<std::unique_ptr<ByteSlices>> last_page_bytes_;
  int restoration_task_count_ = 0;
  int locked_restoration_task_count_ = 0;
  std::uint64_t restoration_failure_count_ = 0;

  // The own descriptor, and its lseek that holds the inode lock.
  std::shared_ptr<OwnDescriptor> descriptor_;
  int descriptor_opener_count_ = 0;
  bool is_probe_running_ = false;
  bool has_probe_arrived_ = false;
  bool is_inode_locked_ = false;
  int inode_lock_user_count_ = 0;
  std::uint64_t probe_failure_count_ = 0;
  int locked_request_count_ = 0;  ///< Unanswered requests whose callers hold the inode lock.
};

}  // namespace fieldlock::page_cache
