#include "server/storage/disk_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;
/// Two journal segments and a new manifest.
constexpr std::uint64_t start_bytes = 4 * mebibyte;
constexpr std::uint64_t min_reserve_bytes = 24 * mebibyte;
constexpr std::uint64_t max_reserve_bytes = 128 * mebibyte;
/// The reserve takes at most this fraction (1/N) of a small disk.
constexpr std::uint64_t capacity_divisor = 8;

void allocate_file(const fs::path& path, std::uint64_t byte_count) {
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return;
  ::fallocate(descriptor, 0, 0, static_cast<off_t>(byte_count));
  ::close(descriptor);
}

}  // namespace

void adjust_disk_reserve(const fs::path& path, const fs::space_info& space, std::uint64_t store_bytes) {
  // The reserve suffices to compact a small store.
  const std::uint64_t target_bytes =
      std::min({min_reserve_bytes + store_bytes, max_reserve_bytes, space.capacity / capacity_divisor});
  std::error_code error;
  std::uint64_t current_bytes = fs::file_size(path, error);
  if (error) current_bytes = 0;
  if (space.available < target_bytes) {
    if (current_bytes > start_bytes) fs::resize_file(path, start_bytes, error);
  } else if (space.available > 3 * target_bytes && current_bytes + mebibyte <= target_bytes) {
    allocate_file(path, target_bytes);
  }
}

void release_disk_reserve_for_start(const fs::path& path) {
  std::error_code error;
  if (fs::space(path, error).available < start_bytes) fs::remove(path, error);
}

}  // namespace fieldlock
