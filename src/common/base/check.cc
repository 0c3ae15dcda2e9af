#include "common/base/check.h"

#include <fmt/format.h>

#include <cstdlib>

namespace fieldlock {

void abort_with_message(std::string_view message, std::source_location location) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", location.file_name(), location.line(), message);
  std::abort();
}

}  // namespace fieldlock
