#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <set>

#include "server/mesh/routing/router.h"

namespace fieldlock {

/// Server 0 with a real Router, and servers 1 and 2, whose messages a test reads and writes. Server 1 leads
/// all shards in term 1 until the test changes that. Probes are answered automatically.
class ScriptedCluster {
 public:
  struct Leadership {
    std::optional<ServerId> leader = ServerId{1};
    Term term{1};
  };
  struct ReceivedRequest {
    ServerId receiver{};
    ShardRequest message;
  };

  static constexpr Incarnation incarnation{7};
  static constexpr std::uint32_t server_count = 3;

  ScriptedCluster() {
    scheduler.set_time(TimePoint{1h}, 0);
    for (std::uint16_t index = 0; index < server_count; ++index)
      servers_.emplace_back(*this, ServerId{index});
    router_ = std::make_unique<Router>(get_context());
  }

  ServerContext get_context() { return {cluster_map, scheduler, get_mesh(ServerId{0}), counters, random_}; }
  Router& get_router() { return *router_; }
  Mesh& get_mesh(ServerId server) { return servers_.at(std::to_underlying(server)).mesh; }
  Leadership& get_leadership(ShardId shard) { return leaderships_.at(std::to_underlying(shard)); }

  /// Runs all work and delivers all frames, without advancing the time.
  void settle() {
    do {  // NOLINT(cppcoreguidelines-avoid-do-while)
      scheduler.run_ready();
      if (on_flush) on_flush();
      for (Server& server : servers_) server.mesh.flush();
    } while (deliver_frames());
  }

  void advance_time(Duration duration) {
    const TimePoint end_time = scheduler.get_time() + duration;
    settle();
    while (scheduler.get_time() < end_time) {
      scheduler.run_queued_work();
      scheduler.set_time(std::min(end_time, scheduler.get_next_deadline()), 0);
      settle();
    }
  }

  /// Removes the oldest unanswered request. Throws if there is none.
  ReceivedRequest take_request() {
    settle();
    ReceivedRequest request = requests.at(0);
    requests.pop_front();
    return request;
  }

  void send_reply(const ReceivedRequest& request, ShardReplyBody body) {
    get_mesh(request.receiver)
        .send(ServerId{0}, Channel::shard_reply,
              ShardReply{request.message.request_id, incarnation, std::move(body)});
  }

  ClusterMap cluster_map{server_count, server_count, 1};
  Scheduler scheduler;
  Counters counters;
  std::deque<ReceivedRequest> requests;
  std::vector<std::uint64_t> cancelled_request_ids;
  std::size_t probe_count = 0;
  std::set<ServerId> unreachable_receivers;  ///< Frames to these servers are lost.
  std::function<void()> on_flush;
  std::function<void(Peer, const HolderMessage&)> on_holder_message;
  std::function<void(const IssuerMessage&)> on_issuer_message;

 private:
  struct Frame {
    ServerId sender{};
    ServerId receiver{};
    std::string bytes;
  };

  struct Server final : Transport {
    Server(ScriptedCluster& owner, ServerId server)
        : cluster(owner), mesh(owner.scheduler, *this, {server, incarnation}, server_count) {}
    void send_to_server(ServerId server, std::string_view frame) override {
      if (cluster.unreachable_receivers.contains(server)) return;
      cluster.frames_.push_back({mesh.get_self().server, server, std::string{frame}});
    }
    void send_to_client(ConnectionId /*connection*/, std::string_view /*frame*/) override {}
    void close_client(ConnectionId /*connection*/) override {}

    ScriptedCluster& cluster;
    Mesh mesh;
  };

  bool deliver_frames() {
    const std::vector<Frame> frames = std::exchange(frames_, {});
    for (const Frame& frame : frames) {
      EXPECT_TRUE(get_mesh(frame.receiver).receive(frame.sender, frame.bytes, make_handler(frame.receiver)));
    }
    return get_mesh(ServerId{0}).deliver_local(make_handler(ServerId{0})) || !frames.empty();
  }

  Mesh::Handler make_handler(ServerId receiver) {
    return [this, receiver](Peer sender, Channel channel, Decoder& decoder) {
      const auto handle = [&decoder](auto message, auto consume) {
        if (!decoder.read(message)) return false;
        consume(message);
        return true;
      };
      switch (channel) {
        case Channel::shard_request:
          return handle(ShardRequest{}, [&](auto& message) { handle_request({receiver, message}); });
        case Channel::shard_reply:
          return handle(ShardReply{}, [&](auto& message) { router_->receive(sender, std::move(message)); });
        case Channel::holder:
          return handle(HolderMessage{}, [&](auto& message) { on_holder_message(sender, message); });
        case Channel::issuer:
          return handle(IssuerMessage{}, [&](auto& message) { on_issuer_message(message); });
        default:
          return false;
      }
    };
  }

  void handle_request(const ReceivedRequest& request) {
    if (const auto* cancel = std::get_if<CancelRequest>(&request.message.body)) {
      cancelled_request_ids.push_back(cancel->request_id);
      return send_reply(request, Completion{});
    }
    if (request.message.term != Term{}) {
      requests.push_back(request);
      return;
    }
    ++probe_count;
    const Leadership& leadership = get_leadership(request.message.shard);
    send_reply(request, NotLeader{leadership.leader, leadership.term});
  }

  std::mt19937_64 random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::array<Leadership, server_count> leaderships_{};
  std::vector<Frame> frames_;
  std::deque<Server> servers_;
  std::unique_ptr<Router> router_;
};

}  // namespace fieldlock
