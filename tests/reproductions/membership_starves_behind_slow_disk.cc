// For LD_PRELOAD: limits the pwrite calls of the process to 4 MB/s in all, as a slow disk would.
#include <dlfcn.h>
#include <unistd.h>

#include <mutex>

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  static auto* write_at =
      reinterpret_cast<ssize_t (*)(int, const void*, size_t, off_t)>(dlsym(RTLD_NEXT, "pwrite"));
  static std::mutex disk_mutex;
  const std::scoped_lock lock{disk_mutex};
  usleep(size / 4);
  return write_at(descriptor, bytes, size, offset);
}
