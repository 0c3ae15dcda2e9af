#include "server/replication/raft/raft_log.h"

#include "common/base/check.h"

namespace fieldlock {

const RaftLog::Slot& RaftLog::get_slot(LogIndex index) const {
  check(index > base_.index && index <= get_last_index(), "a requested log index is in memory");
  return entries_[index - base_.index - 1];
}

LogPosition RaftLog::get_position(LogIndex index) const {
  return index == base_.index ? base_ : LogPosition{get_entry(index).term, index};
}

bool RaftLog::contains(LogPosition position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

std::uint64_t RaftLog::get_end_offset(LogIndex index) const {
  return index <= base_.index ? base_offset_ : get_slot(index).end_offset;
}

std::size_t RaftLog::get_byte_count(LogIndex after, LogIndex through) const {
  return after < through ? get_end_offset(through) - get_end_offset(after) : 0;
}

std::vector<SharedBytes> RaftLog::get_payloads(LogIndex after, LogIndex through) const {
  std::vector<SharedBytes> payloads;
  payloads.reserve(through - after);
  for (LogIndex index = after + 1; index <= through; ++index) payloads.push_back(get_entry(index).payload);
  return payloads;
}

void RaftLog::append(LogEntry entry) {
  check(entry.term >= get_last_position().term, "the terms of a log never decrease");
  const std::uint64_t end_offset =
      get_end_offset(get_last_index()) + entry.payload->size() + entry_overhead_bytes;
  entries_.push_back({std::move(entry), end_offset});
}

void RaftLog::truncate_after(LogIndex index) {
  check(index >= base_.index && index <= get_last_index(), "a truncation index is in memory");
  entries_.resize(index - base_.index);
  durable_index_ = std::min(durable_index_, index);
  syncing_index_ = std::min(syncing_index_, index);
}

void RaftLog::compact_through(LogIndex index) {
  if (index <= base_.index) return;
  const LogPosition base = get_position(index);
  base_offset_ = get_end_offset(index);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(index - base_.index));
  base_ = base;
}

}  // namespace fieldlock
