#include "server/storage/disk_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <limits>
#include <string>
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
/// The pid file, two journal segments, RocksDB's new metadata files, and the tables of the first checkpoints.
constexpr std::uint64_t start_inode_count = 24;

constexpr std::uint64_t max_reserved_file_count = 16;
/// A journal segment, the manifest, its copy and CURRENT.
constexpr std::uint64_t start_file_count = 4;

fs::path get_reserved_file_path(const fs::path& reserve_path, std::uint64_t index) {
  return fs::path{reserve_path.string() + "-files"} / std::to_string(index);
}

fs::path get_inode_directory(const fs::path& reserve_path) { return reserve_path.string() + "-inodes"; }

fs::path get_inode_path(const fs::path& reserve_path, std::uint64_t index) {
  return get_inode_directory(reserve_path) / std::to_string(index);
}

bool has_inode(const fs::path& reserve_path, std::uint64_t index) {
  return ::access(get_inode_path(reserve_path, index).c_str(), F_OK) == 0;
}

/// The files are created in ascending order and deleted in descending order, so one file shows whether more
/// exist.
void release_inodes(const fs::path& reserve_path, std::uint64_t retained_count) {
  if (!has_inode(reserve_path, retained_count)) return;
  for (std::uint64_t count = reserved_inode_count; count > retained_count; --count)
    ::unlink(get_inode_path(reserve_path, count - 1).c_str());
}

/// `mode` is that of fallocate(2). Returns whether it succeeded.
bool allocate_file(const fs::path& path, std::uint64_t byte_count, int mode = 0) {
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return false;
  const bool is_allocated =
      byte_count == 0 || ::fallocate(descriptor, mode, 0, static_cast<off_t>(byte_count)) == 0;
  ::close(descriptor);
  return is_allocated;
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

std::uint64_t count_available_inodes(const fs::path& path) {
  struct statvfs status{};
  const bool has_limit = ::statvfs(path.c_str(), &status) == 0 && status.f_files > 0;
  return has_limit ? status.f_favail : std::numeric_limits<std::uint64_t>::max();
}

void adjust_inode_reserve(const fs::path& path, std::uint64_t available_inode_count) {
  if (available_inode_count < start_inode_count) {
    release_inodes(path, start_inode_count);
  } else if (available_inode_count > 3 * reserved_inode_count && !has_inode(path, reserved_inode_count - 1)) {
    ::mkdir(get_inode_directory(path).c_str(), S_IRWXU);
    for (std::uint64_t index = 0; index < reserved_inode_count; ++index)
      allocate_file(get_inode_path(path, index), 0);
  }
}

// The files are allocated in ascending order and taken in descending order. A copied file has no blocks.
void refill_reserved_files(const fs::path& path, const fs::space_info& space) {
  const std::uint64_t file_count =
      std::min(max_reserved_file_count, space.capacity / (2 * capacity_divisor) / reserved_file_bytes);
  if (file_count == 0 || space.available <= 3 * (min_reserve_bytes + (file_count * reserved_file_bytes)))
    return;
  const fs::path last_path = get_reserved_file_path(path, file_count - 1);
  if (struct stat status{}; ::stat(last_path.c_str(), &status) == 0 && status.st_blocks > 0) return;
  if (count_available_inodes(path.parent_path()) <= 3 * reserved_inode_count) return;
  ::mkdir(last_path.parent_path().c_str(), S_IRWXU);
  for (std::uint64_t index = 0; index < file_count; ++index) {
    if (!allocate_file(get_reserved_file_path(path, index), reserved_file_bytes, FALLOC_FL_KEEP_SIZE)) return;
  }
}

bool take_reserved_file(const fs::path& destination, ReserveUse use) {
  const fs::path path = destination.parent_path().parent_path() / disk_reserve_name;
  const std::uint64_t retained_count = use == ReserveUse::start ? 0 : start_file_count;
  for (std::uint64_t count = max_reserved_file_count; count > retained_count; --count) {
    if (::rename(get_reserved_file_path(path, count - 1).c_str(), destination.c_str()) == 0) return true;
  }
  return false;
}

void release_disk_reserve_for_start(const fs::path& path) {
  if (count_available_inodes(path.parent_path()) < start_inode_count) release_inodes(path, 0);
  std::error_code error;
  if (fs::space(path, error).available < start_bytes) fs::remove(path, error);
}

}  // namespace fieldlock
