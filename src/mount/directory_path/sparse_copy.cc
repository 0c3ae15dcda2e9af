#include "mount/directory_path/sparse_copy.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>
#include <tuple>

#include "mount/fuse/errors.h"

namespace fieldlock::mount {
namespace {

struct stat read_status(int descriptor) {
  struct stat status{};
  check_call(::fstat(descriptor, &status));
  return status;
}

void reserve_range(int descriptor, std::uint64_t start_offset, std::uint64_t end_offset) {
  const auto allocate = [&](int mode) {
    return start_offset < end_offset ? ::fallocate(descriptor, mode, static_cast<off_t>(start_offset),
                                                   static_cast<off_t>(end_offset - start_offset))
                                     : 0;
  };
  if (allocate(FALLOC_FL_KEEP_SIZE) == 0 || errno != EOPNOTSUPP) return;
  // NFS allocates only without that flag.
  end_offset = std::min<std::uint64_t>(end_offset, read_status(descriptor).st_size);
  std::ignore = allocate(0);
}

/// Returns false if the file system of `source` does not list its extents.
bool copy_unwritten_extents(int source, int destination, std::uint64_t end_offset) {
  constexpr std::uint32_t max_extent_count = 128;
  alignas(fiemap) std::array<std::byte, sizeof(fiemap) + (max_extent_count * sizeof(fiemap_extent))> buffer{};
  auto& map = *reinterpret_cast<fiemap*>(buffer.data());
  for (std::uint64_t offset = 0; offset < end_offset;) {
    map = {.fm_start = offset, .fm_length = end_offset - offset, .fm_extent_count = max_extent_count};
    if (::ioctl(source, FS_IOC_FIEMAP, &map) != 0) return false;
    for (const fiemap_extent& extent : std::span{&map.fm_extents[0], map.fm_mapped_extents}) {
      offset = std::min<std::uint64_t>(end_offset, extent.fe_logical + extent.fe_length);
      if ((extent.fe_flags & FIEMAP_EXTENT_UNWRITTEN) != 0)
        reserve_range(destination, extent.fe_logical, offset);
    }
    if (map.fm_mapped_extents < max_extent_count) break;
  }
  return true;
}

}  // namespace

void copy_reserved_ranges(int source, int destination, std::uint64_t end_offset) {
  if (copy_unwritten_extents(source, destination, end_offset)) return;
  const struct stat status = read_status(source);
  if (const off_t allocated_bytes = status.st_blocks * S_BLKSIZE; allocated_bytes >= status.st_size)
    reserve_range(destination, 0, std::min<std::uint64_t>(allocated_bytes, end_offset));
}

void copy_sparse_file(int source, int destination, std::uint64_t byte_count, std::uint64_t start_offset) {
  const auto length = static_cast<off_t>(byte_count);
  for (auto offset = static_cast<off_t>(start_offset); offset < length;) {
    offset = ::lseek(source, offset, SEEK_DATA);
    if (offset < 0 && errno == ENXIO) break;
    const off_t data_end = std::min(length, check_call(::lseek(source, check_call(offset), SEEK_HOLE)));
    check_call(::lseek(destination, offset, SEEK_SET));
    while (offset < data_end) {
      if (check_call(::sendfile(destination, source, &offset, data_end - offset)) == 0) throw_errno(EIO);
    }
  }
  if (check_call(::lseek(source, 0, SEEK_END)) < length) throw_errno(EIO);
  check_call(::ftruncate(destination, length));
}

}  // namespace fieldlock::mount
