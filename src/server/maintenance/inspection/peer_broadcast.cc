#include "server/maintenance/inspection/peer_broadcast.h"

#include <set>

namespace fieldlock {
namespace {

/// A query is repeated because a frame may be lost, or the server may have been loading rows.
constexpr Duration resend_interval = 25ms;

}  // namespace

struct BroadcastTable::Round {  // NOLINT(cppcoreguidelines-special-member-functions)
  Round(BroadcastTable& broadcast_table, const std::vector<ServerId>& servers)
      : table(broadcast_table), id(++table.round_count_), awaited_servers(servers.begin(), servers.end()) {
    table.rounds_.emplace(id, this);
  }
  ~Round() { table.rounds_.erase(id); }

  BroadcastTable& table;
  std::uint64_t id;
  std::set<ServerId> awaited_servers;
  std::map<ServerId, PeerAnswer> answers;
  WaitQueue completion;
};

void BroadcastTable::receive(ServerId server, PeerAnswer answer) {
  const auto position = rounds_.find(answer.id);
  if (position == rounds_.end() || !position->second->awaited_servers.contains(server)) return;
  Round& round = *position->second;
  if (answer.is_complete) round.awaited_servers.erase(server);
  answer.server = server;
  round.answers.insert_or_assign(server, std::move(answer));
  if (round.awaited_servers.empty()) round.completion.notify_all();
}

PeerBroadcast::PeerBroadcast(BroadcastTable& table, Duration timeout)
    : table_(table), timeout_(timeout), servers_(table.context_.cluster_map.get_members()) {}

Task<std::vector<PeerAnswer>> PeerBroadcast::ask_servers(PeerQuery query) {
  const ServerContext& context = table_.context_;
  BroadcastTable::Round round{table_, servers_};
  query.id = round.id;
  const InspectionMessage message{std::move(query)};
  const TimePoint deadline = context.scheduler.get_time() + timeout_;
  while (!round.awaited_servers.empty() && context.scheduler.get_time() < deadline) {
    for (const ServerId server : round.awaited_servers)
      context.mesh.send(server, Channel::inspection, message);
    const Future<> wakeup = round.completion.wait(context.scheduler);
    const Timer timer{context.scheduler, resend_interval, [wakeup] { wakeup.set(); }};
    co_await wakeup;
  }
  for (const ServerId server : round.awaited_servers) {
    std::erase(servers_, server);
    silent_servers_.push_back(std::to_underlying(server));
  }
  std::vector<PeerAnswer> answers;
  for (auto& [server, answer] : round.answers) answers.push_back(std::move(answer));
  co_return answers;
}

}  // namespace fieldlock
