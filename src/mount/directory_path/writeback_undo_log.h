#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

namespace fieldlock::mount {

/// The changes of the writebacks during one write call. Not thread-safe.
///
/// The kernel copies an append into its pages at the size that it saw at the call's start. If it has taken a
/// larger size since, a writeback has those bytes in place of another mount's, and can precede the request.
class WritebackUndoLog {
 public:
  /// It forgets the oldest changes beyond `max_bytes`.
  explicit WritebackUndoLog(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  /// `writeback_count` includes this writeback. The two spans have the same size.
  void record_change(std::uint64_t writeback_count, std::uint64_t offset, std::span<const char> old_bytes,
                     std::span<const char> new_bytes);
  /// Reverts those of the file's `bytes` at `offset` that a writeback has set to `written_bytes`, which has
  /// at least their size. Returns whether there were any.
  [[nodiscard]] bool revert_bytes(std::span<char> bytes, std::uint64_t offset,
                                  std::span<const char> written_bytes) const;
  /// Forgets the changes of the first `writeback_count` writebacks.
  void erase_changes(std::uint64_t writeback_count);
  [[nodiscard]] bool is_empty() const { return changes_.empty(); }

 private:
  struct Change {
    std::uint64_t writeback_count = 0;
    std::uint64_t offset = 0;
    std::vector<char> old_bytes;
    std::vector<char> new_bytes;
  };

  const std::size_t max_bytes_;
  std::size_t byte_count_ = 0;
  std::deque<Change> changes_;
};

}  // namespace fieldlock::mount
