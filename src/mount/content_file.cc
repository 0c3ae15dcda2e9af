#include "mount/content_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "mount/errors.h"

namespace fieldlock::mount {
namespace {

struct flock make_lock_range(ContentLock lock, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = std::to_underlying(lock), .l_len = 1};
}

}  // namespace

std::uint64_t ContentFile::get_length() const {
  struct stat status{};
  check_call(::fstat(get_descriptor(), &status));
  return status.st_size;
}

void ContentFile::set_length(std::uint64_t length) const {
  check_call(::ftruncate(get_descriptor(), static_cast<off_t>(length)));
}

void ContentFile::flush_writes() const {
  check_call(::close(check_call(::fcntl(get_descriptor(), F_DUPFD_CLOEXEC, 0))));
}

void ContentFile::lock_shared(ContentLock lock) const {
  struct flock range = make_lock_range(lock, F_RDLCK);
  check_call(::fcntl(get_descriptor(), F_OFD_SETLKW, &range));
}

bool ContentFile::try_lock_exclusive(ContentLock lock) const {
  struct flock range = make_lock_range(lock, F_WRLCK);
  if (::fcntl(get_descriptor(), F_OFD_SETLK, &range) == 0) return true;
  if (errno != EAGAIN && errno != EACCES) throw_errno(errno);
  return false;
}

bool ContentFile::is_locked_elsewhere(ContentLock lock) const {
  struct flock range = make_lock_range(lock, F_WRLCK);
  check_call(::fcntl(get_descriptor(), F_OFD_GETLK, &range));
  return range.l_type != F_UNLCK;
}

void ContentFile::unlock(ContentLock lock) const {
  struct flock range = make_lock_range(lock, F_UNLCK);
  check_call(::fcntl(get_descriptor(), F_OFD_SETLK, &range));
}

}  // namespace fieldlock::mount
