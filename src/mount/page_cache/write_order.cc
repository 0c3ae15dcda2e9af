#include "mount/page_cache/write_order.h"

#include <algorithm>
#include <thread>

#include "common/base/clock.h"

namespace fieldlock::page_cache {

void WriteOrder::Ticket::wait_for_earlier_writes() const {
  if (order_ == nullptr) return;
  order_->wait_for_receptions();
  order_->wait_for_requests(key_.first, key_.second, /*is_writeback=*/false);
}

void WriteOrder::Ticket::release() {
  WriteOrder* order = std::exchange(order_, nullptr);
  if (order == nullptr) return;
  const std::scoped_lock lock{order->mutex_};
  order->requests_.erase(key_);
  order->condition_.notify_all();
}

WriteOrder::Reception::Reception(WriteOrder& order) : order_(order) {
  while (true) {
    phase_ = order_.phase_;
    ++order_.reception_counts_.at(phase_);
    if (order_.phase_ == phase_) return;
    --order_.reception_counts_.at(phase_);
  }
}

WriteOrder::Reception::~Reception() { --order_.reception_counts_.at(phase_); }

WriteOrder::Ticket WriteOrder::Reception::add_request(InodeId inode, std::uint64_t unique,
                                                      bool is_writeback) {
  const std::scoped_lock lock{order_.mutex_};
  order_.requests_.emplace(std::pair{inode, unique}, is_writeback);
  order_.max_unique_ = std::max(order_.max_unique_, unique);
  return {order_, {inode, unique}};
}

void WriteOrder::wait_for_writebacks(InodeId inode) {
  wait_for_receptions();
  std::unique_lock lock{mutex_};
  const std::uint64_t end_unique = max_unique_ + 1;
  lock.unlock();
  wait_for_requests(inode, end_unique, /*is_writeback=*/true);
}

// A reception is one nonblocking read, so polling is brief, and costs the readers no wake-up.
void WriteOrder::wait_for_receptions() {
  constexpr int spin_count = 1000;
  const std::scoped_lock lock{phase_mutex_};
  const std::size_t previous_phase = phase_.fetch_xor(1);
  for (int poll_count = 0; reception_counts_.at(previous_phase) != 0; ++poll_count) {
    if (poll_count >= spin_count) std::this_thread::sleep_for(10us);
  }
}

void WriteOrder::wait_for_requests(InodeId inode, std::uint64_t end_unique, bool is_writeback) {
  std::unique_lock lock{mutex_};
  condition_.wait(lock, [&] {
    return std::none_of(requests_.lower_bound({inode, 0}), requests_.lower_bound({inode, end_unique}),
                        [&](const auto& request) { return request.second == is_writeback; });
  });
}

}  // namespace fieldlock::page_cache
