#include "server/session/writer_directory.h"

namespace fieldlock {
namespace {

/// A client with open files renews its lease far more often, and TCP's keepalive starts only after this time.
/// So a connection that ends sooner after a renewal was closed by its peer.
constexpr Duration min_timeout_silence = 60s;
constexpr Duration silent_client_lifetime = 1h;
constexpr std::size_t max_silent_client_count = 65'536;
constexpr std::size_t max_answer_credit = 65'536;

}  // namespace

void WriterDirectory::add_session(const Session& session) {
  // A session that the server has closed itself is not removed.
  if (connections_.size() > 2 * sessions_.get_all().size())
    absl::erase_if(connections_,
                   [&](const auto& element) { return sessions_.find(element.second.id) == nullptr; });
  connections_[session.client.value_or(ClientId{})] = {session.connection};
  silent_clients_.erase(session.client.value_or(ClientId{}));
}

void WriterDirectory::remove_session(const Session& session) {
  const auto position = connections_.find(session.client.value_or(ClientId{}));
  if (position == connections_.end() || position->second.id != session.connection) return;
  const TimePoint now = context_.scheduler.get_time();
  if (std::max(session.start_time, session.lease.renewal_time) <= now - min_timeout_silence) {
    if (silent_clients_.size() >= max_silent_client_count) {
      const auto oldest = silent_clients_.lower_bound(position->first);
      silent_clients_.erase(oldest != silent_clients_.end() ? oldest : silent_clients_.begin());
    }
    silent_clients_[position->first] = now + silent_client_lifetime;
  }
  connections_.erase(position);
}

bool WriterDirectory::try_complete_call(const FileCall& call) {
  if (const auto* answer = std::get_if<RecallAnswer>(&call.request)) {
    const auto connection = connections_.find(call.client);
    if (connection == connections_.end() || connection->second.answer_credit == 0) return false;
    --connection->second.answer_credit;
    router_.send_notification(get_home_shard(answer->recall.inode), call);
    return true;
  }
  const auto* report = std::get_if<RetentionReport>(&call.request);
  if (report != nullptr) last_report_time_ = context_.scheduler.get_time();
  return report != nullptr && report->inodes.empty();
}

Session* WriterDirectory::find_session(ClientId client) {
  const auto position = connections_.find(client);
  Session* session = position != connections_.end() ? sessions_.find(position->second.id) : nullptr;
  return session != nullptr && !session->is_closed ? session : nullptr;
}

void WriterDirectory::answer_query(ShardId shard, const PresenceQuery& query) {
  const TimePoint now = context_.scheduler.get_time();
  if (query.client == ClientId{}) {
    if (last_report_time_ >= now - query.max_age)
      router_.send_notification(shard, FileCall{{}, RetentionReport{}});
    return;
  }
  const auto silent = silent_clients_.find(query.client);
  if (find_session(query.client) != nullptr || (silent != silent_clients_.end() && now < silent->second))
    router_.send_notification(shard, FileCall{{}, RecallAnswer{{query.inode}}, query.client});
}

bool WriterDirectory::try_handle(const HolderMessage& message) {
  if (const auto* recall = std::get_if<WriterRecall>(&message.body)) {
    Session* session = find_session(recall->client);
    if (session == nullptr) return true;
    std::size_t& credit = connections_.at(recall->client).answer_credit;
    credit = std::min(credit + 1, max_answer_credit);
    sessions_.send(*session, recall->recall);
    return true;
  }
  const auto* query = std::get_if<PresenceQuery>(&message.body);
  if (query != nullptr) answer_query(message.shard, *query);
  return query != nullptr;
}

}  // namespace fieldlock
