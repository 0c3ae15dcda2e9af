#include "storage/received_segments.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <system_error>
#include <utility>

#include "storage/snapshot_cursor.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view directory_name = "received";
constexpr std::chrono::hours max_segment_age{24};

}  // namespace

ReceivedSegments::ReceivedSegments(RocksDatabase& database, ShardId shard, std::uint64_t snapshot_id)
    : database_(&database),
      directory_(database.get_directory() / directory_name),
      name_prefix_(fmt::format("{}-{:016x}-", std::to_underlying(shard), snapshot_id)),
      partial_path_(database.make_staging_path()) {
  const std::string shard_prefix = name_prefix_.substr(0, name_prefix_.find('-') + 1);
  for (const fs::directory_entry& entry : fs::directory_iterator{directory_}) {
    const std::string name = entry.path().filename();
    if (name.starts_with(shard_prefix) && !name.starts_with(name_prefix_)) fs::remove(entry.path());
  }
  while (fs::exists(make_segment_path(segment_count_))) ++segment_count_;
}

ReceivedSegments::~ReceivedSegments() {
  std::error_code ignored;  // The next open deletes what remains.
  fs::remove(partial_path_, ignored);
}

fs::path ReceivedSegments::make_segment_path(std::size_t index) const {
  return directory_ / fmt::format("{}{}.sst", name_prefix_, index);
}

void ReceivedSegments::write_chunk(std::string_view chunk) {
  if (!partial_file_) partial_file_.emplace(partial_path_, O_WRONLY | O_CREAT | O_EXCL);
  const std::string_view bytes = chunk.substr(1);
  partial_file_->write_at(partial_byte_count_, bytes);
  // Incremental writeback keeps one large sync from delaying the journal. The final sync reports errors.
  ::sync_file_range(partial_file_->get_descriptor(), static_cast<off_t>(partial_byte_count_),
                    static_cast<off_t>(bytes.size()), SYNC_FILE_RANGE_WRITE);
  partial_byte_count_ += bytes.size();
  if (ChunkKind{chunk.front()} != ChunkKind::ends_segment) return;
  partial_file_->sync_data();
  partial_file_.reset();
  partial_byte_count_ = 0;
  // A crash that undoes the rename only makes the sender repeat the segment.
  fs::rename(partial_path_, make_segment_path(segment_count_++));
}

std::vector<std::string> ReceivedSegments::move_to_staging() {
  std::vector<std::string> paths;
  for (std::size_t index = 0; index < segment_count_; ++index)
    fs::rename(make_segment_path(index), paths.emplace_back(database_->make_staging_path()));
  segment_count_ = 0;
  return paths;
}

void delete_abandoned_segments(const RocksDatabase& database) {
  const fs::path directory = database.get_directory() / directory_name;
  fs::create_directory(directory);
  for (const fs::directory_entry& entry : fs::directory_iterator{directory}) {
    if (entry.last_write_time() + max_segment_age < fs::file_time_type::clock::now())
      fs::remove(entry.path());
  }
}

}  // namespace fieldlock
