#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "base/future.h"
#include "mesh/server_context.h"
#include "protocol/shard_messages.h"

namespace fieldlock {

/// Sends requests to authorities for the session server and for this server's authorities. It finds leaders
/// and fragments, and resends after a change of leader or a possible loss until a reply arrives. Where an
/// earlier copy of a mutation may have been executed, it sets Mutation::is_resent. It never resends merely
/// because an authority is slow: a request may wait a long time for a lock.
class Router {
 public:
  /// The shard that owns a name hash of a directory.
  struct NameAddress {
    InodeId directory{};
    std::uint64_t name_hash = 0;
  };
  /// A shard must exist. A name whose directory does not exist, or is no directory, is sent to the
  /// directory's home shard, which must exist. With a ShardId, the request must be one that cannot yield
  /// WrongShard.
  using Address = std::variant<ShardId, NameAddress>;

  /// Runs inside receive, in message order, and never inside send. `body` holds the request's Result.
  using ReplyCallback = std::move_only_function<void(ShardId shard, ShardReplyBody body)>;

  explicit Router(ServerContext context);

  /// Returns an id for cancel.
  std::uint64_t send(Address address, ShardRequestBody body, ReplyCallback on_reply);
  /// Stops resending and drops the callback. Does nothing if the request has ended.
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
    const std::uint64_t id = send(
        address, std::move(request),
        [result](ShardId /*shard*/, ShardReplyBody body) { result.set(std::get<Result>(std::move(body))); });
    return {*this, id, result};
  }

  /// Returns the shard of `address` according to the cached layout, if there is one.
  [[nodiscard]] std::optional<ShardId> find_shard(NameAddress address);
  /// Fetches the layout of `directory` from its authority into the cache.
  Task<ShardLayoutResult> refresh_layout(InodeId directory);

  /// Returns the server that is believed to lead `shard`.
  [[nodiscard]] ServerId get_leader(ShardId shard) const;
  /// Records a leader, unless a later term is known, and resends the shard's requests if it is new.
  void update_leader(ShardId shard, ServerId leader, Term term);

  void receive(Peer sender, ShardReply reply);

 private:
  ServerContext context_;
};

}  // namespace fieldlock
