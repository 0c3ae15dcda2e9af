#include "server/session/session_server.h"

#include <fmt/format.h>

#include "common/protocol/addressed_inodes.h"
#include "common/protocol/validation.h"
#include "server/session/authorization.h"
#include "server/session/call_runner.h"
#include "server/session/call_validation.h"
#include "server/session/result_releaser.h"
#include "server/session/session_channel.h"
#include "server/session/session_inspector.h"
#include "server/session/writer_directory.h"

namespace fieldlock {

class SessionServer::Components {
 public:
  Components(ServerContext context, Transport& transport, Router& router, Administration& administration,
             const SessionServerOptions& options)
      : context_(context),
        administration_(administration),
        sessions_(context, transport),
        writers_(context, router, sessions_),
        result_releaser_(context.scheduler, router),
        balancer_(context, sessions_, options.balancer,
                  std::bind_front(&Administration::is_hot_leader, &administration)),
        holder_(context, router, options.holder, &channel_),
        reader_(context, router, cache_, holder_),
        calls_(context, options, router, sessions_, leases_, cache_, reader_) {}

  void handle_client_connect(ConnectionId connection, Principal principal) {
    Session& session = sessions_.find_or_add(connection);
    session.principal = std::move(principal);
    if (sessions_.is_revoked(session)) reject_revoked(session);
  }

  void receive_from_client(ConnectionId connection, std::string_view frame) {
    // Frames can still arrive after this server has closed the connection and erased its session.
    Session* found = sessions_.find(connection);
    if (found == nullptr || found->is_closed) return;
    Session& session = *found;
    Decoder decoder{frame};
    for (bool is_open = session.client || check_version(session, frame); is_open && !decoder.is_at_end();) {
      ClientMessage message;
      decoder.set_version(session.receive_version);
      if (!decoder.read(message)) {
        is_open = reject(session, "the frame is malformed");
      } else if (session.client.has_value() == std::holds_alternative<Hello>(message)) {
        is_open = reject(session, "Hello must be the first message of a connection, and only the first");
      } else {
        is_open = std::visit([&](auto& body) { return handle_message(session, body); }, message);
      }
    }
  }

  void handle_client_disconnect(ConnectionId connection) {
    Session* session = sessions_.find(connection);
    if (session == nullptr) return;
    writers_.remove_session(*session);
    calls_.handle_disconnect(*session);
    leases_.close_session(*session);
  }

  void enforce_revocations(std::vector<CertificateSerial> serials) {
    sessions_.set_fetched_revocations(std::move(serials));
    reject_revoked_sessions();
  }

  void handle_membership_change() {
    reject_revoked_sessions();
    reject_outdated_sessions();
    // An idle session gets no lease update, and its server may be removed next.
    std::vector<ConnectionId> connections;
    for (const auto& [connection, session] : sessions_.get_all()) {
      if (session.client) connections.push_back(connection);
    }
    std::ranges::sort(connections);
    for (const ConnectionId connection : connections)
      channel_.announce_addresses(*sessions_.find(connection));
  }

  void flush() {
    calls_.flush();
    sessions_.flush();
  }

  void receive(Peer sender, const HolderMessage& message) {
    if (!writers_.try_handle(message)) holder_.receive(sender, message);
  }

  SessionBalancer& get_balancer() { return balancer_; }
  GrantHolder& get_holder() { return holder_; }
  Reader& get_reader() { return reader_; }
  SessionInspector& get_inspector() { return inspector_; }

 private:
  void reject_revoked_sessions() {
    for (const ConnectionId connection : sessions_.find_revoked_sessions())
      reject_revoked(*sessions_.find(connection));
  }

  void reject_outdated_sessions() {
    std::vector<std::pair<ConnectionId, std::string>> rejections;
    for (const auto& [connection, session] : sessions_.get_all()) {
      if (!session.client || session.is_closed) continue;
      if (auto version = negotiate_version(context_.cluster_map.get_versions(), session.max_version);
          !version)
        rejections.emplace_back(connection, std::move(version.error()));
    }
    for (auto& [connection, reason] : rejections)
      reject(*sessions_.find(connection), std::move(reason), RejectionCause::version);
  }

  // These return whether the session is still open. If it is not, it may have been destroyed.

  bool reject(Session& session, std::string reason, RejectionCause cause = RejectionCause::bad_message) {
    context_.counters.record("session.rejected");
    sessions_.send(session, Rejection{std::move(reason), cause});
    sessions_.close_connection(session);
    leases_.close_session(session);
    return false;
  }

  /// It reads only the start of Hello, because the rest may differ between versions.
  bool check_version(Session& session, std::string_view first_frame) {
    Decoder decoder{first_frame};
    std::size_t message_index = 0;
    std::uint32_t version = 0;
    if (!decoder.read(message_index) || message_index != 0 || !decoder.read(version)) return true;
    auto supported = check_initial_version(context_.cluster_map.get_versions(), version);
    return supported || reject(session, std::move(supported.error()), RejectionCause::version);
  }

  bool reject_revoked(Session& session) {
    context_.counters.record("session.revoked_certificate");
    return reject(session, fmt::format("certificate {} is revoked", format_serial(session.principal.serial)),
                  RejectionCause::revoked_certificate);
  }

  bool handle_message(Session& session, const Hello& hello) {
    if (sessions_.is_revoked(session)) return reject_revoked(session);
    if (hello.client == ClientId{}) return reject(session, "the client id must not be 0");
    session.receive_version = hello.version;
    session.max_version = std::max(hello.version, hello.max_version);
    auto version = negotiate_version(context_.cluster_map.get_versions(), session.max_version);
    if (!version) return reject(session, std::move(version.error()), RejectionCause::version);
    session.send_version = *version;
    session.claimed_client = hello.client;
    session.required_epoch = hello.required_epoch;
    session.client = bind_client_id(session.principal.serial, hello.client);
    if (auto refusal = inspector_.register_client(session, hello.process))
      return reject(session, std::move(*refusal), RejectionCause::evicted);
    writers_.add_session(session);
    sessions_.send(session, Welcome{context_.cluster_map.name_hash_seed, context_.cluster_map.lease_duration,
                                    context_.mesh.get_recent_request_epoch(), *version});
    return true;
  }

  bool handle_message(Session& session, const SelectVersion& selection) {
    if (selection.version < session.receive_version)
      return reject(session, "the version of a connection cannot decrease");
    if (selection.version > session.send_version) {
      return reject(session,
                    fmt::format("the call needs protocol version {}, and the connection has {}",
                                selection.version, session.send_version),
                    RejectionCause::version);
    }
    session.receive_version = selection.version;
    return true;
  }

  bool handle_message(Session& session, JobName& job) {
    if (job.job_number == 0 || job.job_number > max_job_number || job.name.size() > max_job_name_bytes) {
      return reject(session, fmt::format("a job needs a number from 1 to {}, and a name of at most {} bytes",
                                         max_job_number, max_job_name_bytes));
    }
    if (job.job_number >= session.job_names.size()) session.job_names.resize(job.job_number + 1);
    session.job_names[job.job_number] = std::move(job.name);
    return true;
  }

  bool handle_message(Session& session, Call& call) {
    if (!is_call_permitted(session.principal, call.body)) {
      return reject(session, fmt::format("this request needs an admin certificate, but the role is {}",
                                         get_role_name(session.principal.role)));
    }
    if (!call.handles.empty() && call.handles.size() > 2 * list_addressed_inodes(call.body).size())
      return reject(session, "a call may have two signed handles for each inode that it addresses");
    if (const auto* maintenance = std::get_if<MaintenanceCall>(&call.body)) {
      administration_.start_maintenance(*maintenance, make_reply_callback(session.connection, call.call_id));
      return true;
    }
    const Status status = validate_call(context_.cluster_map, session.claimed_client, call.body);
    restrict_call(session.principal, session.client.value_or(ClientId{}), call.body);
    const auto* declare_lost = std::get_if<DeclareLostCall>(&call.body);
    if (declare_lost != nullptr) {
      if (status != Status::ok) {
        return reject(session, fmt::format("server ids must be below {}", context_.cluster_map.server_count));
      }
      administration_.declare_lost(declare_lost->servers);
    }
    const auto* change_membership = std::get_if<ChangeMembershipCall>(&call.body);
    if (change_membership != nullptr) administration_.request_membership_change(change_membership->change);
    const auto* demote = std::get_if<DemoteCall>(&call.body);
    if (demote != nullptr) administration_.set_demoted(demote->is_demoted);
    if (declare_lost != nullptr || change_membership != nullptr || demote != nullptr ||
        std::holds_alternative<StatusCall>(call.body)) {
      administration_.collect_status(make_reply_callback(session.connection, call.call_id));
    } else if (auto* inspect = std::get_if<InspectCall>(&call.body)) {
      inspector_.start_call({session.connection, call.call_id}, std::move(*inspect));
    } else if (status != Status::ok) {
      sessions_.send(session, CallResult{call.call_id, make_failure(call.body, status)});
    } else if (const auto* file_call = std::get_if<FileCall>(&call.body);
               file_call != nullptr && writers_.try_complete_call(*file_call)) {
      sessions_.send(session, CallResult{call.call_id, FileResult{}});
    } else {
      balancer_.record_call(session);
      calls_.start_call(session, std::move(call));
    }
    return true;
  }

  bool handle_message(Session& session, const GrantReturn& grant_return) {
    holder_.accept_return(session, grant_return);
    return true;
  }

  bool handle_message(Session& session, const RenewLease& renewal) {
    session.transit_delay.record_message(renewal.sent_time, context_.scheduler.get_time());
    leases_.renew(session, renewal.sent_time);
    balancer_.record_renewal(session);
    return true;
  }

  bool handle_message(Session& session, const RevokeAcknowledgement& acknowledgement) {
    if (acknowledgement.revoke_sequence > session.sent_revoke_sequence) {
      return reject(session, fmt::format("revoke_sequence {} was not sent", acknowledgement.revoke_sequence));
    }
    leases_.acknowledge_revokes(session, acknowledgement.revoke_sequence);
    return true;
  }

  bool handle_message(Session& session, const ReleaseName& release) {
    calls_.get_reads().release_name(session.connection, release.call_id);
    return true;
  }

  bool handle_message(Session& session, const Receipt& /*receipt*/) {
    return calls_.get_reads().get_budget().handle_receipt(session.connection) ||
           reject(session, "no Receipt was requested");
  }

  bool handle_message(Session& session, const ResultRelease& release) {
    if (!is_valid_sequence_window(release.sequence_floor, release.retained_sequences)) {
      return reject(
          session,
          fmt::format("retained_sequences must be at most {} ascending ranges below sequence_floor {}",
                      max_retained_range_count, release.sequence_floor));
    }
    result_releaser_.queue_release(session, release);
    return true;
  }

  bool handle_message(Session& session, const Goodbye& /*goodbye*/) {
    writers_.remove_session(session);
    calls_.handle_disconnect(session);
    sessions_.close_connection(session);
    leases_.end_session(session);
    return false;
  }

  std::move_only_function<void(ResultBody)> make_reply_callback(ConnectionId connection,
                                                                std::uint64_t call_id) {
    return [this, connection, call_id](ResultBody result) {
      Session* session = sessions_.find(connection);
      if (session != nullptr && !session->is_closed)
        sessions_.send(*session, CallResult{call_id, std::move(result)});
    };
  }

  ServerContext context_;
  Administration& administration_;
  SessionTable sessions_;
  WriterDirectory writers_;
  ResultReleaser result_releaser_;
  SessionBalancer balancer_;
  SessionChannel channel_{context_, sessions_};
  GrantHolder holder_;
  ClientLeases& leases_ = holder_.get_client_leases();
  ServerCache& cache_ = holder_.get_cache();
  Reader reader_;
  CallRunner calls_;
  SessionInspector inspector_{context_, sessions_, leases_, cache_, calls_.get_monitor()};
};

SessionServer::SessionServer(ServerContext context, Transport& transport, Router& router,
                             Administration& administration, const SessionServerOptions& options)
    : components_(std::make_unique<Components>(context, transport, router, administration, options)) {}

SessionServer::~SessionServer() = default;

void SessionServer::handle_client_connect(ConnectionId connection, Principal principal) {
  components_->handle_client_connect(connection, std::move(principal));
}

void SessionServer::receive_from_client(ConnectionId connection, std::string_view frame) {
  components_->receive_from_client(connection, frame);
}

void SessionServer::handle_client_disconnect(ConnectionId connection) {
  components_->handle_client_disconnect(connection);
}

void SessionServer::enforce_revocations(std::vector<CertificateSerial> serials) {
  components_->enforce_revocations(std::move(serials));
}

void SessionServer::handle_membership_change() { components_->handle_membership_change(); }

void SessionServer::receive(Peer sender, const HolderMessage& message) {
  components_->receive(sender, message);
}

bool SessionServer::redirect_all_sessions() { return components_->get_balancer().redirect_all_sessions(); }

void SessionServer::release_leases() { components_->get_holder().release_leases(); }

void SessionServer::flush() { components_->flush(); }

OwnershipCache& SessionServer::get_ownership_cache() { return components_->get_reader(); }

SessionInspector& SessionServer::get_inspector() { return components_->get_inspector(); }

}  // namespace fieldlock
