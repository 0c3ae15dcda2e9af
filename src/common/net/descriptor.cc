#include "common/net/descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

namespace fieldlock {

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void reserve_descriptor_table(const Descriptor& descriptor) {
  constexpr rlim_t max_reserved_count = 32'768;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const auto last_number = static_cast<int>(std::min(limit.rlim_cur, max_reserved_count)) - 1;
  const Descriptor copy{fcntl(descriptor.get(), F_DUPFD_CLOEXEC, last_number)};
}

}  // namespace fieldlock
