#pragma once

#include <cstdint>
#include <filesystem>

#include "server/storage/posix_file.h"

namespace fieldlock {

/// The file SEQUENCE, with a sequence number up to which a log is known to be durable. A corrupt or missing
/// tail of a log resembles a torn write, and only this number tells them apart. It is a lower bound, so
/// without a sync it only covers less. Methods block and throw.
class SequenceMark {
 public:
  /// Durably replaces a file that is not intact with one that holds 0.
  explicit SequenceMark(const std::filesystem::path& directory);

  /// Returns false if the file in `directory` is absent, unreadable or corrupt.
  [[nodiscard]] static bool is_intact(const std::filesystem::path& directory);

  [[nodiscard]] std::uint64_t read_sequence() const;
  /// The log must be durable up to `sequence`.
  void write_sequence(std::uint64_t sequence) const;
  void sync_sequence() const { file_.sync_data(); }

 private:
  PosixFile file_;
};

}  // namespace fieldlock
