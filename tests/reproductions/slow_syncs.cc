// For LD_PRELOAD: each fdatasync and fsync lasts for the milliseconds in the file $SYNC_DELAY_PATH (4 bytes).
// With $LIMIT_WRITE_RATE, the pwrite calls of the process are limited to 10 MB/s in all.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <mutex>

static void delay_sync() {
  static auto* delay_ms = static_cast<volatile unsigned*>(
      mmap(nullptr, 4, PROT_READ, MAP_SHARED, open(getenv("SYNC_DELAY_PATH"), O_RDONLY), 0));
  const auto start_time = std::chrono::steady_clock::now();
  while (std::chrono::steady_clock::now() - start_time < std::chrono::milliseconds{*delay_ms}) usleep(2000);
}

extern "C" int fdatasync(int descriptor) {
  delay_sync();
  return reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}

extern "C" int fsync(int descriptor) {
  delay_sync();
  return reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fsync"))(descriptor);
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  static auto* write_at =
      reinterpret_cast<ssize_t (*)(int, const void*, size_t, off_t)>(dlsym(RTLD_NEXT, "pwrite"));
  if (getenv("LIMIT_WRITE_RATE") != nullptr) {
    static std::mutex disk_mutex;
    const std::scoped_lock lock{disk_mutex};
    usleep(size / 10);
  }
  return write_at(descriptor, bytes, size, offset);
}
