#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "common/net/descriptor.h"

namespace fieldlock::mount {

class DataDirectory;

/// The arguments of fallocate.
struct Allocation {
  int mode = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  /// Returns the size that the file has at least afterwards.
  [[nodiscard]] std::uint64_t get_min_size() const;
};

/// One generation of an inode's bytes. Methods are thread-safe and throw std::system_error.
class ContentFile {
 public:
  struct Metadata {
    std::uint64_t length = 0;
    std::int64_t mtime_ns = 0;

    bool operator==(const Metadata&) const = default;
  };

  ContentFile() = default;
  /// Each change needs the identity of `directory`, which must outlive the file.
  ContentFile(Descriptor descriptor, const DataDirectory& directory)
      : descriptor_(std::move(descriptor)), directory_(&directory) {}

  [[nodiscard]] bool is_open() const { return descriptor_.is_open(); }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  /// Bypasses the attribute cache of a network file system. Returns nothing if another host has deleted the
  /// file.
  [[nodiscard]] std::optional<Metadata> find_metadata() const;
  [[nodiscard]] Metadata read_metadata() const;
  /// See ContentStore::mark_outdated.
  [[nodiscard]] bool is_outdated() const;
  /// Tells other mounts, by the mode, that the inode is removed and that the length is its size from now on.
  /// Returns false if the file system does not keep that mode.
  [[nodiscard]] bool mark_exact_length() const;
  [[nodiscard]] bool has_exact_length() const;
  void clear_exact_length_mark() const;
  /// Takes an flock without waiting. Returns false only if another descriptor holds one, so it returns true
  /// on a file system without locks.
  [[nodiscard]] bool try_lock() const;
  void unlock() const;
  void set_length(std::uint64_t length) const;
  /// A failure leaves the length unchanged, unless the file system lacks FALLOC_FL_KEEP_SIZE.
  void allocate_range(const Allocation& allocation) const;
  /// Never lowers the length, which other mounts may raise meanwhile. A failure can extend the file.
  void allocate_shared_range(const Allocation& allocation) const;

  /// Returns the count of bytes read, which is short only at the end of the file, or if another host has
  /// deleted the file.
  [[nodiscard]] std::size_t read_bytes(std::span<char> buffer, std::uint64_t offset) const;
  /// Returns the count of bytes written, which is short if an error followed the first byte.
  [[nodiscard]] std::size_t write_bytes(std::span<const char> bytes, std::uint64_t offset) const;
  /// Makes the written bytes visible to other hosts that share the directory.
  void flush_writes() const;
  /// Makes the written bytes durable.
  void sync_writes() const;

  /// Returns a hash of `seed`, the length and the bytes. It is the same whether zeros are stored or holes.
  [[nodiscard]] std::uint64_t compute_checksum(std::uint64_t seed) const;

 private:
  /// Bypasses the attribute cache of a network file system. Returns 0 after an error.
  [[nodiscard]] std::uint32_t read_mode() const;
  [[nodiscard]] int get_descriptor_for_change() const;

  Descriptor descriptor_;
  const DataDirectory* directory_ = nullptr;
};

}  // namespace fieldlock::mount
