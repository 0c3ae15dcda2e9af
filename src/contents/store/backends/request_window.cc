#include "contents/store/backends/request_window.h"

#include <algorithm>
#include <vector>

namespace fieldlock {

void RequestWindow::start_request(Action start) {
  {
    const std::scoped_lock lock{mutex_};
    if (running_count_ >= static_cast<std::size_t>(size_)) return queue_.push_back(std::move(start));
    ++running_count_;
  }
  start();
}

void RequestWindow::finish_request(TimePoint start_time, TimePoint time, bool is_overloaded) {
  std::vector<Action> starts;
  {
    const std::scoped_lock lock{mutex_};
    if (!is_overloaded) {
      size_ = std::min<double>(size_ + (1 / size_), max_size);
    } else if (start_time > reduction_time_) {
      // An earlier request says nothing about the reduced window.
      size_ = std::max<double>(std::min(size_, static_cast<double>(running_count_)) / 2, min_size);
      reduction_time_ = time;
    }
    for (--running_count_; !queue_.empty() && running_count_ < static_cast<std::size_t>(size_);
         ++running_count_) {
      starts.push_back(std::move(queue_.front()));
      queue_.pop_front();
    }
  }
  for (Action& start : starts) start();
}

}  // namespace fieldlock
