#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <utility>

#include "fieldlock/types.h"

namespace fieldlock::page_cache {

/// Keeps the WRITE requests of each file in the kernel's order, although several threads read /dev/fuse.
/// Thread-safe.
///
/// The kernel unlocks a page before it sends a cached write. A mapping can then change that page, and its
/// writeback can reach a handler first. The older bytes of the write must not replace that writeback's.
class WriteOrder {
 public:
  /// A request whose bytes have yet to take effect.
  class Ticket {
   public:
    Ticket() = default;
    Ticket(Ticket&& other) noexcept
        : order_(std::exchange(other.order_, nullptr)), key_(std::move(other.key_)) {}
    Ticket& operator=(Ticket&& other) noexcept {
      std::swap(order_, other.order_);
      std::swap(key_, other.key_);
      return *this;
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { release(); }

    /// Returns once the earlier write calls' requests of the same file have released their tickets.
    void wait_for_earlier_writes() const;
    void release();

   private:
    friend class WriteOrder;
    Ticket(WriteOrder& order, std::pair<InodeId, std::uint64_t> key) : order_(&order), key_(key) {}

    WriteOrder* order_ = nullptr;
    std::pair<InodeId, std::uint64_t> key_;
  };

  /// Must exist from before a read of /dev/fuse until its request, if that is a WRITE, has a ticket.
  class Reception {
   public:
    explicit Reception(WriteOrder& order);
    Reception(const Reception&) = delete;
    Reception& operator=(const Reception&) = delete;
    ~Reception();

    /// `unique` is the kernel's number of the request, which rises in the order of its queue.
    [[nodiscard]] Ticket add_request(InodeId inode, std::uint64_t unique, bool is_writeback);

   private:
    WriteOrder& order_;
    std::size_t phase_ = 0;
  };

  /// Returns once the writebacks of `inode` that any thread has begun to read have released their tickets.
  void wait_for_writebacks(InodeId inode);

 private:
  void wait_for_receptions();
  void wait_for_requests(InodeId inode, std::uint64_t end_unique, bool is_writeback);

  // A reception counts in the current phase. A waiter changes the phase, so that later ones do not delay it.
  std::atomic<std::size_t> phase_ = 0;
  std::array<std::atomic<std::size_t>, 2> reception_counts_{};
  std::mutex phase_mutex_;

  std::mutex mutex_;
  std::condition_variable condition_;
  /// By inode and number: whether the request is a writeback.
  absl::btree_map<std::pair<InodeId, std::uint64_t>, bool> requests_;
  std::uint64_t max_unique_ = 0;
};

}  // namespace fieldlock::page_cache
