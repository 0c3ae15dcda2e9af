#include "fieldlock/temporary_name.h"

#include <fmt/format.h>

#include <random>

#include "common/protocol/name_stem.h"
#include "fieldlock/limits.h"

namespace fieldlock {

std::string make_temporary_path(std::string_view final_path) {
  const std::size_t name_offset = final_path.rfind('/') + 1;
  // A generator with state would repeat its values after a fork.
  std::random_device random;
  // The first digit makes it a marker for find_stem, whatever follows.
  const std::string marker = fmt::format(".tmp.0{:07x}{:08x}", random() >> 4U, random());
  const std::string_view stem = find_stem(final_path.substr(name_offset));
  return fmt::format("{}.{}{}", final_path.substr(0, name_offset),
                     stem.substr(0, max_name_bytes - 1 - marker.size()), marker);
}

}  // namespace fieldlock
