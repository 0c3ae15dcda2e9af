#include "contents/file/write_buffer.h"

#include <array>
#include <bit>

#include "contents/format/extent_arithmetic.h"
#include "contents/format/pieces.h"

namespace fieldlock::contents {

void WriteBuffer::write(std::uint64_t offset, std::string_view bytes, UnitPool& pool) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, unit_bytes - (offset % unit_bytes));
    write_within_unit(offset, part, pool);
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

void WriteBuffer::write_within_unit(std::uint64_t offset, std::string_view bytes, UnitPool& pool) {
  const FileRange range{offset, bytes.size()};
  byte_count_ += range.length;
  runs_.visit_entries(range,
                      [&](const auto& run) { byte_count_ -= intersect_ranges(run.range, range).length; });

  const auto* entry = runs_.find_entry(offset);
  if (entry == nullptr && offset % unit_bytes != 0) entry = runs_.find_entry(offset - 1);
  if (entry == nullptr) {
    UnitPool::Buffer buffer = pool.take_buffer(bytes.size() + checksum_bytes);
    buffer->append(bytes);
    runs_.assign(range, {std::move(buffer), offset});
    return;
  }
  std::string& buffer = *entry->value.buffer;
  const std::size_t position = offset - entry->value.buffer_offset;
  if (const std::size_t size = position + bytes.size() + checksum_bytes; size > buffer.capacity()) {
    buffer = std::move(pool.take_buffer(2 * size)->append(buffer));
  }
  buffer.replace(position, bytes.size(), bytes);
  if (range.get_end() > entry->range.get_end())
    runs_.assign(make_range(entry->range.offset, range.get_end()), entry->value);
}

std::vector<WriteBuffer::EncodedUnit> WriteBuffer::encode_units(InodeId inode) {
  std::vector<EncodedUnit> units;
  for (FileRange piece : list_pieces()) {
    while (piece.length != 0) {
      const FileRange range{piece.offset, std::min(piece.length, unit_bytes - (piece.offset % unit_bytes))};
      piece = make_range(range.get_end(), piece.get_end());
      const auto* entry = runs_.find_entry(range.offset);
      std::shared_ptr<std::string> buffer = entry->value.buffer;
      if (entry->range != range || entry->value.buffer_offset != range.offset) {
        buffer = std::make_shared<std::string>();
        buffer->reserve(range.length + checksum_bytes);
        runs_.visit_entries(range, [&](const auto& run) { buffer->append(run.value.get_bytes(run.range)); });
        runs_.assign(range, {buffer, range.offset});
      }
      const auto checksum = std::bit_cast<std::array<char, checksum_bytes>>(
          compute_unit_checksum(inode, range.offset, *buffer));
      buffer->append(checksum.data(), checksum.size());
      units.push_back({range, std::move(buffer)});
    }
  }
  return units;
}

std::vector<FileRange> WriteBuffer::list_pieces() const {
  std::vector<FileRange> pieces;
  runs_.visit_entries(whole_file_range, [&](const auto& run) { append_range(pieces, run.range); });
  return pieces;
}

std::vector<UnitPool::Buffer> WriteBuffer::take_buffers() {
  std::vector<UnitPool::Buffer> buffers;
  runs_.visit_entries(whole_file_range, [&](const auto& run) { buffers.push_back(run.value.buffer); });
  *this = {};
  return buffers;
}

std::size_t WriteBuffer::get_memory_bytes() const {
  constexpr std::size_t run_overhead_bytes = 160;
  return byte_count_ + (runs_.get_count() * run_overhead_bytes);
}

void append_range(std::vector<FileRange>& ranges, FileRange range) {
  if (!ranges.empty() && ranges.back().get_end() == range.offset) {
    ranges.back().length += range.length;
  } else {
    ranges.push_back(range);
  }
}

}  // namespace fieldlock::contents
