#include "mount/directory_path/content_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <xxhash.h>

#include <algorithm>
#include <ratio>
#include <vector>

#include "common/config/files.h"
#include "mount/directory_path/data_directory.h"
#include "mount/fuse/errors.h"

namespace fieldlock::mount {
namespace {

constexpr off_t checksum_block_bytes = 1 << 20;
/// It grants no further access, and is unlike the result of any usual chmod.
constexpr mode_t exact_length_mode = S_IRUSR | S_IWUSR | S_IXOTH;

/// NFS reports ESTALE for a content file that another host has deleted. To the kernel, that error would mean
/// that this mount's inode is gone.
auto check_io(auto return_value) {
  if (return_value < 0 && errno == ESTALE) throw_errno(EIO);
  return check_call(return_value);
}

}  // namespace

std::uint64_t Allocation::get_min_size() const {
  return (mode & FALLOC_FL_KEEP_SIZE) != 0 ? 0 : offset + length;
}

int ContentFile::get_descriptor_for_change() const {
  if (directory_ != nullptr) directory_->require_identity();
  return get_descriptor();
}

auto ContentFile::find_metadata() const -> std::optional<Metadata> {
  struct statx status{};
  const int result =
      ::statx(get_descriptor(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE | STATX_MTIME, &status);
  if (result < 0 && errno == ESTALE) return std::nullopt;
  check_call(result);
  return Metadata{status.stx_size, (status.stx_mtime.tv_sec * std::nano::den) + status.stx_mtime.tv_nsec};
}

auto ContentFile::read_metadata() const -> Metadata {
  const std::optional<Metadata> metadata = find_metadata();
  if (!metadata) throw_errno(EIO);
  return *metadata;
}

std::uint32_t ContentFile::read_mode() const {
  struct statx status{};
  const int result = ::statx(get_descriptor(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MODE, &status);
  return result == 0 ? status.stx_mode : 0;
}

bool ContentFile::is_outdated() const { return (read_mode() & S_ISVTX) != 0; }

bool ContentFile::mark_exact_length() const {
  return ::fchmod(get_descriptor_for_change(), exact_length_mode) == 0 && has_exact_length();
}

bool ContentFile::has_exact_length() const { return (read_mode() & ACCESSPERMS) == exact_length_mode; }

void ContentFile::clear_exact_length_mark() const {
  if (has_exact_length()) check_io(::fchmod(get_descriptor_for_change(), private_file_mode));
}

bool ContentFile::try_lock() const {
  return ::flock(get_descriptor(), LOCK_EX | LOCK_NB) == 0 || (errno != EWOULDBLOCK && errno != EINTR);
}

void ContentFile::unlock() const { ::flock(get_descriptor(), LOCK_UN); }

void ContentFile::set_length(std::uint64_t length) const {
  check_io(::ftruncate(get_descriptor_for_change(), static_cast<off_t>(length)));
}

// Another mount may publish the length at any time, so it is never lowered.
void ContentFile::allocate_range(const Allocation& allocation) const {
  const auto allocate = [&](int mode) {
    return ::fallocate(get_descriptor_for_change(), mode, static_cast<off_t>(allocation.offset),
                       static_cast<off_t>(allocation.length)) == 0
               ? 0
               : errno;
  };
  const std::uint64_t length = read_metadata().length;
  const bool is_extension = allocation.get_min_size() > length;
  int error_number = allocate(allocation.mode | (is_extension ? FALLOC_FL_KEEP_SIZE : 0));
  // NFS allocates only without that flag.
  if (error_number == EOPNOTSUPP && is_extension) error_number = allocate(allocation.mode);
  if (error_number == 0 && is_extension) set_length(allocation.get_min_size());
  if (error_number == 0) return;
  // This frees the space that was allocated beyond the end.
  if (is_extension && error_number != EOPNOTSUPP) set_length(read_metadata().length);
  throw_errno(error_number == ESTALE ? EIO : error_number);
}

void ContentFile::allocate_shared_range(const Allocation& allocation) const {
  // Nothing could free the space of a failed allocation, so one that cannot fit is not begun.
  struct statvfs usage{};
  struct stat status{};
  if ((allocation.mode & FALLOC_FL_PUNCH_HOLE) == 0 && ::fstatvfs(get_descriptor(), &usage) == 0 &&
      ::fstat(get_descriptor(), &status) == 0 && usage.f_blocks != 0 &&
      allocation.length >
          (usage.f_bfree * usage.f_frsize) + static_cast<std::uint64_t>(status.st_blocks * S_BLKSIZE))
    throw_errno(ENOSPC);
  check_io(::fallocate(get_descriptor_for_change(), allocation.mode, static_cast<off_t>(allocation.offset),
                       static_cast<off_t>(allocation.length)));
}

std::size_t ContentFile::read_bytes(std::span<char> buffer, std::uint64_t offset) const {
  std::size_t byte_count = 0;
  while (byte_count < buffer.size()) {
    const ssize_t part_bytes = ::pread(get_descriptor(), &buffer[byte_count], buffer.size() - byte_count,
                                       static_cast<off_t>(offset + byte_count));
    if (part_bytes == 0 || (part_bytes < 0 && errno == ESTALE)) break;
    byte_count += check_io(part_bytes);
  }
  return byte_count;
}

std::size_t ContentFile::write_bytes(std::span<const char> bytes, std::uint64_t offset) const {
  return check_io(
      ::pwrite(get_descriptor_for_change(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
}

void ContentFile::flush_writes() const {
  const int duplicate = ::fcntl(get_descriptor(), F_DUPFD_CLOEXEC, 0);
  if (duplicate < 0 && is_descriptor_limit(errno)) return sync_writes();
  check_io(::close(check_io(duplicate)));
}

void ContentFile::sync_writes() const { check_io(::fdatasync(get_descriptor())); }

std::uint64_t ContentFile::compute_checksum(std::uint64_t seed) const {
  const std::uint64_t length = read_metadata().length;
  std::uint64_t checksum = XXH3_64bits_withSeed(&length, sizeof length, seed);
  std::vector<char> buffer(checksum_block_bytes);
  for (off_t offset = 0;; offset += checksum_block_bytes) {
    offset = ::lseek(get_descriptor(), offset, SEEK_DATA);
    if (offset < 0 && errno == ENXIO) return checksum;
    offset -= check_io(offset) % checksum_block_bytes;
    const std::span block{buffer.data(), read_bytes(buffer, offset)};
    if (std::ranges::any_of(block, [](char byte) { return byte != 0; }))
      checksum = XXH3_64bits_withSeed(block.data(), block.size(), checksum + offset);
  }
}

}  // namespace fieldlock::mount
