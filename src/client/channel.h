#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/grant_cache.h"
#include "client/message_codec.h"
#include "client/server_selector.h"
#include "client/session_context.h"
#include "common/protocol/client_messages.h"

namespace fieldlock::client {

/// The user of a Channel.
class ChannelObserver {
 public:
  virtual ~ChannelObserver() = default;
  /// Returns whether a call waits for the channel.
  [[nodiscard]] virtual bool has_calls() const = 0;
  /// Returns whether the session should follow a Redirect.
  [[nodiscard]] virtual bool is_movable() const = 0;
  virtual void handle_open() = 0;
  /// No call that was sent will be answered.
  virtual void handle_loss() = 0;
  virtual void handle_overload(CallFlow flow) = 0;
  /// Returns false if `result` violates the protocol.
  [[nodiscard]] virtual bool handle_result(CallResult& result) = 0;
  /// Likewise.
  [[nodiscard]] virtual bool handle_grants(const MutationGrants& grants) = 0;
};

/// A session's connection to its current server: frames, lease renewal, revokes and failure detection.
class Channel {
 public:
  Channel(SessionContext& context, ServerSelector& selector, GrantCache& cache, ChannelObserver& observer)
      : context_(context), selector_(selector), cache_(cache), observer_(observer) {}

  [[nodiscard]] std::optional<ServerId> get_server() const { return server_; }
  /// Returns the protocol version of the latest connection. A call may use only its fields and operations.
  [[nodiscard]] std::uint32_t get_version() const { return version_; }
  [[nodiscard]] bool is_moving() const { return server_ && selector_.is_running(); }
  [[nodiscard]] std::uint32_t get_request_epoch() const { return request_epoch_; }
  /// Returns the number of the frame that is not sent yet. It grows with each frame.
  [[nodiscard]] std::uint64_t get_frame_number() const { return frame_number_; }

  /// Records a call, and starts to select a server if there is none.
  void request_server();
  /// Returns whether the request epoch is recent. If not, it asks the server, which must be selected, and
  /// calls handle_open after the answer.
  [[nodiscard]] bool ensure_recent_epoch();
  /// Returns whether few enough bytes are on their way that a renewal of file locks would not wait long
  /// behind them. If not, it asks the server for a confirmation, and calls handle_open after the answer.
  [[nodiscard]] bool ensure_send_window();
  /// Returns Call::job_number for the next call. Needs a server.
  [[nodiscard]] std::uint8_t announce_job(std::string_view name);
  /// Needs a server.
  void send(const Call& call);
  /// Records that the server has started a chained mutation.
  void expect_result() { ++unanswered_call_count_; }
  void send(const ReleaseName& release);
  void send(const GrantReturn& grant_return);
  /// Does nothing without a server.
  void send_release(const ResultRelease& release);
  /// Sends the queued messages. With several calls in flight, frames are half a round trip apart.
  void flush();
  void set_recall_handler(std::function<void(const LeaseRecall&)> handler) {
    recall_handler_ = std::move(handler);
  }
  /// A persistent session keeps a server even without calls.
  void set_persistent(bool is_persistent) { is_persistent_ = is_persistent; }
  /// Drops all grants, says Goodbye and closes all connections.
  void close();
  /// Does that too, and selects a server again if the session needs one.
  void reconnect();

  void receive(ServerId server, std::string_view frame);
  void handle_disconnect(ServerId server, std::string_view reason);

 private:
  template <class Message>
  void queue_message(const Message& message);
  void send_frame();
  void open(ServerId server, const Welcome& welcome, TimePoint renewal_time);
  void dispatch(ServerMessage& message);
  void update_lease(const LeaseUpdate& update);
  void fail_over(std::string_view reason, bool is_disconnected = false);
  void leave_server_after_move();
  void start_selection();
  void forget_server();
  void renew_lease();
  /// Renews as late as possible, so that the next call can carry the renewal instead.
  void renew_unused_lease();
  void handle_timer();
  void check_renewal();
  void set_timer(TimePoint deadline);
  /// Returns whether the session has calls, or its cache was read since the previous check.
  bool record_use();
  [[nodiscard]] bool needs_server() const { return is_persistent_ || observer_.has_calls(); }
  [[nodiscard]] bool is_idle();
  [[nodiscard]] Duration get_renewal_interval() const;
  [[nodiscard]] Duration get_silence_timeout() const;

  SessionContext& context_;
  ServerSelector& selector_;
  GrantCache& cache_;
  ChannelObserver& observer_;

  std::optional<ServerId> server_;
  ServerMessageReader reader_;
  std::uint32_t version_ = previous_protocol_version;
  std::string frame_;
  std::uint64_t frame_number_ = 0;
  std::size_t unanswered_call_count_ = 0;
  Duration last_round_trip_{};  ///< Of a renewal.
  Duration frame_interval_{};
  TimePoint last_frame_time_ = TimePoint::min();
  Timer frame_timer_;
  std::uint32_t request_epoch_ = 0;
  TimePoint request_epoch_time_;
  bool is_awaiting_epoch_ = false;
  bool is_awaiting_window_ = false;
  TimePoint window_end_time_ = TimePoint::min();  ///< Until when the session may have file locks.
  /// Queued or sent since the latest renewal that was answered. The server reads messages in order.
  std::size_t unconfirmed_bytes_ = 0;
  std::size_t bytes_before_renewal_ = 0;  ///< The part of those that precedes the unanswered renewal.
  unsigned silent_server_count_ = 0;      ///< Failovers for silence since a renewal was last answered.
  Duration lease_duration_{};
  TimePoint last_call_time_;
  TimePoint last_receive_time_;
  TimePoint last_renewal_time_;
  std::optional<TimePoint> unanswered_renewal_time_;
  std::optional<TimePoint> isolation_time_;  ///< Since when the server has reported no majority.
  bool is_suspended_ = false;                ///< The session is idle, and has given up its lease.
  bool is_persistent_ = false;
  std::function<void(const LeaseRecall&)> recall_handler_;
  std::vector<std::string> job_names_;  ///< Those that the server knows, by job number less one.
  std::size_t announced_job_count_ = 0;
  TimePoint timer_deadline_;
  Timer timer_;
};

}  // namespace fieldlock::client
