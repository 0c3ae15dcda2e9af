#include "server/storage/received_segments.h"

#include <fmt/core.h>
#include <rocksdb/sst_file_reader.h>

#include <system_error>
#include <utility>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "server/storage/segment_cursor.h"
#include "server/storage/table_file.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::hours max_segment_age{24};
constexpr std::size_t verification_readahead_bytes = std::size_t{1} << 20U;

}  // namespace

ReceivedSegments::ReceivedSegments(RocksDatabase& database, ShardId shard, std::uint64_t snapshot_id)
    : database_(&database),
      directory_(database.get_directory() / received_directory_name),
      name_prefix_(fmt::format("{}-{:016x}-", std::to_underlying(shard), snapshot_id)) {
  const std::string shard_prefix = name_prefix_.substr(0, name_prefix_.find('-') + 1);
  for (const fs::directory_entry& entry : fs::directory_iterator{directory_}) {
    const std::string name = entry.path().filename();
    if (name.starts_with(shard_prefix) && !name.starts_with(name_prefix_)) fs::remove(entry.path());
  }
  update_segment_count();
}

ReceivedSegments::~ReceivedSegments() {
  std::error_code ignored;  // The next open deletes what remains.
  for (const auto& [index, segment] : partial_segments_) fs::remove(segment.get_path(), ignored);
}

fs::path ReceivedSegments::make_segment_path(std::size_t index) const {
  return directory_ / fmt::format("{}{}.sst", name_prefix_, index);
}

void ReceivedSegments::update_segment_count() {
  while (fs::exists(make_segment_path(segment_count_))) ++segment_count_;
}

void ReceivedSegments::write_chunk(std::string_view chunk) {
  Decoder decoder{chunk};
  ChunkHeader header;
  check(decoder.read(header), "a snapshot chunk has a header");
  if (!partial_segments_.contains(header.segment_index)) {
    constexpr std::chrono::nanoseconds slice_interval{0};  // The sender limits the rate.
    partial_segments_.try_emplace(header.segment_index, database_->make_staging_path(),
                                  PosixFile::FullDiskPolicy::retry, slice_interval);
  }
  TableWriter& segment = partial_segments_.at(header.segment_index);
  segment.append_bytes(decoder.get_remainder());
  if (!header.ends_segment) return;
  segment.sync_data();
  // A crash that undoes the rename only makes the sender repeat the segment.
  rename_table(segment.get_path(), make_segment_path(header.segment_index));
  partial_segments_.erase(header.segment_index);
  update_segment_count();
}

void ReceivedSegments::delete_corrupt_segments() {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  options.readahead_size = verification_readahead_bytes;
  for (std::size_t index = 0; index < segment_count_; ++index) {
    rocksdb::SstFileReader reader{database_->get_options()};
    rocksdb::Status status = reader.Open(make_segment_path(index));
    if (status.ok()) status = reader.VerifyChecksum(options);
    if (status.IsIOError() && !status.IsPathNotFound()) database_->check_status(status);
    if (status.ok()) continue;
    fs::remove(make_segment_path(index));
    delete_page_checksums(make_segment_path(index));
  }
  segment_count_ = 0;
  update_segment_count();
}

std::vector<std::string> ReceivedSegments::move_to_staging() {
  std::vector<std::string> paths;
  for (std::size_t index = 0; index < segment_count_; ++index)
    rename_table(make_segment_path(index), paths.emplace_back(database_->make_staging_path()));
  segment_count_ = 0;
  return paths;
}

void delete_abandoned_segments(const RocksDatabase& database) {
  const fs::path directory = database.get_directory() / received_directory_name;
  fs::create_directory(directory);
  for (const fs::directory_entry& entry : fs::directory_iterator{directory}) {
    if (entry.last_write_time() + max_segment_age < fs::file_time_type::clock::now())
      fs::remove(entry.path());
  }
}

}  // namespace fieldlock
