#include "common/base/prefaulted_heap.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <boost/align/align_up.hpp>
#include <cstdint>
#include <optional>
#include <thread>
#include <utility>

#include "common/base/thread_placement.h"

// Sanitizers and tests link another allocator.
#pragma weak mallctl

namespace fieldlock {
namespace {

constexpr std::size_t huge_page_bytes = std::size_t{2} << 20U;
constexpr std::size_t region_bytes = std::size_t{1} << 40U;
/// jemalloc takes address space in steps of this size.
constexpr std::size_t growth_bytes = std::size_t{8} << 20U;
/// The part that a core dump includes grows in large steps, because each one locks the process's memory map.
constexpr std::size_t dump_step_bytes = std::size_t{256} << 20U;

/// Address space that is handed out in ascending order. jemalloc keeps and reuses what it has taken.
struct Region {
  char* begin = nullptr;
  std::atomic<std::size_t> used_bytes = 0;
  extent_hooks_t hooks{};
  extent_alloc_t* allocate_elsewhere = nullptr;
};
Region region;

void* allocate_extent(extent_hooks_t* hooks, void* required_address, std::size_t size, std::size_t alignment,
                      bool* is_zeroed, bool* is_committed, unsigned arena) {
  if (required_address != nullptr) return nullptr;
  const std::size_t step = boost::alignment::align_up(size, huge_page_bytes);
  if (alignment > huge_page_bytes || step > region_bytes / 2 || region.used_bytes > region_bytes / 4)
    return region.allocate_elsewhere(hooks, nullptr, size, alignment, is_zeroed, is_committed, arena);
  const std::size_t offset = region.used_bytes.fetch_add(step);
  region.used_bytes.notify_one();
  *is_zeroed = true;
  *is_committed = true;
  return region.begin + offset;
}

[[noreturn]] void prefault_pages(std::size_t lead_bytes) {
  pthread_setname_np(pthread_self(), "heap-prefault");
  place_thread(ThreadRole::worker);
  std::size_t dumped_bytes = 0;
  for (std::size_t offset = 0;;) {
    const std::size_t used_bytes = region.used_bytes;
    if (dumped_bytes < used_bytes + lead_bytes) {
      dumped_bytes = boost::alignment::align_up(used_bytes + lead_bytes, dump_step_bytes);
      madvise(region.begin, dumped_bytes, MADV_DODUMP);
    }
    // A large allocation is left to its user, who may never touch all of it.
    offset = std::max(offset + growth_bytes, used_bytes) - growth_bytes;
    for (; offset < used_bytes + lead_bytes; offset += huge_page_bytes)
      madvise(region.begin + offset, huge_page_bytes, MADV_POPULATE_WRITE);
    region.used_bytes.wait(used_bytes);
  }
}

/// Returns the hooks that allocate from the region, or nullptr.
extent_hooks_t* create_region(std::size_t lead_bytes) {
  extent_hooks_t* hooks = nullptr;
  std::size_t result_size = sizeof(hooks);  // NOLINT(bugprone-sizeof-expression)
  if (&mallctl == nullptr ||
      mallctl("arena.0.extent_hooks", static_cast<void*>(&hooks), &result_size, nullptr, 0) != 0)
    return nullptr;
  void* address =
      mmap(nullptr, region_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  madvise(address, region_bytes, MADV_HUGEPAGE);
  // A core dump would otherwise include the whole region, and the process keeps its ports until that is
  // written.
  madvise(address, region_bytes, MADV_DONTDUMP);
  region.begin = static_cast<char*>(boost::alignment::align_up(address, huge_page_bytes));
  region.hooks = *hooks;
  region.allocate_elsewhere = std::exchange(region.hooks.alloc, allocate_extent);
  std::thread{prefault_pages, lead_bytes}.detach();
  return &region.hooks;
}

/// The first call determines the lead.
extent_hooks_t* get_region_hooks(std::size_t lead_bytes) {
  static extent_hooks_t* const hooks = create_region(lead_bytes);
  return hooks;
}

void limit_arena_growth(unsigned arena) {
  std::size_t limit = growth_bytes;
  mallctl(fmt::format("arena.{}.retain_grow_limit", arena).c_str(), nullptr, nullptr, &limit, sizeof(limit));
}

std::optional<unsigned> create_arena() {
  extent_hooks_t* hooks = get_region_hooks(growth_bytes);
  unsigned arena = 0;
  std::size_t result_size = sizeof(arena);
  if (hooks == nullptr ||
      // NOLINTNEXTLINE(bugprone-sizeof-expression)
      mallctl("arenas.create", &arena, &result_size, static_cast<void*>(&hooks), sizeof(hooks)) != 0)
    return std::nullopt;
  limit_arena_growth(arena);
  return arena;
}

}  // namespace

void use_prefaulted_heap() {
  static std::optional<unsigned> arena = create_arena();
  if (arena) mallctl("thread.arena", nullptr, nullptr, &*arena, sizeof(*arena));
}

void use_prefaulted_heap_in_all_threads(std::size_t lead_bytes) {
  extent_hooks_t* hooks = get_region_hooks(lead_bytes);
  unsigned arena_count = 0;
  std::size_t result_size = sizeof(arena_count);
  if (hooks == nullptr || mallctl("opt.narenas", &arena_count, &result_size, nullptr, 0) != 0) return;
  for (unsigned arena = 0; arena < arena_count; ++arena) {
    mallctl(fmt::format("arena.{}.extent_hooks", arena).c_str(), nullptr, nullptr, static_cast<void*>(&hooks),
            sizeof(hooks));  // NOLINT(bugprone-sizeof-expression)
    limit_arena_growth(arena);
  }
}

}  // namespace fieldlock
