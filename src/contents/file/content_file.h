#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "contents/file/publisher.h"

namespace fieldlock::contents {

struct SavedFile;

/// One regular file on one client: its handles, its lease, and its bytes as this client sees them. It is
/// single-threaded and deterministic. ThreadedFile describes the methods. Destroying a task cancels its call.
class ContentFile final : private MapSource, private PublicationObserver {
 public:
  /// `on_idle` runs whenever is_idle may have become true, and must not destroy the file.
  ContentFile(FileContext& context, InodeId inode, std::function<void()> on_idle);
  ContentFile(const ContentFile&) = delete;
  ContentFile& operator=(const ContentFile&) = delete;
  ~ContentFile();

  /// Its methods run from the scheduler. It may be null.
  void set_page_cache(PageCache* cache) { page_cache_ = cache; }
  [[nodiscard]] PageCache* get_page_cache() const { return page_cache_; }
  /// Takes the write lock that the file's create has acquired, unless the file has been used.
  void adopt_creation();
  /// Forgets the page cache, the handles and the lease. The last publication releases the write lock.
  void abandon();

  [[nodiscard]] HandleId open_handle(const Credentials& credentials, bool is_writable);
  void close_handle(HandleId handle);
  [[nodiscard]] FileResult<> check_handle(HandleId handle) const;
  [[nodiscard]] FileState get_state() const;

  void request_lease(LeaseMode mode);
  Task<FileResult<>> acquire_lease(LeaseMode mode);
  void release_lease();
  Task<FileResult<FileState>> refresh(std::optional<SizeGroup> known);
  void handle_recall(const LeaseRecall& recall);

  Task<FileResult<ByteSlices>> read(std::uint64_t offset, std::size_t length);
  [[nodiscard]] std::optional<ByteSlices> try_read(std::uint64_t offset, std::size_t length);
  Task<FileResult<std::uint64_t>> seek(std::uint64_t offset, SeekTarget target);

  [[nodiscard]] bool has_buffer_space() const;
  /// Returns whether the buffered changes wait for space in the store or a quota. Writes fail meanwhile.
  [[nodiscard]] bool lacks_space() const { return publisher_.get_space_error().has_value(); }
  [[nodiscard]] FileResult<> write(HandleId handle, std::uint64_t offset, std::string_view bytes,
                                   const WriteFences& fences);
  [[nodiscard]] FileResult<std::uint64_t> append(HandleId handle, std::string_view bytes,
                                                 const WriteFences& fences);
  [[nodiscard]] FileResult<> write_back(std::uint64_t offset, std::string_view bytes,
                                        const WriteFences& fences);
  [[nodiscard]] FileResult<> start_truncation(HandleId handle, std::uint64_t size, const WriteFences& fences);
  [[nodiscard]] FileResult<> start_hole_punch(HandleId handle, FileRange range, const WriteFences& fences);
  Task<FileResult<>> flush(HandleId handle);
  /// Like `flush`, without a handle.
  [[nodiscard]] Future<FileResult<>> flush_changes();
  /// Starts to publish the buffered changes, to free their memory.
  void request_publication();

  /// Returns whether it has no write lock and no work in progress, so that it can be destroyed.
  [[nodiscard]] bool is_idle() const;
  /// Returns whether the servers may record this client as the file's writer.
  [[nodiscard]] bool may_hold_lock() const;
  /// Returns null unless a handle is open.
  [[nodiscard]] const Credentials* find_read_credentials() const {
    return handles_.empty() ? nullptr : &read_credentials_;
  }
  [[nodiscard]] std::uint64_t get_last_generation() const { return generation_; }

  // saved_files.cc
  /// Returns whether its state stays as it is until the next call or recall.
  [[nodiscard]] bool is_settled() const;
  /// Needs is_settled.
  [[nodiscard]] SavedFile save_state() const;
  /// Needs a new object.
  void restore_state(const SavedFile& saved);

 private:
  struct Handle {
    bool is_writable = false;
    std::optional<FileError> error;
  };
  /// The progress of the requests for one LeaseMode.
  struct LeaseRequests {
    bool is_pending = false;
    std::uint64_t result_count = 0;
    FileResult<> last_result;
  };
  /// How a size group from the servers relates to this client's view.
  enum class Relation : std::uint8_t {
    current,    ///< It is the view's version, or one that this client's commit in flight has made.
    older,      ///< The reply was overtaken.
    undecided,  ///< The write lock has ended, possibly by the commit in flight.
    newer,      ///< The view is outdated, and its recall has been requested.
  };

  // content_file.cc
  [[nodiscard]] FileResult<> check_change(std::optional<HandleId> handle, FileRange range) const;
  [[nodiscard]] FileResult<> check_readable() const;
  void buffer_bytes(std::uint64_t offset, std::string_view bytes, const WriteFences& fences);
  void fail_writable_handles(const FileError& error);
  /// Appends the longest start of `range` that needs no request, and returns the rest.
  FileRange append_available(FileRange range, ByteSlices& slices);
  void update_use();

  // content_lease.cc
  Task<FileResult<MapPage>> read_map(FileRange range, bool should_sign) override;
  void handle_commit(std::uint64_t version, std::int64_t mtime_ns) override;
  void handle_release() override;
  void handle_publication_failure(const FileError& error) override;

  Relation observe_size_group(const SizeGroup& size);
  void adopt_size_group(const SizeGroup& size);
  void lose_lock(const FileError& error);
  void request_recall(RecallCause cause);
  /// Makes run_transitions run soon.
  void schedule_transitions();
  /// Performs one change of the lease at a time.
  Task<> run_transitions();
  Task<> end_lease();
  Task<> revoke_pages();
  void drop_lease();
  Task<> grant_shared_lease();
  Task<> acquire_lock();
  Task<> grant_exclusive_lease(std::uint64_t generation);
  void finish_request(LeaseMode mode, FileResult<> result);
  void dispatch_deferred_recalls();
  Task<> release_generation(std::uint64_t generation);
  Task<> answer_flush_recall(LeaseRecall recall);
  [[nodiscard]] LeaseRequests& get_requests(LeaseMode mode) {
    return mode == LeaseMode::exclusive ? exclusive_requests_ : shared_requests_;
  }

  FileContext& context_;
  InodeId inode_;
  std::function<void()> on_idle_;
  PageCache* page_cache_ = nullptr;

  std::map<HandleId, Handle> handles_;
  std::uint64_t handle_count_ = 0;  ///< Of all that were ever opened.
  Credentials read_credentials_;
  Credentials write_credentials_;
  bool is_reported_open_ = false;

  // The lease, as the page cache sees it.
  LeaseMode mode_ = LeaseMode::none;
  LeaseRequests shared_requests_;
  LeaseRequests exclusive_requests_;
  std::optional<RecallCause> recall_cause_;
  std::shared_ptr<Future<>> revocation_;  ///< The one in progress.
  TimePoint grant_time_;
  bool has_completed_read_ = false;  ///< Since the grant.
  std::size_t active_read_count_ = 0;

  // The write lock. With a lower mode than `exclusive`, its last publications or its release are in progress.
  bool has_lock_ = false;
  std::uint64_t generation_ = 0;  ///< Of the latest lock that this client has used or released.
  bool is_acquiring_ = false;     ///< From the call until the lock is used or given up.
  std::optional<std::uint64_t> acquired_generation_;
  std::size_t pending_release_count_ = 0;
  bool is_awaiting_first_handle_ = false;
  std::vector<LeaseRecall> deferred_recalls_;
  std::optional<LeaseRecall> flush_recall_;  ///< The latest.
  bool is_flush_recall_answered_ = false;
  std::optional<FileError> loss_;  ///< From the loss of the lock until the pages are revoked.
  bool is_loss_reported_ = false;  ///< A release without space has already failed the writable handles.

  // The version of `view_`.
  bool has_view_ = false;
  ContentSummary summary_;
  std::optional<SizeGroup> newest_size_group_;  ///< For the next shared lease.
  std::optional<FileRange> missed_range_;       ///< Of a map read that found a newer version.
  // These three include the buffered changes.
  std::uint64_t size_ = 0;
  std::uint64_t allocated_bytes_ = 0;  ///< An upper bound, until a refresh.
  std::int64_t mtime_ns_ = 0;

  WaitQueue changed_;
  PublishedView view_{context_, inode_, *this};
  Publisher publisher_{context_, inode_, view_, *this};
  Timer transition_timer_;
  bool is_in_transition_ = false;
  TaskScope tasks_;
};

}  // namespace fieldlock::contents
