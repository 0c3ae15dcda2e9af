#include "server/session/session_inspector.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/session/session_channel.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_evicted_client_count = 65'536;

ClientDescription describe_client(const Session& session) {
  return {std::to_underlying(session.client.value_or(ClientId{})), session.process};
}

std::string describe_eviction(Duration remaining) {
  return fmt::format("an administrator evicted this client; it may connect again in {} s",
                     std::chrono::ceil<std::chrono::seconds>(remaining).count());
}

/// Returns the sessions that have sent Hello and satisfy `is_selected`, in order of connection.
template <class Predicate>
std::vector<const Session*> select_sessions(const SessionTable& sessions, Predicate is_selected) {
  std::vector<const Session*> selected;
  for (const auto& [connection, session] : sessions.get_all()) {
    if (session.client && is_selected(session)) selected.push_back(&session);
  }
  std::ranges::sort(selected, {}, &Session::connection);
  return selected;
}

}  // namespace

void SessionInspector::send_result(Caller caller, InspectResult result) {
  if (Session* session = sessions_.find(caller.connection))
    sessions_.send(*session, CallResult{caller.call_id, std::move(result)});
}

std::optional<std::string> SessionInspector::register_client(Session& session,
                                                             const ClientProcess& process) const {
  const auto truncate = [](const std::string& text) { return text.substr(0, max_process_text_bytes); };
  session.process = {truncate(process.host), process.pid, truncate(process.user), truncate(process.program)};
  if (const Duration remaining = get_remaining_block(session); remaining > 0s)
    return describe_eviction(remaining);
  session.start_time = context_.scheduler.get_time();
  return std::nullopt;
}

InspectResult SessionInspector::evict_client(const EvictQuery& query, ConnectionId caller) {
  if (query.duration < 0s || query.duration > max_eviction_duration)
    return {.status = Status::invalid_argument};
  const TimePoint time = context_.scheduler.get_time();
  eviction_ends_.erase({query.client, query.host});
  std::erase_if(eviction_ends_, [&](const auto& element) { return element.second <= time; });
  if (eviction_ends_.size() >= max_evicted_client_count) return {.status = Status::no_space};
  eviction_ends_.emplace(std::pair{query.client, query.host}, time + query.duration);
  SessionPage page;
  for (const Session* selected : select_sessions(sessions_, [&](const Session& session) {
         const bool is_selected =
             query.host.empty() ? session.client == query.client : session.process.host == query.host;
         return is_selected && session.connection != caller;
       })) {
    page.sessions.push_back(describe_session(*selected));
    page.sessions.back().is_connected = false;
    close_evicted_session(sessions_.find_or_add(selected->connection), query.duration);
  }
  return {std::move(page)};
}

void SessionInspector::close_evicted_session(Session& session, Duration remaining) {
  if (session.is_closed) return;
  context_.counters.record("session.evicted");
  sessions_.send(session, Rejection{describe_eviction(remaining), RejectionCause::evicted});
  sessions_.close_connection(session);
  leases_.close_session(session);
}

EvictionList SessionInspector::list_evictions() const {
  const TimePoint time = context_.scheduler.get_time();
  EvictionList list;
  for (const auto& [key, end] : eviction_ends_) {
    if (time < end) list.evictions.push_back({key.first, end - time, key.second});
  }
  return list;
}

void SessionInspector::restore_evictions(const EvictionList& list) {
  const TimePoint time = context_.scheduler.get_time();
  for (const auto& [client, duration, host] : list.evictions) {
    if (eviction_ends_.size() < max_evicted_client_count)
      eviction_ends_.try_emplace({client, host}, time + duration);
  }
  for (const Session* selected : select_sessions(
           sessions_, [&](const Session& session) { return get_remaining_block(session) > 0s; })) {
    close_evicted_session(sessions_.find_or_add(selected->connection), get_remaining_block(*selected));
  }
}

Duration SessionInspector::get_remaining_block(const Session& session) const {
  const auto get_remaining_time = [&](ClientId client, const std::string& host) {
    const auto end = eviction_ends_.find({client, host});
    return end != eviction_ends_.end() ? end->second - context_.scheduler.get_time() : Duration{};
  };
  // Administrative connections name no host, so an eviction can be ended from any host.
  return std::max(get_remaining_time(session.client.value_or(ClientId{}), ""),
                  session.process.host.empty() ? Duration{} : get_remaining_time({}, session.process.host));
}

SessionList SessionInspector::list_sessions(ConnectionId first, ConnectionId caller,
                                            std::size_t max_count) const {
  SessionList list;
  for (const Session* selected : select_sessions(sessions_, [&](const Session& session) {
         return session.connection >= first && session.connection != caller;
       })) {
    if (list.size() == max_count) break;
    list.emplace_hint(list.end(), selected->connection, describe_session(*selected));
  }
  return list;
}

std::vector<ClientDescription> SessionInspector::describe_clients(
    const std::vector<ClientId>& clients) const {
  std::vector<ClientDescription> descriptions;
  if (clients.empty()) return descriptions;
  const auto is_requested = [&](const Session& session) {
    return std::ranges::binary_search(clients, session.client.value_or(ClientId{}));
  };
  for (const Session* session : select_sessions(sessions_, is_requested))
    descriptions.push_back(describe_client(*session));
  return descriptions;
}

std::vector<LockHolder> SessionInspector::list_grant_holders(const GrantKey& key) const {
  std::vector<LockHolder> holders;
  const auto add_holder = [&](const Session& session, bool is_recalled) {
    holders.push_back({.kind = HolderKind::grant,
                       .client = {std::to_underlying(session.client.value_or(ClientId{}))},
                       .server = std::to_underlying(context_.mesh.get_self().server),
                       .is_recalled = is_recalled,
                       .lease_remaining_ms = get_lease_remaining_ms(session)});
  };
  const auto has_revoke = [&](const Session& session) {
    return std::ranges::any_of(session.lease.revokes,
                               [&](const auto& revoke) { return revoke.key.key == key; });
  };
  for (const Session* session : select_sessions(sessions_, has_revoke)) add_holder(*session, true);
  if (const CachedValueReference cached = cache_.find(key)) {
    for (const ClientGrant& grant : cached->client_grants) {
      if (leases_.find_holder(grant) != nullptr) add_holder(*sessions_.find(grant.connection), false);
    }
  }
  return holders;
}

SessionMetrics SessionInspector::get_metrics() const {
  return {.is_connected = is_connected_to_quorum(context_),
          .session_count = sessions_.get_all().size(),
          .cached_value_count = cache_.get_cached_value_count(),
          .client_grant_count = cache_.get_client_grant_count(),
          .revoking_key_count = leases_.get_revoking_key_count(),
          .calls = monitor_.get_metrics()};
}

SessionReport SessionInspector::describe_session(const Session& session) const {
  return {.client = describe_client(session),
          .certificate_name = session.principal.name,
          .server = std::to_underlying(context_.mesh.get_self().server),
          .is_connected = !session.is_closed,
          .age_ms = convert_to_ms(context_.scheduler.get_time() - session.start_time),
          .lease_remaining_ms = get_lease_remaining_ms(session),
          .call_count = session.is_closed ? 0 : session.call_count,
          .unacknowledged_revoke_count = session.lease.revokes.size()};
}

std::uint64_t SessionInspector::get_lease_remaining_ms(const Session& session) const {
  const TimePoint time = context_.scheduler.get_time();
  return convert_to_ms(std::max(leases_.get_release_time(session.lease), time) - time);
}

}  // namespace fieldlock
