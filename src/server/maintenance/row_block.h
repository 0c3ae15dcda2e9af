#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/store.h"

namespace fieldlock {

/// A block ends with the row that reaches this uncompressed size.
inline constexpr std::size_t row_block_target_bytes = std::size_t{1} << 20U;

/// Rows in key order, as they travel from a server and as a backup stores them.
struct RowBlock {
  std::uint32_t row_count = 0;
  std::string compressed_rows;  ///< One Zstandard frame of length-prefixed keys and values.
};

class RowBlockBuilder {
 public:
  void add_row(std::string_view key, std::string_view value);
  [[nodiscard]] bool is_full() const { return buffer_.size() >= row_block_target_bytes; }
  [[nodiscard]] RowBlock compress_rows() const;

 private:
  std::string buffer_;
  std::uint32_t row_count_ = 0;
};

/// Returns nothing if `block` is malformed.
[[nodiscard]] std::optional<std::vector<KeyValue>> decompress_rows(const RowBlock& block);

}  // namespace fieldlock
