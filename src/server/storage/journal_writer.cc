#include "server/storage/journal_writer.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/base/codec.h"

namespace fieldlock {

JournalWriter::JournalWriter(SegmentDirectory directory, std::deque<UsedSegment> used_segments)
    : directory_(std::move(directory)),
      used_segments_(std::move(used_segments)),
      segment_(directory_.prepare_segment(ReserveUse::start)) {
  request_next_segment();
}

void JournalWriter::write_batch(const std::vector<JournalRecord>& records, JournalSequence first_sequence,
                                JournalSequence trim_sequence) {
  body_.clear();
  append_encoded(body_, records);
  const std::uint64_t batch_size = get_batch_size(body_.size());
  switch_segment_if_full(batch_size);
  encode_batch(segment_.identity,
               {.offset = offset_, .first_sequence = first_sequence, .trim_sequence = trim_sequence}, body_,
               blocks_);
  segment_.file.write_at(offset_, blocks_.get_bytes());
  segment_.file.sync_data();
  synced_mark_.write_sequence(first_sequence + records.size() - 1);
  if (offset_ == journal_block_size) used_segments_.push_back({.generation = segment_.identity.generation});
  used_segments_.back().end_sequence = first_sequence + records.size();
  offset_ += batch_size;
  retire_segments(trim_sequence);
}

void JournalWriter::request_next_segment() {
  // The next segment is needed in about the time that the previous one lasted. A shutdown waits for it.
  constexpr std::chrono::nanoseconds max_prewrite_duration = std::chrono::seconds{1};
  const auto now = std::chrono::steady_clock::now();
  const auto duration = std::min((now - std::exchange(switch_time_, now)) / 3, max_prewrite_duration);
  std::promise<PreparedSegment> promise;
  next_segment_ = promise.get_future();
  directory_thread_.submit([this, duration, promise = std::move(promise)]() mutable {
    promise.set_value(directory_.prepare_segment(ReserveUse::running, duration));
  });
}

void JournalWriter::switch_segment_if_full(std::uint64_t batch_size) {
  // An oversized batch extends an empty segment.
  if (offset_ + batch_size <= segment_.byte_count || offset_ == journal_block_size) return;
  // Extending the file slows a sync less than waiting for the next segment would. On a full disk, only the
  // next one can use the reserve.
  if (next_segment_.wait_for(std::chrono::seconds{0}) != std::future_status::ready &&
      segment_.file.try_allocate(offset_, batch_size))
    return;
  segment_ = next_segment_.get();
  offset_ = journal_block_size;
  request_next_segment();
}

void JournalWriter::retire_segments(JournalSequence trim_sequence) {
  // The last segment stays, because it carries the sequence numbers across a restart.
  while (used_segments_.size() > 1 && used_segments_.front().end_sequence <= trim_sequence) {
    directory_thread_.submit(
        [this, generation = used_segments_.front().generation] { directory_.retire_segment(generation); });
    used_segments_.pop_front();
  }
}

}  // namespace fieldlock
