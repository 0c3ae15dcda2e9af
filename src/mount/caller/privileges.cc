#include "mount/caller/privileges.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdint>

#include "common/net/descriptor.h"

namespace fieldlock::mount {

// /proc has no file handles, so the call fails with ESTALE once it has passed the kernel's check.
bool can_open_by_handle() {
  struct {
    unsigned byte_count = sizeof(std::uint64_t);
    int type = 1;
    std::uint64_t value = 0;
  } handle;
  const Descriptor directory{::open("/proc", O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  const Descriptor file{
      ::open_by_handle_at(directory.get(), reinterpret_cast<file_handle*>(&handle), O_PATH | O_CLOEXEC)};
  return file.is_open() || (errno != EPERM && errno != ENOSYS);
}

}  // namespace fieldlock::mount
