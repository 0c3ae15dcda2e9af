#pragma once

// The bytes of a journal segment, as docs/design/storage.md describes them. No function here does I/O.

#include <array>
#include <cstdint>
#include <expected>
#include <string_view>
#include <vector>

#include "server/storage/journal.h"
#include "server/storage/open_error.h"

namespace fieldlock {

inline constexpr std::uint64_t journal_format_version = 3;

/// The header and each batch start at a multiple of this, so no write touches a sector of an earlier one.
inline constexpr std::size_t journal_block_size = 4096;

/// Whole blocks, aligned in memory for direct I/O.
class BlockBuffer {
 public:
  /// Replaces the contents with `header`, `body` and zeros up to the end of a block.
  void assign(std::string_view header, std::string_view body);
  [[nodiscard]] std::string_view get_bytes() const;

 private:
  struct alignas(journal_block_size) Block {
    std::array<char, journal_block_size> bytes;
  };

  std::vector<Block> blocks_;
  std::size_t byte_count_ = 0;
};

/// Identifies one use of a segment file. Every checksum in the segment depends on it.
struct SegmentIdentity {
  std::uint64_t generation = 0;
  /// Random, so that a stale payload, which clients influence, cannot pass for a batch.
  std::uint64_t salt = 0;
};

struct BatchPosition {
  std::uint64_t offset = 0;  ///< In the segment.
  JournalSequence first_sequence = 0;
  JournalSequence trim_sequence = 0;  ///< The journal holds every record from this one on.
};

struct ParsedSegment {
  std::uint64_t generation = 0;
  JournalSequence first_sequence = 0;
  JournalSequence trim_sequence = 0;  ///< That of the last batch.
  std::vector<JournalRecord> records;
};

void encode_segment_header(const SegmentIdentity& identity, BlockBuffer& output,
                           std::uint64_t format_version = journal_format_version);

/// Returns the bytes that a batch occupies in a segment.
[[nodiscard]] std::uint64_t get_batch_size(std::uint64_t body_size);

/// `body` is the encoding of a non-empty std::vector<JournalRecord>.
void encode_batch(const SegmentIdentity& identity, const BatchPosition& position, std::string_view body,
                  BlockBuffer& output);

/// Returns the records of consecutive valid batches. An invalid batch is a torn write unless a later batch
/// exists, which proves that it was synced. That is damage, unless its records precede the last batch's trim
/// sequence or `trim_sequence`, which is that of a later segment.
[[nodiscard]] std::expected<ParsedSegment, OpenError> parse_segment(std::string_view bytes,
                                                                    JournalSequence trim_sequence = 0);

}  // namespace fieldlock
