#include "server/storage/sequence_mark.h"

#include <fcntl.h>
#include <xxhash.h>

#include <array>
#include <bit>
#include <optional>
#include <system_error>

namespace fieldlock {
namespace {

constexpr const char* file_name = "SEQUENCE";

struct StoredMark {
  std::uint64_t sequence = 0;
  std::uint64_t checksum = 0;
};

using MarkBytes = std::array<char, sizeof(StoredMark)>;

std::uint64_t compute_checksum(std::uint64_t sequence) { return XXH3_64bits(&sequence, sizeof(sequence)); }

std::optional<std::uint64_t> read_mark(const PosixFile& file) {
  MarkBytes bytes{};
  try {
    if (file.read_at(0, bytes) != bytes.size()) return std::nullopt;
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::io_error) return std::nullopt;
    throw;
  }
  const auto mark = std::bit_cast<StoredMark>(bytes);
  return mark.checksum == compute_checksum(mark.sequence) ? std::optional{mark.sequence} : std::nullopt;
}

}  // namespace

SequenceMark::SequenceMark(const std::filesystem::path& directory)
    : file_(directory / file_name, O_RDWR | O_CREAT) {
  if (read_mark(file_)) return;
  // A partial write to an unreadable block would have to read it.
  std::filesystem::resize_file(directory / file_name, 0);
  write_sequence(0);
  sync_sequence();
}

bool SequenceMark::is_intact(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / file_name) && read_mark({directory / file_name, O_RDONLY});
}

std::uint64_t SequenceMark::read_sequence() const { return read_mark(file_).value_or(0); }

void SequenceMark::write_sequence(std::uint64_t sequence) const {
  const auto bytes = std::bit_cast<MarkBytes>(StoredMark{sequence, compute_checksum(sequence)});
  file_.write_at(0, {bytes.data(), bytes.size()});
}

}  // namespace fieldlock
