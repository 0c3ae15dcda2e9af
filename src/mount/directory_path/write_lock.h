#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "mount/directory_path/published_file.h"
#include "mount/directory_path/write_lock_options.h"
#include "mount/directory_path/writer_recovery.h"

namespace fieldlock::mount {

[[nodiscard]] WriterId make_writer_id();

/// This mount's side of one file's write lock, and the writes that it has not published.
/// docs/design/write-lock.md describes the protocol. Not thread-safe. Methods throw std::system_error.
class WriteLock {
 public:
  /// `request_service` is called when service_lock must be called from then on, first after that delay.
  /// `poll_count` counts the calls to the cluster that only the passing of time has caused.
  WriteLock(PublishedFile& file, const WriteLockOptions& tuning, std::atomic<std::uint64_t>& poll_count,
            std::function<void(Duration)> request_service)
      : file_(file), tuning_(tuning), poll_count_(poll_count), request_service_(std::move(request_service)) {}

  /// Steps of the lock use the credentials of the latest caller that opened the file for writing.
  void set_credentials(const Credentials& credentials) { options_.credentials = credentials; }
  /// Takes over the lock that the file's creation gave to `writer`.
  void adopt_initial_lock(WriterId writer, TimePoint request_time);

  [[nodiscard]] bool is_held() const { return state_ != State::unlocked; }
  // These three are thread-safe.
  /// Notes that writes may be lost after they have returned.
  void record_error(int error_number);
  /// Counts the calls of record_error.
  [[nodiscard]] std::uint64_t get_error_count() const { return error_count_; }
  [[nodiscard]] int get_last_error_number() const { return last_error_number_; }
  /// Returns the published size group with the unpublished writes applied.
  [[nodiscard]] SizeGroup get_size_group() const;

  /// Refreshes the file, and notices the loss of the lock.
  void refresh_attributes(const CallOptions& options);
  /// The same, unless the lock was confirmed recently.
  void confirm_attributes(const CallOptions& options);

  /// Takes the lock and opens the contents, unless the file is an orphan. For `is_interruptible`, see
  /// GenerationReplacer.
  void prepare_to_write(bool is_interruptible = true);
  /// Needs prepare_to_write. Returns the count of bytes written.
  [[nodiscard]] std::size_t write_bytes(std::span<const char> bytes, std::uint64_t offset);
  /// Needs prepare_to_write, and counts as a write.
  void allocate_range(const Allocation& allocation);
  /// Notes whether the kernel may still send a further part of the latest append.
  void set_append_incomplete(bool is_incomplete) { is_append_incomplete_ = is_incomplete; }
  [[nodiscard]] bool is_append_in_progress() const;
  /// Keeps a recalled lock for min_hold_duration, because the repeat of a refused write would be refused
  /// again after a transfer.
  void record_refused_write() { last_use_time_ = BootClock::now() + tuning_.min_hold_duration; }
  /// Sends `request`, and with `should_acquire` takes the lock in the same commit. Returns false if the file
  /// is an orphan.
  [[nodiscard]] bool truncate_file(SetSize request, bool should_acquire, const CallOptions& options);

  /// Passes the written bytes to the data directory's server.
  void flush_writes();
  /// Gives up the unpublished writes, which the data directory may have lost.
  void discard_writes(int error_number);
  /// Has no effect without unpublished writes. With `is_close`, a file's first bytes are published unsynced.
  void publish_writes(bool should_release, bool is_close = false);
  /// Returns the argument for record_sync, which follows a sync of the content file and its name.
  [[nodiscard]] std::uint64_t get_write_count() const { return write_count_; }
  void record_sync(std::uint64_t write_count) {
    synced_write_count_ = std::max(synced_write_count_, write_count);
  }
  /// Waits for the commit only if there are unpublished writes.
  void release_lock();
  /// Never waits for the cluster. Unpublished writes are left to service_lock.
  void start_release();

  /// Answers a recall, and publishes or releases when that is due. Returns the delay until the next call, or
  /// nothing if none is needed.
  [[nodiscard]] std::optional<Duration> service_lock(bool is_open_for_writing);

 private:
  enum class State : std::uint8_t {
    unlocked,
    locked,
    /// A step may still apply at any time, even one that releases the lock. Only a release bars it.
    releasing,
  };
  struct UnpublishedWrites {
    TimePoint start_time;
    std::uint64_t initial_error_count = 0;
    std::uint64_t end_offset = 0;
    std::int64_t mtime_ns = 0;
  };
  /// An acquisition that timed out, and may still apply.
  struct CancelledAcquisition {
    WriterId writer{};
    TimePoint expiry_time;
  };

  void poll_attributes(const CallOptions& options);
  void acquire_contents(bool is_interruptible);
  bool send_acquisition(SetSize request, bool should_truncate, const CallOptions& options);
  void record_acquisition(WriterId writer, Duration min_poll_interval);
  /// Returns the value of RecoveryState::content_mtime_ns.
  [[nodiscard]] std::int64_t read_content_mtime();
  void open_contents();
  /// Follows a failed change of `contents_`, and discards the unpublished writes if they may be lost.
  void verify_unpublished_writes();
  void record_write(std::uint64_t end_offset, std::size_t byte_count);
  /// Makes the unpublished bytes durable if they extend the written size.
  void sync_growth();
  void send_publication(bool should_release, bool is_close = false);
  void send_release_async(WriterId writer, bool is_tail_valid);
  /// Follows a refresh that shows another holder, or none.
  void handle_lock_loss();
  [[nodiscard]] bool have_writes_survived();
  void forget_lock();
  [[nodiscard]] bool is_recall_due() const;
  /// It syncs the first writes early, to measure `sync_duration_`.
  [[nodiscard]] bool is_publication_due();
  [[nodiscard]] bool should_wait_for_append();

  PublishedFile& file_;
  const WriteLockOptions& tuning_;
  std::atomic<std::uint64_t>& poll_count_;
  std::function<void(Duration)> request_service_;
  CallOptions options_{.timeout = tuning_.background_timeout};
  GenerationReplacer replacer_{file_, request_service_};

  State state_ = State::unlocked;
  WriterId writer_{};
  TimePoint acquisition_time_;
  Duration min_poll_interval_{};
  TimePoint last_use_time_;
  /// The start of the latest call that showed the lock as held and the size group as it is now.
  std::optional<TimePoint> confirmation_time_;
  bool is_confirmation_cached_ = false;
  std::optional<CancelledAcquisition> cancelled_acquisition_;

  std::optional<ContentFile> contents_;  ///< It has no truncated bytes beyond the written size.
  std::uint64_t generation_ = 0;         ///< Of `contents_`.
  std::shared_ptr<const ContentFile> read_only_contents_;  ///< Opened before the first write to `contents_`.
  std::optional<UnpublishedWrites> unpublished_;
  std::size_t unflushed_bytes_ = 0;
  std::uint64_t write_count_ = 0;
  std::uint64_t synced_write_count_ = 0;
  std::optional<Duration> sync_duration_;  ///< Of the latest sync_growth.
  std::optional<std::uint64_t>
      named_generation_;  ///< sync_growth has made the name of its content file durable.
  bool has_discarded_writes_ = false;
  bool was_recalled_ = false;  ///< Of the previous acquisition.
  bool is_append_incomplete_ = false;
  std::optional<TimePoint> append_wait_start_time_;

  std::atomic<std::uint64_t> error_count_ = 0;
  std::atomic<int> last_error_number_ = 0;
};

}  // namespace fieldlock::mount
