#pragma once

#include <cstdint>
#include <utility>

#include "common/net/descriptor.h"

namespace fieldlock::mount {

/// The byte of a content file that a mount locks, shared, while it is in that state.
enum class ContentLock : std::uint8_t {
  open,     ///< The mount has the file open, so it must not be removed.
  writing,  ///< The mount has changes that the cluster does not know yet, so it must not be trimmed.
  dirty,    ///< The mount will publish the file's length.
};

/// The bytes of one inode. Its locks end with the descriptor, also if the process crashes. Methods throw
/// std::system_error.
class ContentFile {
 public:
  ContentFile() = default;
  explicit ContentFile(Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  [[nodiscard]] bool is_open() const { return descriptor_.is_open(); }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] std::uint64_t get_length() const;
  void set_length(std::uint64_t length) const;
  /// Makes the written bytes visible to other hosts that share the directory.
  void flush_writes() const;

  void lock_shared(ContentLock lock) const;
  [[nodiscard]] bool try_lock_exclusive(ContentLock lock) const;
  [[nodiscard]] bool is_locked_elsewhere(ContentLock lock) const;
  void unlock(ContentLock lock) const;

 private:
  Descriptor descriptor_;
};

}  // namespace fieldlock::mount
