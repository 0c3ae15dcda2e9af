// A library for LD_PRELOAD. It refuses FUSE_NOTIFY_PRUNE, as an older kernel does.

#include <linux/fuse.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t write(int descriptor, const void* bytes, size_t byte_count) {
  constexpr int prune_code = 9;
  fuse_out_header header{};
  if (byte_count >= sizeof header) std::memcpy(&header, bytes, sizeof header);
  if (header.len != byte_count || header.error != prune_code || header.unique != 0)
    return ::syscall(SYS_write, descriptor, bytes, byte_count);
  errno = EINVAL;
  return -1;
}
