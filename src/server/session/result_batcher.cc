#include "server/session/result_batcher.h"

namespace fieldlock {
namespace {

constexpr Duration flush_interval = 500us;
/// Each flush takes this fraction of the waiting sessions, and at least one.
constexpr double flushed_share = 0.1;

}  // namespace

void ResultBatcher::send(Session& session, const ServerMessage& message) {
  sessions_.send_deferred(session, message);
  if (std::exchange(session.has_delayed_results, true)) return;
  if (connections_.empty()) schedule_flush();
  connections_.push_back(session.connection);
}

void ResultBatcher::schedule_flush() {
  timer_ = {scheduler_, flush_interval, [this] { flush_oldest_sessions(); }};
}

void ResultBatcher::flush_oldest_sessions() {
  const auto session_count =
      1 + static_cast<std::size_t>(flushed_share * static_cast<double>(connections_.size() - 1));
  for (std::size_t index = 0; index < session_count; ++index, connections_.pop_front()) {
    Session* session = sessions_.find(connections_.front());
    if (session == nullptr) continue;
    session->has_delayed_results = false;
    sessions_.queue_flush(*session);
  }
  if (!connections_.empty()) schedule_flush();
}

}  // namespace fieldlock
