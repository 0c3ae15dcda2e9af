#pragma once

#include <cstddef>
#include <memory>
#include <string>

namespace fieldlock {

/// Memory that all connections of a loop share, so that an idle connection needs none.
struct LoopBuffers {
  static constexpr std::size_t max_event_count = 256;
  static constexpr std::size_t max_receive_bytes = std::size_t{256} << 10U;

  /// The ciphertext that this iteration read, packed from the start. Only the touched pages use memory.
  std::unique_ptr<char[]> received =
      std::make_unique_for_overwrite<char[]>(max_event_count * max_receive_bytes);
  std::size_t received_byte_count = 0;
  std::unique_ptr<char[]> decrypted = std::make_unique_for_overwrite<char[]>(max_receive_bytes);
  std::string encrypted;
};

}  // namespace fieldlock
