#include "common/net/framing.h"

#include <algorithm>
#include <utility>

namespace fieldlock {
namespace {

constexpr std::size_t prefix_bytes = sizeof(FrameLength);

std::size_t read_length(std::string_view bytes) {
  FrameLength length = 0;
  std::memcpy(&length, bytes.data(), prefix_bytes);
  return length;
}

}  // namespace

OrError<std::optional<std::string_view>> FrameReader::read_frame(std::string_view& input) {
  if (std::exchange(is_partial_frame_delivered_, false)) std::string{}.swap(partial_frame_);
  if (partial_frame_.empty() && input.size() >= prefix_bytes) {
    const std::size_t length = read_length(input);
    if (length <= std::min(max_frame_bytes_, input.size() - prefix_bytes)) {
      const std::string_view frame = input.substr(prefix_bytes, length);
      input.remove_prefix(prefix_bytes + length);
      return frame;
    }
  }
  if (!fill_partial_frame(input, prefix_bytes)) return std::nullopt;
  const std::size_t length = read_length(partial_frame_);
  if (length > max_frame_bytes_) {
    return make_failure("a frame of {} bytes exceeds the limit of {} bytes", length, max_frame_bytes_);
  }
  if (!fill_partial_frame(input, prefix_bytes + length)) return std::nullopt;
  is_partial_frame_delivered_ = true;
  return std::string_view{partial_frame_}.substr(prefix_bytes);
}

bool FrameReader::fill_partial_frame(std::string_view& input, std::size_t byte_count) {
  if (partial_frame_.size() < byte_count && !input.empty()) {
    const std::string_view taken = input.substr(0, byte_count - partial_frame_.size());
    partial_frame_.append(taken);
    input.remove_prefix(taken.size());
  }
  return partial_frame_.size() >= byte_count;
}

}  // namespace fieldlock
