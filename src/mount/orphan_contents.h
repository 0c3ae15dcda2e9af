#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "mount/published_file.h"

namespace fieldlock::mount {

/// Changes the contents of a file whose inode is removed, and which therefore has no write lock. Other mounts
/// may still read its content file. So it continues in a private copy before a truncation, or once another
/// mount has changed the length. Not thread-safe. Methods throw std::system_error.
class OrphanContents {
 public:
  explicit OrphanContents(PublishedFile& file) : file_(file) {}

  /// Returns null before the first change.
  [[nodiscard]] const std::shared_ptr<const ContentFile>& get_contents() const { return contents_; }

  /// Lowers the size to the content file's length. Without a removal record, that alone shows a truncation by
  /// another mount that preceded the inode's removal. Returns whether there was one.
  bool detect_truncation();
  /// Returns the count of bytes written.
  [[nodiscard]] std::size_t write_bytes(std::span<const char> bytes, std::uint64_t offset);
  void allocate_range(const Allocation& allocation);
  /// Discards the bytes beyond `size`.
  void truncate_contents(std::uint64_t size);

 private:
  void prepare_to_write();
  void record_write(std::uint64_t end_offset);
  void make_private_copy(std::uint64_t length);

  PublishedFile& file_;
  std::shared_ptr<const ContentFile> contents_;
  bool is_private_ = false;
};

}  // namespace fieldlock::mount
