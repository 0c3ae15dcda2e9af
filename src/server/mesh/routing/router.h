#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "common/base/future.h"
#include "common/protocol/shard_messages.h"
#include "server/mesh/routing/layout_cache.h"
#include "server/mesh/routing/leader_reachability.h"
#include "server/mesh/routing/request_table.h"
#include "server/mesh/server_context.h"

namespace fieldlock {

/// Sends requests to authorities for the session server and for this server's authorities. It finds leaders
/// and fragments, and resends after a change of leader or a possible loss until a reply arrives. Where an
/// earlier copy of a mutation may have been executed, it sets Mutation::is_resent. It never resends merely
/// because an authority is slow: a request may wait a long time for a lock.
class Router {
 public:
  using NameAddress = fieldlock::NameAddress;
  /// A shard must exist. A name whose directory does not exist, or is no directory, is sent to the
  /// directory's home shard, which must exist. With a ShardId, the request must be one that cannot yield
  /// WrongShard.
  using Address = RequestAddress;

  /// Runs inside receive, in message order, and never inside send. `body` holds the request's Result.
  using ReplyCallback = fieldlock::ReplyCallback;

  explicit Router(ServerContext context);

  /// Returns an id for cancel. After `deadline` no copy is sent, and the request lasts until it is cancelled.
  std::uint64_t send(Address address, ShardRequestBody&& body, ReplyCallback on_reply,
                     TimePoint deadline = TimePoint::max());
  /// Sends a request whose reply nobody awaits. It is resent like any other, for a limited time.
  void send_notification(ShardId shard, ShardRequestBody body);
  /// Sends one copy of a request that its authority answers to another server. Returns false, having sent
  /// none, if no leader is known to serve `shard`.
  [[nodiscard]] bool forward_request(ShardId shard, ShardRequestBody&& body);
  /// Stops resending and drops the callback. An authority that has queued the request drops it, if
  /// is_cancellable holds. Does nothing if the request has ended.
  void cancel(std::uint64_t id);

  /// A request in flight. Await it once; destroying it cancels the request.
  template <class Result>
  class [[nodiscard]] Pending {
   public:
    Pending(Router& router, std::uint64_t id, Future<Result> result)
        : router_(&router), id_(id), result_(std::move(result)) {}
    Pending(Pending&& other) noexcept
        : router_(std::exchange(other.router_, nullptr)), id_(other.id_), result_(std::move(other.result_)) {}
    Pending(const Pending&) = delete;
    Pending& operator=(const Pending&) = delete;
    Pending& operator=(Pending&&) = delete;
    ~Pending() {
      if (router_ != nullptr && !result_.is_set()) router_->cancel(id_);
    }
    auto operator co_await() const { return result_.operator co_await(); }
    [[nodiscard]] auto wait_in_place() const { return result_.wait_in_place(); }

   private:
    Router* router_;
    std::uint64_t id_;
    Future<Result> result_;
  };

  /// Sends `request` at once.
  template <class Request>
  Pending<typename Request::Result> call(Address address, Request request) {
    using Result = typename Request::Result;
    const Future<Result> result{context_.scheduler};
    const std::uint64_t id =
        send(address, std::move(request), [result](ShardId /*shard*/, ShardReplyBody&& body) {
          result.set(std::get<Result>(std::move(body)));
        });
    return {*this, id, result};
  }

  /// Returns the shard of `address` according to the cached layout, if there is one.
  [[nodiscard]] std::optional<ShardId> find_shard(NameAddress address);
  /// Returns the shard that a request to `address` is sent to first.
  [[nodiscard]] ShardId resolve_address(const Address& address);
  /// Fetches the layout of `directory` from its authority into the cache.
  Task<ShardLayoutResult> refresh_layout(InodeId directory);

  /// Returns the server that is believed to lead `shard`.
  [[nodiscard]] ServerId get_leader(ShardId shard) const;
  /// Returns the latest known term of a leader of `shard`.
  [[nodiscard]] Term get_term(ShardId shard) const { return routes_.at(std::to_underlying(shard)).term; }
  /// Records a leader, unless a later term is known, and resends the shard's requests if it is new.
  void update_leader(ShardId shard, ServerId leader, Term term);

  /// Returns whether requests wait for a leader that other servers reach, but this one does not.
  [[nodiscard]] bool has_unreachable_leader() const {
    return last_unreachable_time_ > context_.scheduler.get_time() - LeaderReachability::unreachable_timeout;
  }

  void receive(Peer sender, ShardReply&& reply);

 private:
  struct ShardRoute {
    ServerId leader{};
    Term term{};
    bool is_serving = false;  ///< False before the first hint, and after `leader` answered NotLeader.
    RequestList in_flight;    ///< In the order of their latest copies.
    RequestList parked;       ///< Waiting for a serving leader.
    std::size_t probe_count = 0;
    TimePoint last_probe_time;
    LeaderReachability reachability;
  };

  struct LossRecord {
    std::uint64_t generation = 0;
    std::uint64_t copy_number = 0;  ///< Copies up to this one, or their replies, may be lost.
  };

  ShardRoute& get_route(ShardId shard) { return routes_.at(std::to_underlying(shard)); }
  void dispatch(RoutedRequest& request);
  void dispatch_all(RequestList& requests);
  void send_copy(RoutedRequest& request, ShardRoute& route);

  void handle_forwarding(RoutedRequest& request);
  void handle_not_leader(RoutedRequest& request, const NotLeader& hint);
  void handle_wrong_shard(RoutedRequest& request);
  void handle_layout(InodeId directory, const ShardLayoutResult& result);
  void handle_probe_reply(ServerId sender, ShardId shard, const NotLeader& hint);
  void store_layout(InodeId directory, const ShardLayoutResult& result);

  void schedule_tick();
  void run_tick();
  /// `route` has a request in flight.
  [[nodiscard]] bool is_leader_suspect(const ShardRoute& route) const;
  void record_losses(ServerId server);
  void resend_lost_requests(ShardRoute& route);
  /// Returns the probe interval for a shard without a serving leader.
  [[nodiscard]] Duration get_search_interval() const;
  void probe_leader(ShardId shard, Duration min_interval);

  ServerContext context_;
  RequestTable requests_;
  LayoutCache layouts_;
  std::vector<ShardRoute> routes_;
  std::vector<LossRecord> losses_;  ///< By server.
  absl::node_hash_map<InodeId, RequestList> layout_waiters_;
  RequestList delayed_;    ///< Dispatched again at the next tick.
  RequestList forwarded_;  ///< Reads that another shard will answer, oldest first.
  std::deque<std::pair<TimePoint, std::uint64_t>> notifications_;  ///< Their deadlines and ids, oldest first.
  std::uint64_t copy_count_ = 0;
  TimePoint last_unreachable_time_ = TimePoint::min();
  bool is_tick_scheduled_ = false;
  Timer tick_timer_;
};

}  // namespace fieldlock
