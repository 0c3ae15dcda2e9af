#include "server/namespace/shard_namespace.h"

#include "common/base/check.h"
#include "common/base/codec.h"

namespace fieldlock {

void NumberAllocator::restore(std::uint64_t reserved_end) {
  check(reserved_end >> inode_counter_bit_count == 0, "no stored counter reaches the bit of NameHashVersion");
  first_ = next_ = reserved_end_ = reserved_end;
}

std::uint64_t NumberAllocator::allocate() {
  constexpr std::uint64_t reservation_size = 4096;
  if (next_ == reserved_end_) {
    reserved_end_ += reservation_size;
    check(reserved_end_ >> inode_counter_bit_count == 0, "a shard allocates fewer than 2^39 numbers");
    state_.write(make_key(RowKind::allocator), encode(reserved_end_));
  }
  return next_++;
}

}  // namespace fieldlock
