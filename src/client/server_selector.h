#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/selection_limiter.h"
#include "client/session_context.h"
#include "common/protocol/client_messages.h"

namespace fieldlock::client {

/// Finds a server that answers and reaches a majority. Servers are tried in random order. While attempts
/// hang, their number doubles at short intervals, so a minority of silent servers costs a few intervals.
class ServerSelector {
 public:
  /// `limiter` may be null.
  ServerSelector(SessionContext& context, std::uint32_t server_count, std::optional<ServerId> first_server,
                 bool is_pinned, SelectionLimiter* limiter)
      : context_(context),
        server_count_(server_count),
        first_server_(first_server),
        limiter_(limiter),
        is_pinned_(is_pinned) {}

  [[nodiscard]] bool is_running() const { return is_running_; }
  void raise_server_count(std::uint32_t server_count) {
    server_count_ = std::max(server_count_, server_count);
  }
  void start();
  /// Tries only `redirect.server`, while the session keeps its current one. It does nothing if the session
  /// is pinned or has moved recently, except as Redirect says. The selector stops if the attempt fails.
  void start_move(const Redirect& redirect);
  /// Keeps the session at its new server for a time in proportion to the `cache_weight` that its move drops.
  void defer_next_move(std::size_t cache_weight);
  /// Closes all attempts.
  void stop();

  /// Returns the Welcome of `server` if `message` selects it. The selector has then stopped, and the
  /// connection and `message`, a LeaseUpdate, belong to the caller.
  [[nodiscard]] std::optional<Welcome> receive(ServerId server, const ServerMessage& message);
  /// Ends the attempt on `server`, if there is one.
  void fail_attempt(ServerId server, std::string_view reason, bool is_disconnected);

  /// Makes the next selection try `server` last.
  void record_failure(ServerId server, std::string_view reason);
  /// Returns a description of the latest failure since the last selection, or an empty string.
  [[nodiscard]] const std::string& get_last_failure() const { return last_failure_; }

 private:
  struct Attempt {
    ServerId server{};
    TimePoint start_time;
    std::optional<Welcome> welcome;
  };

  void run_with_permit(void (ServerSelector::*action)());
  void start_first_attempt();
  void start_repeated_attempt();
  void shuffle_candidates();
  void start_attempt();
  [[nodiscard]] bool is_awaiting_restarted_server() const;
  void handle_timer();
  void set_timer(Duration delay);
  [[nodiscard]] std::vector<Attempt>::iterator find_attempt(ServerId server);

  SessionContext& context_;
  std::uint32_t server_count_;
  std::optional<ServerId> first_server_;
  SelectionLimiter* limiter_;
  bool is_pinned_;
  TimePoint next_move_time_ = TimePoint::min();
  std::optional<ServerId> failed_server_;
  bool is_running_ = false;
  bool is_moving_ = false;
  unsigned backoff_count_ = 0;        ///< Zero until every server has been tried.
  std::size_t refusal_count_ = 0;     ///< Attempts of this selection that failed before their timeout.
  std::vector<ServerId> candidates_;  ///< The next one is at the back.
  std::vector<Attempt> attempts_;     ///< Oldest first.
  std::string last_failure_;
  Timer timer_;
  std::optional<SelectionLimiter::Permit> permit_;
  Timer permit_timer_;
};

}  // namespace fieldlock::client
