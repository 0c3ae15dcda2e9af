#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <optional>
#include <set>

#include "client/session_core.h"
#include "unit/client/scripted_server.h"

namespace fieldlock {

inline void PrintTo(Status status, std::ostream* output) { *output << get_status_name(status); }

}  // namespace fieldlock

namespace fieldlock::client {

enum class ServerBehavior : std::uint8_t { healthy, refusing, silent, isolated };

/// A SessionCore in simulated time. All servers share one ScriptedServer, and frames take no time. The tree
/// holds /a/b/file, and calls run as a user who owns nothing.
class CoreFixture : public testing::Test, private ClientTransport {
 protected:
  using Outcome = std::shared_ptr<std::optional<Result<AnyReply>>>;
  static constexpr std::uint32_t server_count = 16;

  CoreFixture() { restart_core({.first_server = ServerId{0}}); }

  void restart_core(SessionCoreOptions core_options) {
    core_options.server_count = server_count;
    core.emplace(scheduler, static_cast<ClientTransport&>(*this), core_options);
    open_servers.clear();
    frames_.clear();
  }

  Outcome start_call(AnyRequest request) {
    auto outcome = std::make_shared<Outcome::element_type>();
    core->execute(std::move(request), options,
                  [outcome](Result<AnyReply> result) { *outcome = std::move(result); });
    return outcome;
  }

  Result<AnyReply> wait_for_result(const Outcome& outcome) {
    for (deliver_frames(); !*outcome; deliver_frames()) {
      check(scheduler.get_next_deadline() != TimePoint::max(), "an unfinished call has a timer");
      scheduler.set_time(scheduler.get_next_deadline(), 0);
    }
    return *std::exchange(*outcome, std::nullopt);
  }

  Result<AnyReply> run_call(AnyRequest request) { return wait_for_result(start_call(std::move(request))); }

  Result<AnyReply> run_resend(const std::shared_ptr<PendingMutation>& pending) {
    auto outcome = std::make_shared<Outcome::element_type>();
    core->resend(pending, options.timeout,
                 [outcome](Result<AnyReply> result) { *outcome = std::move(result); });
    return wait_for_result(outcome);
  }

  static Status get_status(const Result<AnyReply>& result) {
    return result ? Status::ok : result.error().status;
  }
  Status run_for_status(AnyRequest request) { return get_status(run_call(std::move(request))); }
  StatReply run_stat(const Location& location, Groups groups = Groups::simple) {
    return std::get<StatReply>(run_call(Stat{location, groups}).value());
  }

  /// Returns how many protocol calls `request` needs.
  std::size_t count_calls(AnyRequest request) {
    const std::size_t initial_count = server.calls.size();
    std::ignore = run_call(std::move(request));
    return server.calls.size() - initial_count;
  }

  void advance_time(Duration duration) {
    const TimePoint end_time = scheduler.get_time() + duration;
    for (deliver_frames(); scheduler.get_time() < end_time; deliver_frames()) {
      scheduler.set_time(std::min(end_time, scheduler.get_next_deadline()), 0);
    }
  }

  /// Runs until no frame is in flight, without advancing the time.
  void deliver_frames() {
    for (scheduler.run_ready(), core->flush(); !frames_.empty(); scheduler.run_ready(), core->flush()) {
      const auto [id, frame] = std::move(frames_.front());
      frames_.pop_front();
      const ServerBehavior behavior = behaviors[id];
      if (behavior == ServerBehavior::silent) continue;
      if (behavior == ServerBehavior::refusing) {
        if (open_servers.erase(id) != 0) core->handle_disconnect(id, "connection refused");
        continue;
      }
      const std::string reply = server.answer_frame(frame, behavior == ServerBehavior::healthy);
      if (open_servers.contains(id)) core->receive(id, reply);
    }
  }

  void send_to_client(const ServerMessage& message) { core->receive(*core->get_server(), encode(message)); }

  void disconnect_server() {
    const ServerId id = *core->get_server();
    open_servers.erase(id);
    core->handle_disconnect(id);
  }

  Scheduler scheduler;
  ScriptedServer server;
  InodeId directory_a = server.add_inode(root_inode, "a", FileType::directory);
  InodeId directory_b = server.add_inode(directory_a, "b", FileType::directory);
  InodeId file = server.add_inode(directory_b, "file", FileType::file, 0644);
  CallOptions options{.credentials = {1000, 100}};
  std::map<ServerId, ServerBehavior> behaviors;
  std::set<ServerId> open_servers;
  std::size_t connect_count = 0;
  std::optional<SessionCore> core;

 private:
  void connect(ServerId id) override {
    ++connect_count;
    EXPECT_TRUE(open_servers.insert(id).second);
  }
  void send(ServerId id, std::string_view frame) override {
    EXPECT_TRUE(open_servers.contains(id));
    frames_.emplace_back(id, frame);
  }
  void close(ServerId id) override { EXPECT_EQ(open_servers.erase(id), 1U); }

  std::deque<std::pair<ServerId, std::string>> frames_;
};

}  // namespace fieldlock::client
