#include "server/replication/raft/raft_log.h"

#include "common/base/check.h"

namespace fieldlock {
namespace {

/// A checkpoint changes the reference counts of tens of thousands of payloads that have left the CPU's cache.
/// Those atomic operations would wait for one cache miss after another.
template <class SlotIterator>
void prefetch_ahead(const SlotIterator& slot, const SlotIterator& end) {
  constexpr std::ptrdiff_t prefetch_distance = 16;
  if (end - slot <= 2 * prefetch_distance) return;
  __builtin_prefetch(&slot[2 * prefetch_distance]);
  // std::make_shared puts the reference counts right before the string.
  __builtin_prefetch(
      reinterpret_cast<const char*>(slot[prefetch_distance].entry.payload.get()) - sizeof(long), 1);
}

}  // namespace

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
  check(after >= base_.index && after <= through && through <= get_last_index(),
        "the requested payloads are in memory");
  std::vector<SharedBytes> payloads;
  payloads.reserve(through - after);
  const auto end = entries_.begin() + static_cast<std::ptrdiff_t>(through - base_.index);
  for (auto slot = end - static_cast<std::ptrdiff_t>(through - after); slot != end; ++slot) {
    prefetch_ahead(slot, end);
    payloads.push_back(slot->entry.payload);
  }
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
  for (LogIndex count = index - base_.index; count > 0; --count) {
    prefetch_ahead(entries_.begin(), entries_.end());
    entries_.pop_front();
  }
  base_ = base;
}

}  // namespace fieldlock
