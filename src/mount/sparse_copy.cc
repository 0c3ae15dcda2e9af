#include "mount/sparse_copy.h"

#include <sys/sendfile.h>
#include <unistd.h>

#include <algorithm>

#include "mount/errors.h"

namespace fieldlock::mount {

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
