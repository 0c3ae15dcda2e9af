#include "server/storage/paced_writer.h"

#include <fcntl.h>

#include <thread>

namespace fieldlock {

void PacedWriter::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (byte_count_ % slice_byte_count == 0) {
      std::this_thread::sleep_until(next_slice_time_);
      next_slice_time_ = std::chrono::steady_clock::now() + slice_interval_;
    }
    const std::string_view part = bytes.substr(0, slice_byte_count - (byte_count_ % slice_byte_count));
    file_->write_at(byte_count_, part);
    byte_count_ += part.size();
    bytes.remove_prefix(part.size());
    if (byte_count_ % slice_byte_count == 0) {
      ::sync_file_range(file_->get_descriptor(), static_cast<off_t>(byte_count_ - slice_byte_count),
                        slice_byte_count, SYNC_FILE_RANGE_WRITE);
    }
  }
}

}  // namespace fieldlock
