// For LD_PRELOAD. The file $STORAGE_DELAY_PATH holds two 32-bit values in microseconds:
//   0. The delay of each fsync and fdatasync.
//   1. The delay of each pread of at least one page. Unless it is 0, such a read with RWF_NOWAIT fails with
//   EAGAIN,
//      as it does for a store that far exceeds the page cache. Delays of different threads overlap, as on an
//      SSD.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

enum DelayIndex { sync_delay_index, read_delay_index };
constexpr size_t page_size = 4096;

static unsigned get_delay_us(DelayIndex index) {
  static auto* delays_us = static_cast<volatile unsigned*>(
      mmap(nullptr, 8, PROT_READ, MAP_SHARED, open(getenv("STORAGE_DELAY_PATH"), O_RDONLY), 0));
  return delays_us[index];
}

static void apply_delay(DelayIndex index) {
  if (const unsigned delay_us = get_delay_us(index); delay_us != 0) usleep(delay_us);
}

#define FIND_NEXT(name) \
  static auto* next_function = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name))

extern "C" int fdatasync(int descriptor) {
  FIND_NEXT(fdatasync);
  apply_delay(sync_delay_index);
  return next_function(descriptor);
}

extern "C" int fsync(int descriptor) {
  FIND_NEXT(fsync);
  apply_delay(sync_delay_index);
  return next_function(descriptor);
}

extern "C" ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  FIND_NEXT(pread);
  if (size >= page_size) apply_delay(read_delay_index);
  return next_function(descriptor, bytes, size, offset);
}

extern "C" ssize_t preadv2(int descriptor, const iovec* buffers, int buffer_count, off_t offset, int flags) {
  FIND_NEXT(preadv2);
  if ((flags & RWF_NOWAIT) != 0 && buffers[0].iov_len >= page_size && get_delay_us(read_delay_index) != 0) {
    errno = EAGAIN;
    return -1;
  }
  return next_function(descriptor, buffers, buffer_count, offset, flags);
}
