#include "common/base/frame_pool.h"

#include <array>
#include <new>
#include <utility>

namespace fieldlock {
namespace {

constexpr std::size_t size_class_bytes = 64;
constexpr std::size_t size_class_count = 128;

struct FreeFrame {
  FreeFrame* next;
};
thread_local std::array<FreeFrame*, size_class_count> free_lists{};

}  // namespace

void* allocate_frame(std::size_t byte_count) {
  const std::size_t size_class = (byte_count - 1) / size_class_bytes;
  if (size_class >= size_class_count || free_lists[size_class] == nullptr)
    return ::operator new((size_class + 1) * size_class_bytes);
  return std::exchange(free_lists[size_class], free_lists[size_class]->next);
}

void free_frame(void* frame, std::size_t byte_count) noexcept {
  const std::size_t size_class = (byte_count - 1) / size_class_bytes;
  if (size_class >= size_class_count) return ::operator delete(frame);
  free_lists[size_class] = new (frame) FreeFrame{free_lists[size_class]};
}

}  // namespace fieldlock
