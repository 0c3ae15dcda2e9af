#include "server/storage/sequence_mark.h"

#include <fcntl.h>
#include <xxhash.h>

#include <array>
#include <bit>

namespace fieldlock {
namespace {

struct StoredMark {
  std::uint64_t sequence = 0;
  std::uint64_t checksum = 0;
};

using MarkBytes = std::array<char, sizeof(StoredMark)>;

std::uint64_t compute_checksum(std::uint64_t sequence) { return XXH3_64bits(&sequence, sizeof(sequence)); }

}  // namespace

SequenceMark::SequenceMark(const std::filesystem::path& directory)
    : file_(directory / "SEQUENCE", O_RDWR | O_CREAT) {}

std::uint64_t SequenceMark::read_sequence() const {
  MarkBytes bytes{};
  if (file_.read_at(0, bytes) != bytes.size()) return 0;
  const auto mark = std::bit_cast<StoredMark>(bytes);
  return mark.checksum == compute_checksum(mark.sequence) ? mark.sequence : 0;
}

void SequenceMark::write_sequence(std::uint64_t sequence) const {
  const auto bytes = std::bit_cast<MarkBytes>(StoredMark{sequence, compute_checksum(sequence)});
  file_.write_at(0, {bytes.data(), bytes.size()});
}

}  // namespace fieldlock
