#include "server/replication/retained_log.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/base/check.h"

namespace fieldlock {
namespace {

/// Bounds the memory of the entries that wait for a disk which is slower than the commits.
constexpr std::uint64_t max_unwritten_bytes = std::uint64_t{256} << 20U;

}  // namespace

std::size_t RetainedLog::File::find_block(LogIndex index) const {
  return std::ranges::lower_bound(block_ends, index, {}, &LogPosition::index) - block_ends.begin();
}

void RetainedLog::retain_entries(ShardId shard, const RaftLog& log, LogIndex index) {
  const LogPosition base = log.get_base();
  if (index <= base.index) return;
  const std::uint64_t byte_count = log.get_byte_count(base.index, index);
  if (byte_count > max_byte_count_ || unwritten_byte_count_ > max_unwritten_bytes) return drop_shard(shard);
  std::deque<File>& files = shards_[shard];
  check(files.empty() || files.back().block_ends.back() == base,
        "the retained entries end at the log's base");
  File& file = files.emplace_back(File{.id = ++file_count_, .base = base, .byte_count = byte_count});
  std::vector<SpillBlock> blocks;
  for (LogIndex start = base.index, end = start + 1; end <= index; ++end) {
    if (end < index && log.get_entry(end + 1).term == log.get_entry(end).term &&
        log.get_byte_count(start, end) < block_bytes_)
      continue;
    file.block_ends.push_back(log.get_position(end));
    blocks.push_back(log.get_payloads(std::exchange(start, end), end));
  }
  counters_.record("replication.log_spilled");
  byte_count_ += byte_count;
  unwritten_byte_count_ += byte_count;
  files_->write_file(file.id, std::move(blocks), [this, byte_count] { unwritten_byte_count_ -= byte_count; });
}

void RetainedLog::drop_through(ShardId shard, LogIndex index) {
  const auto position = shards_.find(shard);
  if (position == shards_.end()) return;
  std::deque<File>& files = position->second;
  for (; !files.empty() && files.front().get_last_index() <= index; files.pop_front()) {
    files_->remove_file(files.front().id);
    byte_count_ -= files.front().byte_count;
  }
  if (files.empty()) shards_.erase(position);
}

void RetainedLog::drop_shard(ShardId shard) { drop_through(shard, std::numeric_limits<LogIndex>::max()); }

void RetainedLog::enforce_limit(const DiskSpace& space) {
  const bool has_space = files_ != nullptr && space.state == DiskState::normal && space.spare_bytes > 0;
  max_byte_count_ = has_space ? (space.spare_bytes + byte_count_) / 100 * disk_percent_ : 0;
  while (byte_count_ > max_byte_count_) {
    const auto oldest =
        std::ranges::min_element(shards_, {}, [](const auto& element) { return element.second.front().id; });
    counters_.record("replication.retained_log_dropped");
    drop_through(oldest->first, oldest->second.front().get_last_index());
  }
}

std::optional<LogPosition> RetainedLog::find_base(ShardId shard) const {
  const auto position = shards_.find(shard);
  return position == shards_.end() ? std::nullopt : std::optional{position->second.front().base};
}

const RetainedLog::File& RetainedLog::get_file(ShardId shard, LogIndex index) const {
  const std::deque<File>& files = shards_.at(shard);
  const auto file = std::ranges::lower_bound(files, index, {}, &File::get_last_index);
  check(file != files.end() && index >= file->base.index, "a requested log index is retained");
  return *file;
}

LogPosition RetainedLog::get_position(ShardId shard, LogIndex index) const {
  const File& file = get_file(shard, index);
  return index == file.base.index ? file.base
                                  : LogPosition{file.block_ends[file.find_block(index)].term, index};
}

void RetainedLog::read_entries(ShardId shard, LogIndex index,
                               std::move_only_function<void(std::vector<LogEntry>)> on_read) {
  const File& file = get_file(shard, index);
  const std::size_t block_index = file.find_block(index);
  files_->read_block(
      file.id, block_index,
      [this, shard, index, end = file.block_ends[block_index], last_index = file.get_last_index(),
       on_read = std::move(on_read)](std::optional<SpillBlock> block) mutable {
        std::vector<LogEntry> entries;
        if (!block) {
          counters_.record("replication.retained_log_unreadable");
          drop_through(shard, last_index);
        } else {
          const auto count = static_cast<std::ptrdiff_t>(end.index - index + 1);
          for (auto payload = block->end() - count; payload != block->end(); ++payload)
            entries.push_back({end.term, *payload ? std::move(*payload) : share_bytes({})});
        }
        on_read(std::move(entries));
      });
}

}  // namespace fieldlock
