// A library for LD_PRELOAD. Writes fail with ENOSPC while the file named by FIELDLOCK_WRITE_ERROR_TRIGGER
// exists, and syncs fail with EIO while the file named by FIELDLOCK_SYNC_ERROR_TRIGGER exists.

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace {

bool inject_error(const char* trigger_variable, int error_number) {
  const char* path = std::getenv(trigger_variable);
  if (path == nullptr || access(path, F_OK) != 0) return false;
  errno = error_number;
  return true;
}

}  // namespace

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t byte_count, off_t offset) {
  if (inject_error("FIELDLOCK_WRITE_ERROR_TRIGGER", ENOSPC)) return -1;
  return syscall(SYS_pwrite64, descriptor, bytes, byte_count, offset);
}

extern "C" int fdatasync(int descriptor) {
  if (inject_error("FIELDLOCK_SYNC_ERROR_TRIGGER", EIO)) return -1;
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}
