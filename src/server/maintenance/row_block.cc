#include "server/maintenance/row_block.h"

#include <zstd.h>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace fieldlock {
namespace {

constexpr int compression_level = 1;
/// Above the target size plus the largest row. It also excludes Zstandard's error values.
constexpr std::size_t max_uncompressed_bytes = 8 * row_block_target_bytes;

}  // namespace

void RowBlockBuilder::add_row(std::string_view key, std::string_view value) {
  append_encoded(buffer_, key);
  append_encoded(buffer_, value);
  ++row_count_;
}

RowBlock RowBlockBuilder::compress_rows() const {
  std::string frame(ZSTD_compressBound(buffer_.size()), '\0');
  const std::size_t size =
      ZSTD_compress(frame.data(), frame.size(), buffer_.data(), buffer_.size(), compression_level);
  check(ZSTD_isError(size) == 0, "compression into a buffer of the bound's size succeeds");
  frame.resize(size);
  return {row_count_, std::move(frame)};
}

std::optional<std::vector<KeyValue>> decompress_rows(const RowBlock& block) {
  const std::string& frame = block.compressed_rows;
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_uncompressed_bytes || block.row_count > size) return std::nullopt;
  std::string buffer(size, '\0');
  if (ZSTD_decompress(buffer.data(), size, frame.data(), frame.size()) != size) return std::nullopt;
  std::vector<KeyValue> rows(block.row_count);
  Decoder decoder{buffer};
  for (KeyValue& row : rows) {
    if (!decoder.read(row) || row.key.empty()) return std::nullopt;
  }
  if (!decoder.is_at_end()) return std::nullopt;
  return rows;
}

}  // namespace fieldlock
