#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

#include "bench/verifier.h"

namespace fieldlock::bench {

enum class Field : std::uint8_t { mode, owner, size, xattr };
inline constexpr std::size_t field_count = 4;
using FieldSet = std::bitset<field_count>;

/// For each field, the oldest version that a read which begins now may return.
using VersionFloors = std::array<std::uint32_t, field_count>;

/// Numbers the writes to the fields of one inode. Each written value encodes its version, and version 0 is
/// the initial value. Thread-safe; reads take no lock unless a write has failed.
///
/// Concurrent writes may apply in any order. So an acknowledged write supersedes exactly the writes that had
/// ended when it began, and never one with an unknown outcome, which may apply at any later time.
class InodeVersions {
 public:
  struct Write {
    Field field = Field::mode;
    std::uint32_t version = 0;
    std::uint32_t oldest_concurrent_version = 0;
  };
  enum class State : std::uint8_t { pending, rejected, unknown };
  struct Unapplied {
    Field field;
    State state;
    std::uint32_t version;
  };
  /// The whole state, in a form that the codec encodes.
  struct Writes {
    std::vector<std::uint32_t> newest_versions;
    std::vector<std::uint32_t> floors;
    std::vector<Unapplied> unapplied;
  };

  /// Another process writes the `foreign_fields`, so check_read accepts any version of them.
  explicit InodeVersions(FieldSet foreign_fields = {}) : foreign_fields_(foreign_fields) {}

  [[nodiscard]] Writes export_writes() const;
  void import_writes(const Writes& writes);

  [[nodiscard]] Write begin_write(Field field);
  void end_write(const Write& write, Outcome outcome);

  [[nodiscard]] std::uint32_t get_write_count(Field field) const {
    return newest_versions_.at(std::to_underlying(field));
  }
  [[nodiscard]] VersionFloors get_floors() const;
  /// Checks a read that began at `floors` and returned a version congruent to `code` modulo `modulus`.
  [[nodiscard]] Violation check_read(Field field, const VersionFloors& floors, std::uint64_t code,
                                     std::uint64_t modulus) const;

 private:
  [[nodiscard]] bool has_failed(Field field, std::uint64_t version, State state) const;

  FieldSet foreign_fields_;
  std::array<std::atomic<std::uint32_t>, field_count> newest_versions_{};
  std::array<std::atomic<std::uint32_t>, field_count> floors_{};
  std::atomic<bool> has_failures_{false};
  mutable std::mutex mutex_;
  std::vector<Unapplied> unapplied_;  ///< In the order of their beginnings.
};

}  // namespace fieldlock::bench
