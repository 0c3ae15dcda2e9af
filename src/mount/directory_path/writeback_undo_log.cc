#include "mount/directory_path/writeback_undo_log.h"

#include <algorithm>

namespace fieldlock::mount {

void WritebackUndoLog::record_change(std::uint64_t writeback_count, std::uint64_t offset,
                                     std::span<const char> old_bytes, std::span<const char> new_bytes) {
  if (std::ranges::equal(old_bytes, new_bytes)) return;
  changes_.push_back(
      {writeback_count, offset, {old_bytes.begin(), old_bytes.end()}, {new_bytes.begin(), new_bytes.end()}});
  for (byte_count_ += old_bytes.size(); byte_count_ > max_bytes_; changes_.pop_front())
    byte_count_ -= changes_.front().old_bytes.size();
}

bool WritebackUndoLog::revert_bytes(std::span<char> bytes, std::uint64_t offset,
                                    std::span<const char> written_bytes) const {
  bool is_changed = false;
  for (const Change& change : changes_) {
    const std::uint64_t end_offset = std::min(offset + bytes.size(), change.offset + change.old_bytes.size());
    for (std::uint64_t position = std::max(offset, change.offset); position < end_offset; ++position) {
      char& byte = bytes[position - offset];
      const char old_byte = change.old_bytes[position - change.offset];
      if (byte == old_byte || byte != written_bytes[position - offset] ||
          byte != change.new_bytes[position - change.offset])
        continue;
      byte = old_byte;
      is_changed = true;
    }
  }
  return is_changed;
}

void WritebackUndoLog::erase_changes(std::uint64_t writeback_count) {
  for (; !changes_.empty() && changes_.front().writeback_count <= writeback_count; changes_.pop_front())
    byte_count_ -= changes_.front().old_bytes.size();
}

}  // namespace fieldlock::mount
