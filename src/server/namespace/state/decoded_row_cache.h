#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "server/namespace/state/row_batch.h"

namespace fieldlock {

/// The row that was last decoded or encoded. It is found by its bytes, so it needs no invalidation.
template <class Row>
class DecodedRowCache {
 public:
  // The results are valid until the next call.

  [[nodiscard]] const Row& decode_bytes(std::string_view bytes) {
    if (bytes != bytes_) {
      row_ = decode_row<Row>(bytes);
      bytes_ = bytes;
    }
    return row_;
  }

  [[nodiscard]] const std::string& encode_row(Row row) {
    row_ = std::move(row);
    bytes_.clear();
    append_encoded(bytes_, row_);
    return bytes_;
  }

 private:
  Row row_{};
  std::string bytes_ = encode(row_);
};

}  // namespace fieldlock
