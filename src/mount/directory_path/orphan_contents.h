#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "mount/directory_path/published_file.h"

namespace fieldlock::mount {

/// Changes the contents of a file whose inode is removed, and which therefore has no write lock. Other mounts
/// may still read its content file. So it continues in a private copy before a truncation, or once another
/// mount has changed the length. But mounts that take file locks on it share the content file, whose length
/// is then the size. Not thread-safe. Methods throw std::system_error.
class OrphanContents {
 public:
  explicit OrphanContents(PublishedFile& file) : file_(file) {}

  /// Returns null unless it has opened a file for a change.
  [[nodiscard]] const std::shared_ptr<const ContentFile>& get_contents() const { return contents_; }

  /// Follows each acquisition of a file lock, also before the inode's removal. It makes the previous holder's
  /// changes visible.
  void record_file_lock();
  /// Returns whether this mount's changes go to a content file that the next holder of a file lock reads.
  [[nodiscard]] bool is_shared() const {
    return has_had_file_lock_ && !is_private_ && file_.has_final_size();
  }
  /// Needs is_shared. Linux's NFS client keeps its cached pages of a file that is open for writing.
  void close_shared_contents();
  /// Takes the size from the content file's length, where that shows another mount's change. Returns whether
  /// there was one.
  bool refresh_size();
  /// Includes refresh_size. It can wait for another mount, so the check of the caller's file locks follows
  /// it.
  void prepare_change();
  /// Follows prepare_change. Returns the content file that the caller must unlock, or null if it is not
  /// shared or another mount keeps it locked.
  [[nodiscard]] std::shared_ptr<const ContentFile> lock_shared_contents();
  /// Returns the count of bytes written.
  [[nodiscard]] std::size_t write_bytes(std::span<const char> bytes, std::uint64_t offset);
  void allocate_range(const Allocation& allocation);
  /// Discards the bytes beyond `size`.
  void truncate_contents(std::uint64_t size);

 private:
  [[nodiscard]] ContentId get_content_id() const;
  [[nodiscard]] std::shared_ptr<const ContentFile> find_contents();
  /// Without a removal record, only the length shows a truncation that preceded the inode's removal.
  bool detect_truncation();
  bool adopt_shared_length();
  void open_for_writing();
  /// Makes the length of the shared content file equal to the size. Returns false if it cannot be shared.
  [[nodiscard]] bool prepare_shared_change();
  /// Throws EAGAIN if another mount, such as a paused one, holds that lock until the request must end.
  void lock_contents() const;
  void prepare_to_write(std::uint64_t end_offset);
  void record_write(std::uint64_t end_offset);
  void make_private_copy(std::uint64_t length);

  PublishedFile& file_;
  std::shared_ptr<const ContentFile> contents_;
  bool is_lock_holder_stalled_ = false;
  bool is_private_ = false;
  bool has_had_file_lock_ = false;
};

}  // namespace fieldlock::mount
