#include "common/protocol/store_location.h"

#include <fmt/format.h>

namespace fieldlock {

std::string format_store_location(const StoreLocation& location) {
  if (location.is_directory()) return location.directory;
  std::string text = fmt::format("{}://{}/{}/{}", location.uses_tls ? "https" : "http",
                                 fmt::join(location.endpoints, ","), location.bucket, location.prefix);
  text.pop_back();
  return text;
}

}  // namespace fieldlock
