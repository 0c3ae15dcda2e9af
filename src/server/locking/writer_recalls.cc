#include "server/locking/writer_recalls.h"

#include <algorithm>
#include <utility>

namespace fieldlock {
namespace {

/// An expired recall is kept for this many timeouts, because its waiter may still be waiting for grants or
/// explicit locks.
constexpr int retention_timeout_count = 2;

}  // namespace

Future<> WriterRecalls::start_recall(Scheduler& scheduler, InodeId inode, WriterId writer, Duration timeout,
                                     bool has_unanswered_request) {
  Entry& entry = entries_[inode];
  if (std::exchange(entry.writer, writer) != writer) {
    entry.is_expired = false;
    const auto expire_recall = [this, &scheduler, &entry, inode, timeout] {
      entry.is_expired = true;
      entry.waiters.notify_all();
      entry.timer = {scheduler, retention_timeout_count * timeout, [this, inode] { entries_.erase(inode); }};
    };
    Duration delay = timeout;
    if (const auto request = publication_requests_.find(inode);
        has_unanswered_request && request != publication_requests_.end()) {
      // Another client's grant may have delayed the request's commit, before which the writer could not see
      // it.
      delay = std::max(timeout / 4, request->second.arrival_time + timeout - scheduler.get_time());
    }
    entry.timer = {scheduler, delay, expire_recall};
  }
  Future<> wakeup = entry.waiters.wait(scheduler);
  if (entry.is_expired) entry.waiters.notify_all();
  return wakeup;
}

void WriterRecalls::record_publication_request(Scheduler& scheduler, InodeId inode, TimePoint arrival_time,
                                               Duration timeout) {
  publication_requests_[inode] = {arrival_time, {scheduler, retention_timeout_count * timeout, [this, inode] {
                                                   publication_requests_.erase(inode);
                                                 }}};
}

void WriterRecalls::notify_waiters(InodeId inode) {
  if (const auto position = entries_.find(inode); position != entries_.end())
    position->second.waiters.notify_all();
}

bool WriterRecalls::is_recalled(InodeId inode, WriterId writer) const {
  const auto position = entries_.find(inode);
  return position != entries_.end() && position->second.writer == writer;
}

bool WriterRecalls::is_expired(InodeId inode, WriterId writer) const {
  return is_recalled(inode, writer) && entries_.at(inode).is_expired;
}

}  // namespace fieldlock
