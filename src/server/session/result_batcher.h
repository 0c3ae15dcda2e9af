#pragma once

#include <deque>

#include "server/session/session_table.h"

namespace fieldlock {

/// Delays the results of floods, whose small window would otherwise cause a frame in each direction for each
/// call. Sessions are flushed in turn, so that their next calls do not arrive in one iteration.
class ResultBatcher {
 public:
  ResultBatcher(Scheduler& scheduler, SessionTable& sessions) : scheduler_(scheduler), sessions_(sessions) {}

  void send(Session& session, const ServerMessage& message);

 private:
  void schedule_flush();
  void flush_oldest_sessions();

  Scheduler& scheduler_;
  SessionTable& sessions_;
  std::deque<ConnectionId> connections_;  ///< Of the sessions with delayed results, oldest first.
  Timer timer_;
};

}  // namespace fieldlock
