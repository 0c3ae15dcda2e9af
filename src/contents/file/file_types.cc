#include "contents/file/file_types.h"

namespace fieldlock::contents {

std::string join_slices(const ByteSlices& slices) {
  std::size_t length = 0;
  for (const ByteSlice& slice : slices) length += slice.bytes.size();
  std::string bytes;
  bytes.reserve(length);
  for (const ByteSlice& slice : slices) bytes += slice.bytes;
  return bytes;
}

}  // namespace fieldlock::contents
