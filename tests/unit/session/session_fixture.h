#pragma once

#include <gmock/gmock.h>

#include <map>

#include "server/session/session_server.h"
#include "unit/routing/scripted_cluster.h"

namespace fieldlock {

/// What one scripted client has received.
struct ClientRecord {
  std::vector<ServerMessage> messages;
  std::size_t frame_count = 0;
  bool is_closed = false;

  template <class Message>
  [[nodiscard]] std::vector<Message> get_all() const {
    std::vector<Message> selected;
    for (const ServerMessage& message : messages) {
      if (const auto* body = std::get_if<Message>(&message)) selected.push_back(*body);
    }
    return selected;
  }

  /// Throws if there is none.
  template <class Message>
  [[nodiscard]] Message get_last() const {
    const std::vector<Message> selected = get_all<Message>();
    return selected.at(selected.size() - 1);
  }

  template <class Result>
  [[nodiscard]] Result get_last_result() const {
    return std::get<Result>(get_last<CallResult>().body);
  }

  [[nodiscard]] TimePoint get_lease_end() const {
    const auto update = get_last<LeaseUpdate>();
    return update.sent_time + update.duration;
  }
};

/// A session server on server 0, with scripted clients and authorities. Lease renewals and reassertions are
/// answered automatically, except for `failed_shards`. All clocks agree.
class SessionFixture : public testing::Test, public ScriptedCluster, Transport, Administration {
 public:
  static constexpr Duration lease_duration = 1500ms;
  static constexpr ShardId first_shard{1};
  static constexpr ShardId second_shard{2};
  static constexpr InodeId directory = make_inode_id(first_shard, first_shard, 1);
  static constexpr InodeId file = make_inode_id(first_shard, first_shard, 2);
  static constexpr InodeId remote_file = make_inode_id(second_shard, second_shard, 3);
  static constexpr ConnectionId client{1};
  static constexpr ConnectionId other_client{2};

  SessionFixture() {
    restart_server({});
    on_flush = [this] {
      server->flush();
      ++flush_count;
    };
    on_holder_message = [this](Peer sender, const HolderMessage& message) {
      server->receive(sender, message);
    };
    on_issuer_message = [this](const IssuerMessage& message) { handle_issuer_message(message); };
  }

  void restart_server(const SessionServerOptions& options) {
    Transport& transport = *this;
    Administration& administration = *this;
    server = std::make_unique<SessionServer>(get_context(), transport, get_router(), administration, options);
  }

  [[nodiscard]] TimePoint get_time() const { return scheduler.get_time(); }

  void send(ConnectionId connection, const ClientMessage& message) {
    server->receive_from_client(connection, encode(message));
    settle();
  }
  void renew(ConnectionId connection) { send(connection, RenewLease{get_time()}); }
  void connect(ConnectionId connection, Principal principal = {Role::admin}) {
    server->handle_client_connect(connection, std::move(principal));
    send(connection, Hello{protocol_version, ClientId{std::to_underlying(connection)}});
    renew(connection);
  }
  void start_call(ConnectionId connection, CallBody body, std::uint32_t timeout_ms = 60'000) {
    send(connection, Call{++call_count_, timeout_ms, std::move(body)});
  }
  void acknowledge_revokes(ConnectionId connection) {
    send(connection, RevokeAcknowledgement{clients[connection].get_last<Revoke>().revoke_sequence});
  }

  static InodeValue make_value(InodeId inode, Groups groups, std::uint16_t mode = 0755) {
    const FileType type = inode == directory ? FileType::directory : FileType::file;
    const Attributes all{inode,       type,          OwnershipGroup{1, 1, mode}, LinkGroup{1}, XattrGroup{},
                         SizeGroup{}, DirstatGroup{}};
    InodeValue value{{inode, type}};
    value.attributes.copy_groups(all, groups & get_applicable_groups(type));
    return value;
  }

  /// Returns the answer to the read `request` that has `inode`, with every grant that was requested.
  ShardReadResult make_read_result(const ReceivedRequest& request, InodeId inode, std::uint16_t mode = 0755) {
    const auto& read = std::get<ShardRead>(request.message.body);
    ShardReadResult result;
    InodeValue value = make_value(inode, read.selection.groups, mode);
    if (!read.name.empty()) result.binding = {inode, value.attributes.type};
    if (read.sent_time) {
      result.lease = make_lease(request.message.shard, *read.sent_time);
      result.is_name_granted = !read.name.empty();
      value.granted = value.attributes.get_groups() & Groups::simple;
    }
    if (get_home_shard(inode) == request.message.shard) result.value = value;
    return result;
  }

  /// Answers the oldest request, which must be a read.
  void answer_read(InodeId inode, std::uint16_t mode = 0755) {
    const ReceivedRequest request = take_request();
    send_reply(request, make_read_result(request, inode, mode));
    settle();
  }

  void answer_request(ShardReplyBody body) {
    send_reply(take_request(), std::move(body));
    settle();
  }

  /// Reads the ownership of `inode` for a client, and returns the groups that it was granted.
  Groups read_ownership(ConnectionId connection, InodeId inode) {
    start_call(connection, ReadCall{{}, {inode}, {Groups::ownership}});
    if (!requests.empty()) answer_read(inode);
    return get_last_value(connection).granted;
  }

  InodeValue get_last_value(ConnectionId connection) {
    const auto result = clients[connection].get_last_result<ReadResult>();
    EXPECT_TRUE(result.value.has_value());
    return result.value.value_or(InodeValue{});
  }

  void queue_holder_message(ShardId shard, decltype(HolderMessage::body) body) {
    const Leadership& leadership = get_leadership(shard);
    get_mesh(leadership.leader.value_or(ServerId{}))
        .send(ServerId{0}, Channel::holder, HolderMessage{shard, leadership.term, incarnation, body});
  }

  std::uint64_t queue_recall(InodeId inode, bool retains_value = false) {
    queue_holder_message(
        get_home_shard(inode),
        Recall{++recall_count_, GrantKey::for_group(inode, Groups::ownership), retains_value});
    return recall_count_;
  }

  /// Recalls the ownership of `inode`, and returns the recall's id.
  std::uint64_t recall(InodeId inode, bool retains_value = false) {
    const std::uint64_t recall_id = queue_recall(inode, retains_value);
    settle();
    return recall_id;
  }

  void elect_leader(ShardId shard) {
    Leadership& leadership = get_leadership(shard);
    leadership = {ServerId{2}, Term{std::to_underlying(leadership.term) + 1}};
    failed_shards.erase(shard);
    queue_holder_message(shard, Announcement{});
    settle();
  }

  std::map<ConnectionId, ClientRecord> clients;
  std::set<ShardId> failed_shards;
  std::set<ServerId> hot_leaders;
  std::uint64_t lease_epoch = 1;
  bool keeps_reasserted = true;
  std::set<std::uint64_t> received_recall_ids;
  std::map<std::uint64_t, TimePoint> completion_times;  ///< By recall id.
  std::vector<Reassertion> reassertions;
  std::vector<GrantKey> returned_keys;
  std::size_t flush_count = 0;
  std::map<ConnectionId, std::size_t> last_frame_flush_counts;
  std::unique_ptr<SessionServer> server;

 private:
  ServerLease make_lease(ShardId shard, TimePoint sent_time) {
    return {get_leadership(shard).term, lease_epoch, keeps_reasserted, sent_time, lease_duration};
  }

  void handle_issuer_message(const IssuerMessage& message) {
    if (failed_shards.contains(message.shard) || message.term != get_leadership(message.shard).term) return;
    if (const auto* acknowledgement = std::get_if<RecallAcknowledgement>(&message.body)) {
      received_recall_ids.insert(acknowledgement->recall_id);
      if (acknowledgement->is_complete) completion_times.emplace(acknowledgement->recall_id, get_time());
      return;
    }
    if (const auto* grant_return = std::get_if<GrantReturn>(&message.body)) {
      std::ranges::copy(grant_return->keys, std::back_inserter(returned_keys));
      return;
    }
    if (const auto* reassertion = std::get_if<Reassertion>(&message.body))
      reassertions.push_back(*reassertion);
    queue_holder_message(message.shard, make_lease(message.shard, get_time()));
  }

  void send_to_server(ServerId /*server*/, std::string_view /*frame*/) override {}
  void send_to_client(ConnectionId connection, std::string_view frame) override {
    EXPECT_LE(frame.size(), max_client_frame_bytes);
    ClientRecord& record = clients[connection];
    ++record.frame_count;
    last_frame_flush_counts[connection] = flush_count;
    for (Decoder decoder{frame}; !decoder.is_at_end();)
      ASSERT_TRUE(decoder.read(record.messages.emplace_back()));
  }
  void close_client(ConnectionId connection) override { clients[connection].is_closed = true; }
  [[nodiscard]] bool is_hot_leader(ServerId id) const override { return hot_leaders.contains(id); }
  void collect_status(std::move_only_function<void(StatusResult)> on_reply) override {
    on_reply({.is_up = true});
  }
  void declare_lost(const std::vector<ServerId>& /*servers*/) override {
    counters.record("test.declared_lost");
  }
  void set_demoted(bool /*is_demoted*/) override {}
  void request_membership_change(const MembershipChange& /*change*/) override {}
  void start_maintenance(const MaintenanceCall& /*call*/,
                         std::move_only_function<void(MaintenanceResult)> /*on_reply*/) override {}

  std::uint64_t call_count_ = 0;
  std::uint64_t recall_count_ = 0;
};

}  // namespace fieldlock
