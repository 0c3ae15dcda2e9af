#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "mount/directory_path/content_store.h"

namespace fieldlock::cli {

/// A content file that is longer than its inode's written size.
struct ExtendedFile {
  ContentId content;
  std::uint64_t length = 0;
  std::uint64_t tail_offset = 0;  ///< The written size.
  std::uint64_t allocated_bytes = 0;
};

enum class CopyExtent : std::uint8_t { none, tail, whole };

/// A new directory below quarantine/, with the layout of the data directory. Nothing deletes its files.
/// Methods are thread-safe and throw std::system_error.
class Quarantine {
 public:
  explicit Quarantine(const mount::ContentStore& store);

  /// Does nothing if the file is gone.
  void move_file(ContentId content);
  [[nodiscard]] std::uint64_t read_allocated_bytes(ContentId content) const;
  /// Precedes copy_file for `files`, and is not thread-safe. It leaves whole copies only the space that their
  /// tails do not need. The result occupies the blocks and inodes that a bind needs afterwards.
  [[nodiscard]] std::vector<mount::ContentFile> plan_copies(std::span<const ExtendedFile> files);
  /// The copy is durable. If a whole one would nearly fill the file system, it copies only the bytes from
  /// `tail_offset` on, to the same offsets of a file with the suffix ".tail".
  [[nodiscard]] CopyExtent copy_file(const ExtendedFile& file);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_file_count() const { return file_count_; }

 private:
  /// Creates the ancestors of the path that it returns.
  [[nodiscard]] std::filesystem::path prepare_destination(ContentId content) const;

  [[nodiscard]] bool reserve_space(std::uint64_t byte_count);
  void write_copy(const ExtendedFile& file, bool is_whole);

  const mount::ContentStore& store_;
  std::atomic<std::uint64_t> whole_copy_budget_bytes_ = 0;
  std::string name_;
  std::atomic<std::uint64_t> file_count_ = 0;
};

}  // namespace fieldlock::cli
