#include "contents/file/byte_cache.h"

#include <vector>

namespace fieldlock::contents {
namespace {

constexpr std::size_t buffer_overhead_bytes = 256;
/// A reader that has reached the end of such a buffer is streaming, and will not return to it.
constexpr std::uint64_t min_streamed_buffer_bytes = std::uint64_t{1} << 20U;

}  // namespace

void ByteCache::insert_bytes(FileRange range, SharedBytes bytes, FileRange stored_range, bool has_checksums) {
  const std::size_t charged_bytes = bytes->size() + buffer_overhead_bytes;
  while (!budget_.buffers_.empty() && budget_.used_bytes_ + charged_bytes > budget_.max_bytes_) {
    const Buffer& oldest = budget_.buffers_.front();
    oldest.cache->evict_buffer(oldest);
  }
  // NOLINTNEXTLINE(modernize-make-shared): it cannot initialize an aggregate before Clang 20.
  std::shared_ptr<Buffer> buffer{
      new Buffer{&budget_, this, charged_bytes, std::move(bytes), stored_range, has_checksums}};
  budget_.used_bytes_ += charged_bytes;
  budget_.buffers_.push_back(*buffer);
  buffers_.assign(range, std::move(buffer));
}

void ByteCache::evict_buffer(const Buffer& buffer) {
  std::vector<FileRange> ranges;
  buffers_.visit_entries(buffer.range, [&](const auto& entry) {
    if (entry.value.get() == &buffer) ranges.push_back(entry.range);
  });
  for (const FileRange range : ranges) buffers_.erase(range);
}

std::uint64_t ByteCache::append_slices(FileRange range, ByteSlices& slices) {
  std::uint64_t offset = range.offset;
  while (offset < range.get_end()) {
    const auto segment = buffers_.find_segment(make_range(offset, range.get_end()));
    if (segment.value == nullptr) break;
    Buffer& buffer = **segment.value;
    while (offset < segment.range.get_end()) {
      std::uint64_t position = offset - buffer.range.offset;
      std::uint64_t length = segment.range.get_end() - offset;
      if (buffer.has_checksums) {
        position += checksum_bytes * ((offset / unit_bytes) - (buffer.range.offset / unit_bytes));
        length = std::min(length, unit_bytes - (offset % unit_bytes));
      }
      slices.push_back({buffer.bytes, std::string_view{*buffer.bytes}.substr(position, length)});
      offset += length;
    }
    if (buffer.range.length >= min_streamed_buffer_bytes && offset == buffer.range.get_end()) {
      buffer.hook.unlink();
      budget_.buffers_.push_front(buffer);
    }
  }
  return offset - range.offset;
}

FileRange ByteCache::find_gap(FileRange range) const {
  while (range.length != 0) {
    const auto segment = buffers_.find_segment(range);
    if (segment.value == nullptr) return segment.range;
    range = make_range(segment.range.get_end(), range.get_end());
  }
  return range;
}

void append_zeros(std::uint64_t length, ByteSlices& slices) {
  // It is never destroyed, because threads may still read during the exit of the process.
  static const SharedBytes& zeros = *new SharedBytes{share_bytes(std::string(std::size_t{256} << 10U, '\0'))};
  while (length != 0) {
    slices.push_back({zeros, std::string_view{*zeros}.substr(0, length)});
    length -= slices.back().bytes.size();
  }
}

}  // namespace fieldlock::contents
