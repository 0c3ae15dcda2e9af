#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace fieldlock {

/// An open file or directory. Methods block, and throw std::system_error.
class PosixFile {
 public:
  /// Whether an open or a write uses retry_while_disk_is_full.
  enum class FullDiskPolicy : std::uint8_t { retry, fail };

  /// `flags` are those of open(2).
  PosixFile(std::filesystem::path path, int flags, FullDiskPolicy policy = FullDiskPolicy::retry);
  PosixFile(PosixFile&& other) noexcept
      : path_(std::move(other.path_)),
        policy_(other.policy_),
        descriptor_(std::exchange(other.descriptor_, -1)) {}
  PosixFile& operator=(PosixFile&& other) noexcept;
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile();

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] std::uint64_t get_size() const;

  /// Returns the count of bytes read, which is less than the size of `buffer` only at the end of the file.
  [[nodiscard]] std::size_t read_at(std::uint64_t offset, std::span<char> buffer) const;
  [[nodiscard]] std::string read_all() const;
  void write_at(std::uint64_t offset, std::string_view bytes) const;
  /// Allocates blocks without changing the size. Returns false only if the disk or the quota lacks them.
  [[nodiscard]] bool try_allocate(std::uint64_t offset, std::uint64_t byte_count) const;
  void sync_data() const;
  /// Also syncs the metadata, or the entries of a directory.
  void sync_all() const;
  /// Takes an exclusive lock until the file is closed. Fails if it is held.
  void lock() const;
  /// Bypasses the page cache if the file system can. Offsets, sizes and buffers must then be block-aligned.
  void request_direct_io() const;

 private:
  void throw_if_failed(std::int64_t result, std::string_view operation) const;
  void run_with_policy(absl::FunctionRef<void()> operation) const;

  std::filesystem::path path_;
  FullDiskPolicy policy_;
  int descriptor_ = -1;
};

/// Returns the space of the file system of `path`. One that reports no capacity counts as unlimited.
[[nodiscard]] std::filesystem::space_info read_disk_space(const std::filesystem::path& path);

/// Returns the most files that the file system of `path` can still create. It is large if that has no limit.
[[nodiscard]] std::uint64_t read_available_inode_count(const std::filesystem::path& path);

/// Renames a file with retry_while_disk_is_full, because its directory may need another block.
void rename_file(const std::filesystem::path& source, const std::filesystem::path& destination);

/// Creates `directory` and its missing ancestors, so that they survive a power loss.
void create_durable_directory(const std::filesystem::path& directory);

}  // namespace fieldlock
