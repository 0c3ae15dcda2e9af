#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "common/net/or_error.h"

namespace fieldlock {

using FrameLength = std::uint32_t;
static_assert(std::endian::native == std::endian::little);

inline void append_frame(std::string& output, std::string_view frame) {
  const auto length = static_cast<FrameLength>(frame.size());
  output.append(reinterpret_cast<const char*>(&length), sizeof(length));
  output.append(frame);
}

/// Splits a byte stream into frames. It copies only a frame that spans inputs.
class FrameReader {
 public:
  explicit FrameReader(std::size_t max_frame_bytes) : max_frame_bytes_(max_frame_bytes) {}

  /// Consumes the next frame of `input`; it is valid until the next call. Without a complete frame, keeps the
  /// rest of `input` and returns nothing. Fails on the prefix of a frame above max_frame_bytes.
  [[nodiscard]] OrError<std::optional<std::string_view>> read_frame(std::string_view& input);

  [[nodiscard]] std::size_t get_buffered_byte_count() const { return partial_frame_.size(); }
  /// Frees the buffer. No further input may follow.
  void discard_partial_frame() { std::string{}.swap(partial_frame_); }

 private:
  /// Moves input to partial_frame_ until that has `byte_count` bytes. Returns whether it has.
  bool fill_partial_frame(std::string_view& input, std::size_t byte_count);

  std::size_t max_frame_bytes_;
  std::string partial_frame_;  ///< With its prefix.
  bool is_partial_frame_delivered_ = false;
};

}  // namespace fieldlock
