#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "common/protocol/grant_messages.h"
#include "server/mesh/routing/router.h"
#include "server/session/session_table.h"

namespace fieldlock {

/// Finds this loop's sessions for the authorities, which know the holder of a write lease only by its id.
class WriterDirectory {
 public:
  WriterDirectory(ServerContext context, Router& router, SessionTable& sessions)
      : context_(context), router_(router), sessions_(sessions) {}

  /// Follows the session's Hello.
  void add_session(const Session& session);
  /// Follows the end of its connection.
  void remove_session(const Session& session);
  /// Returns whether it has completed `call`, which then needs no admission. An overload must not make the
  /// holder of a lease look silent.
  [[nodiscard]] bool try_complete_call(const FileCall& call);

  /// Returns false if `message` is about grants.
  [[nodiscard]] bool try_handle(const HolderMessage& message);

 private:
  struct Connection {
    ConnectionId id{};
    std::size_t answer_credit = 0;  ///< The RecallAnswers that the recalls to it still justify.
  };

  [[nodiscard]] Session* find_session(ClientId client);
  void answer_query(ShardId shard, const PresenceQuery& query);

  ServerContext context_;
  Router& router_;
  SessionTable& sessions_;
  absl::btree_map<ClientId, Connection> connections_;  ///< The latest of each client.
  /// The clients whose connection has timed out, so that they may be cut off, and when to forget each.
  absl::btree_map<ClientId, TimePoint> silent_clients_;
  TimePoint last_report_time_ = TimePoint::min();
};

}  // namespace fieldlock
