#include "server/shard/collection/work_cursor.h"

namespace fieldlock {

WorkCursor::WorkCursor(ShardNamespace& space, std::string prefix)
    : space_(space), prefix_(std::move(prefix)) {
  space_.pending_work_observers.emplace_back([this](std::string_view key) {
    if (key.starts_with(prefix_)) request_pass();
  });
}

Task<std::vector<KeyValue>> WorkCursor::read_page(std::size_t limit) {
  if (!next_key_) is_pass_requested_ = false;
  co_await space_.state.wait_for_log_space();
  std::string end_key = prefix_;
  ++end_key.back();
  ScanPage page = co_await space_.state.scan(next_key_.value_or(prefix_), std::move(end_key), limit);
  next_key_ = page.resume_after.transform([](const std::string& key) { return key + '\0'; });
  co_return std::move(page.rows);
}

}  // namespace fieldlock
