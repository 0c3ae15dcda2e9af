#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "contents/file/block_upload.h"
#include "contents/file/published_view.h"

namespace fieldlock::contents {

class PublicationObserver {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// The view has advanced to `version`.
  virtual void handle_commit(std::uint64_t version, std::int64_t mtime_ns) = 0;
  virtual void handle_release() = 0;
  /// The publisher has stopped, and the servers may still record the write lock.
  virtual void handle_publication_failure(const FileError& error) = 0;

 protected:
  ~PublicationObserver() = default;
};

/// The changes of one file under one write lock, from the buffer to their commit.
///
/// Writes go to the open layer. A sealed layer takes no further change, and becomes one publication: it is
/// compacted, numbered and uploaded, while earlier ones are still in progress, and then committed in order.
class Publisher {
 public:
  /// What the layers hold at the start of a range.
  struct Segment {
    FileRange range;
    bool is_changed = false;  ///< Otherwise the published view has the bytes.
    std::string_view bytes;   ///< Empty for a hole. Valid until the next change.
  };

  Publisher(FileContext& context, InodeId inode, PublishedView& view, PublicationObserver& observer)
      : context_(context), inode_(inode), view_(view), observer_(observer) {}
  Publisher(const Publisher&) = delete;
  Publisher& operator=(const Publisher&) = delete;
  ~Publisher() { context_.buffered_bytes -= buffered_bytes_; }

  /// Needs an empty publisher.
  void start_generation(std::uint64_t generation);
  /// The same for a write lock under which another process has published.
  void continue_generation(std::uint64_t generation, std::uint64_t last_number) {
    start_generation(generation);
    last_number_ = last_number;
  }
  [[nodiscard]] std::uint64_t get_last_number() const { return last_number_; }
  void set_credentials(const Credentials& credentials) { credentials_ = credentials; }

  void write(std::uint64_t offset, std::string_view bytes, const WriteFences& fences);
  void truncate(std::uint64_t size, const WriteFences& fences);
  void punch_hole(FileRange range, const WriteFences& fences);

  /// Starts the publication of all changes so far. Small ones join each other until earlier commits end.
  void request_publication();
  /// Does that too. The future is set once these changes are committed, lost or refused for lack of space.
  [[nodiscard]] Future<FileResult<>> flush();
  /// No change may follow. The last publication releases the write lock.
  void release();
  /// Ends all work, and fails the flushes. The layers stay readable. Needs `!is_committing()`.
  void stop(const FileError& error);
  /// Follows `stop`.
  void discard_layers();

  [[nodiscard]] Segment find_segment(FileRange range) const;
  [[nodiscard]] bool has_changes() const { return !layers_.empty() || open_layer_.has_value(); }
  /// Returns whether a publication or a release may have applied without this client's knowledge.
  [[nodiscard]] bool is_committing() const { return is_committing_; }
  [[nodiscard]] bool is_full() const;
  /// Is set while the latest attempt has failed with ENOSPC or EDQUOT. The changes stay, and the attempts
  /// continue.
  [[nodiscard]] const std::optional<FileError>& get_space_error() const { return space_error_; }

 private:
  struct Layer {
    // A truncation excludes the others. The hole lies beneath the writes.
    std::optional<std::uint64_t> new_size;
    FileRange hole;
    WriteBuffer writes;
    std::uint64_t min_offset = max_file_size_bytes;  ///< Of its changes, without those of compaction.
    /// A queued truncation removes all changes of this layer and of the others before it.
    bool is_superseded = false;
    bool is_dropped =
        false;  ///< It is superseded, and publishes that truncation instead, which needs no space.

    std::int64_t mtime_ns = 0;
    std::set<LockFence> fences;
    std::vector<Future<FileResult<>>> flushes;
    std::size_t charged_bytes = 0;
    /// For each chunk that it touches, the extents that it can add. In the open layer, only the keys count.
    std::map<std::uint64_t, std::size_t> extent_counts;

    UploadTarget target;
    std::vector<WriteBuffer::EncodedUnit> units;
    Publication publication;
    std::size_t pending_upload_count = 0;
    std::optional<FileError> failure;
  };

  [[nodiscard]] Layer make_layer(const WriteFences& fences) const;
  [[nodiscard]] bool has_room(const Layer& layer, std::uint64_t byte_count, std::size_t fence_count) const;
  void update_charge(Layer& layer, std::size_t charged_bytes);
  void handle_timer();
  void seal_open_layer();
  void queue_layer(Layer layer);
  void start_commits();

  Task<> prepare_layers();
  Task<> split_large_hole(Layer& layer);
  Task<> compact_chunks(Layer& layer);
  Task<> wait_until_first(const Layer& layer);
  void merge_append(Layer& layer, std::vector<FileRange> extents, FileRange append);
  Task<> merge_range(Layer& layer, FileRange range);
  void start_uploads(Layer& layer);
  Task<> run_upload(Layer& layer, Block block);

  /// Otherwise a lack of space loses the changes.
  [[nodiscard]] bool can_wait_for_space() const;
  /// Fails the flushes with `error`, and yields when the next attempt is due.
  Task<> wait_for_space(FileError error);
  void drop_superseded_layers();
  void replace_with_truncation(Layer& layer);

  Task<> commit_layers();
  void apply_first_layer(std::uint64_t version);

  FileContext& context_;
  InodeId inode_;
  PublishedView& view_;
  PublicationObserver& observer_;
  Credentials credentials_;
  std::uint64_t generation_ = 0;
  std::uint64_t last_number_ = 0;

  std::optional<Layer> open_layer_;
  TimePoint open_time_;
  bool is_seal_due_ = false;
  bool is_release_due_ = false;
  bool is_committing_ = false;
  std::optional<FileError> space_error_;
  Timer timer_;
  std::deque<Layer> layers_;        ///< The sealed ones, oldest first.
  std::size_t prepared_count_ = 0;  ///< The leading ones that have their numbers.
  std::size_t buffered_bytes_ = 0;
  WaitQueue progress_;
  WaitQueue space_waiters_;

  TaskScope upload_tasks_;
  TaskScope preparation_task_;
  TaskScope commit_task_;
};

}  // namespace fieldlock::contents
