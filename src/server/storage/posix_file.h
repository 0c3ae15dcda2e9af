#pragma once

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
  /// `flags` are those of open(2).
  PosixFile(std::filesystem::path path, int flags);
  PosixFile(PosixFile&& other) noexcept
      : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}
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
  void sync_data() const;
  /// Also syncs the metadata, or the entries of a directory.
  void sync_all() const;
  /// Takes an exclusive lock until the file is closed. Fails if it is held.
  void lock() const;
  /// Bypasses the page cache if the file system can. Offsets, sizes and buffers must then be block-aligned.
  void request_direct_io() const;

 private:
  void throw_if_failed(std::int64_t result, std::string_view operation) const;

  std::filesystem::path path_;
  int descriptor_ = -1;
};

/// Creates `directory` and its missing ancestors, so that they survive a power loss.
void create_durable_directory(const std::filesystem::path& directory);

}  // namespace fieldlock
