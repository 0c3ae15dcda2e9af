// For LD_PRELOAD: each fdatasync and fsync lasts for the milliseconds in the file $SYNC_DELAY_PATH (4 bytes).
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>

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
