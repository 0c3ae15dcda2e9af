#include "server/storage/spill_directory.h"

#include <xxhash.h>

#include <fcntl.h>

#include <string>
#include <system_error>
#include <utility>

#include "common/base/codec.h"
#include "server/storage/posix_file.h"

namespace fieldlock {

SpillDirectory::SpillDirectory(std::filesystem::path path, CompletionPoster poster)
    : path_(std::move(path)), dispatcher_(std::move(poster)) {
  std::error_code ignored;  // A file that remains is overwritten, or never read.
  std::filesystem::remove_all(path_, ignored);
}

void SpillDirectory::write_file(std::uint64_t file_id, std::vector<SpillBlock> blocks, Action on_written) {
  dispatcher_.dispatch(
      thread_, [this, file_id, blocks = std::move(blocks)] { try_write_file(file_id, blocks); },
      std::move(on_written));
}

void SpillDirectory::read_block(std::uint64_t file_id, std::size_t block_index,
                                std::move_only_function<void(std::optional<SpillBlock>)> on_read) {
  dispatcher_.dispatch(
      thread_, [this, file_id, block_index] { return try_read_block(file_id, block_index); },
      std::move(on_read));
}

void SpillDirectory::remove_file(std::uint64_t file_id) {
  thread_.submit([this, file_id] {
    std::error_code ignored;  // The next process tries again.
    std::filesystem::remove(get_file_path(file_id), ignored);
    locations_.erase(file_id);
    if (locations_.empty()) std::filesystem::remove(path_, ignored);
  });
}

std::filesystem::path SpillDirectory::get_file_path(std::uint64_t file_id) const {
  return path_ / std::to_string(file_id);
}

void SpillDirectory::try_write_file(std::uint64_t file_id, const std::vector<SpillBlock>& blocks) {
  std::vector<BlockLocation>& locations = locations_[file_id];
  try {
    std::filesystem::create_directory(path_);
    const PosixFile file{get_file_path(file_id), O_WRONLY | O_CREAT | O_TRUNC,
                         PosixFile::FullDiskPolicy::fail};
    std::uint64_t offset = 0;
    for (const SpillBlock& block : blocks) {
      const std::string bytes = encode(block);
      file.write_at(offset, bytes);
      // Dirty pages that the kernel wrote in one burst would delay the journal's syncs.
      ::sync_file_range(file.get_descriptor(), static_cast<off_t>(offset), std::ssize(bytes),
                        SYNC_FILE_RANGE_WRITE);
      locations.push_back({offset, bytes.size(), XXH3_64bits(bytes.data(), bytes.size())});
      offset += bytes.size();
    }
  } catch (const std::system_error&) {
    locations.clear();
  }
}

std::optional<SpillBlock> SpillDirectory::try_read_block(std::uint64_t file_id,
                                                         std::size_t block_index) const {
  const auto locations = locations_.find(file_id);
  if (locations == locations_.end() || block_index >= locations->second.size()) return std::nullopt;
  const BlockLocation& location = locations->second[block_index];
  std::string bytes(location.byte_count, '\0');
  try {
    const PosixFile file{get_file_path(file_id), O_RDONLY, PosixFile::FullDiskPolicy::fail};
    if (file.read_at(location.offset, bytes) != bytes.size()) return std::nullopt;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  if (XXH3_64bits(bytes.data(), bytes.size()) != location.checksum) return std::nullopt;
  return decode<SpillBlock>(bytes);
}

}  // namespace fieldlock
