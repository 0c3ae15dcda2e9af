#pragma once

#include <cstddef>

#include "common/base/codec.h"

namespace fieldlock {

/// It counts each number with its longest encoding, so it is also close to the memory of `value`.
template <class Value>
[[nodiscard]] std::size_t get_max_encoded_size(const Value& value) {
  return codec_detail::write(codec_detail::SizeBound{}, value).byte_count;
}

}  // namespace fieldlock
