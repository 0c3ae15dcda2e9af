#include "server/namespace/shard_namespace.h"

#include <algorithm>

#include "common/base/codec.h"

namespace fieldlock {

void NumberAllocator::restore(std::uint64_t reserved_end) {
  first_ = next_ = reserved_end_ = std::min(reserved_end, max_number);
}

std::uint64_t NumberAllocator::allocate() {
  constexpr std::uint64_t reservation_size = 4096;
  if (is_exhausted()) return next_;
  if (next_ == reserved_end_) {
    reserved_end_ = std::min(reserved_end_ + reservation_size, max_number);
    state_.write(make_key(RowKind::allocator), encode(reserved_end_));
  }
  return next_++;
}

}  // namespace fieldlock
