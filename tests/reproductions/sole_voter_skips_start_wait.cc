// For LD_PRELOAD. Once the file $STALL_DIRECTORY/stall exists, an fsync of that directory never returns, and
// from then on each fdatasync takes 400 ms longer, as on a failing disk.
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <string>

static std::atomic<bool> is_stalled;

extern "C" int fsync(int descriptor) {
  static auto* sync_file = reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fsync"));
  const std::string directory = std::getenv("STALL_DIRECTORY");
  struct stat expected{}, actual{};
  if (stat(directory.c_str(), &expected) == 0 && fstat(descriptor, &actual) == 0 &&
      actual.st_ino == expected.st_ino && access((directory + "/stall").c_str(), F_OK) == 0) {
    is_stalled = true;
    while (true) pause();
  }
  return sync_file(descriptor);
}

extern "C" int fdatasync(int descriptor) {
  static auto* sync_data = reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fdatasync"));
  if (is_stalled) usleep(400'000);
  return sync_data(descriptor);
}
