#include "simulation/client_process.h"

#include "client/handle_signatures.h"
#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/protocol/cluster_map.h"
#include "server/session/handle_signer.h"

namespace fieldlock::simulation {
namespace {

/// Signs the handles of `request`, as if the user had looked them up. A history shows no signatures, so its
/// checker assumes them. The key is ServerProcess's, and the serial is that of Simulation::add_single_user.
void sign_handles(const AnyRequest& request, client::HandleSignatures& signatures) {
  const auto sign_handle = [&](InodeId inode) {
    if (inode == InodeId{}) return;
    HandleKey key{std::string(HandleKey::byte_count, '\0')};
    for (std::size_t index = 0; index < key.bytes.size(); index += sizeof(std::uint64_t))
      key.bytes[index] = 1;
    HandleSigner signer;
    signer.set_key(key);
    signatures.record_handles({signer.sign_handle(CertificateSerial{2}, inode, /*access_mask=*/0)});
  };
  std::visit(
      [&](const auto& alternative) {
        if constexpr (requires { alternative.location; }) sign_handle(alternative.location.base);
      },
      request);
}

}  // namespace

ClientProcess::ClientProcess(World& world, Network& network, History& history, std::uint64_t seed,
                             SessionCoreOptions options)
    : Process(world, seed),
      network_(network),
      history_(history),
      host_(network.add_client()),
      options_(options) {
  options_.counters = &world.get_counters();
}

void ClientProcess::set_single_user(Credentials credentials) {
  single_user_ = std::move(credentials);
  options_.is_single_user = true;
  options_.handle_signatures = std::make_shared<client::HandleSignatures>();
}

void ClientProcess::start() {
  session_ = ++history_.session_count;
  is_closed_ = false;
  first_epochs_.clear();
  options_.seed = get_random().draw_seed();
  core_.emplace(start_loop(), static_cast<ClientTransport&>(*this), options_);
}

void ClientProcess::crash() {
  if (!is_running()) return;
  core_.reset();
  for (HistoryRecord& record : std::exchange(open_calls_, {})) {
    record.result = std::unexpected(Error{is_read_request(record.request) ? Status::retry : Status::unknown});
    record.end_ns = get_world().get_time().count();
    add_record(std::move(record));
  }
  for (const auto& [server, connection] : std::exchange(connections_, {})) {
    network_.send_to_server(connection, std::nullopt);
  }
  stop_loop();
}

void ClientProcess::close() {
  deliver([this] { core_->close([this] { is_closed_ = true; }); });
}

void ClientProcess::run_after(Duration delay, Action action) {
  get_world().schedule(delay, [this, session = session_, action = std::move(action)]() mutable {
    if (session == session_) deliver(std::move(action));
  });
}

void ClientProcess::execute(AnyRequest request, CallOptions options, Continuation continuation) {
  if (single_user_) {
    get_world().get_counters().record("client.single_user_call");
    options.credentials = *single_user_;
    sign_handles(request, *options_.handle_signatures);
  }
  HistoryRecord record{.session = session_, .credentials = options.credentials, .request = request};
  if (!is_read_request(request)) record.resend_id = ++history_.call_count;
  core_->execute(std::move(request), options, begin_call(std::move(record), std::move(continuation)));
}

void ClientProcess::resend(const HistoryRecord& unknown, std::chrono::milliseconds timeout,
                           Continuation continuation) {
  core_->resend(unknown.result.error().pending, timeout, begin_call(unknown, std::move(continuation)));
}

Callback<AnyReply> ClientProcess::begin_call(HistoryRecord record, Continuation continuation) {
  record.start_ns = get_world().get_time().count();
  const auto position = open_calls_.insert(open_calls_.end(), std::move(record));
  return [this, position, continuation = std::move(continuation)](Result<AnyReply> result) mutable {
    HistoryRecord finished = std::move(*position);
    open_calls_.erase(position);
    finished.result = std::move(result);
    finished.end_ns = get_world().get_time().count();
    add_record(finished);
    deliver([finished = std::move(finished), continuation = std::move(continuation)]() mutable {
      continuation(finished);
    });
  };
}

void ClientProcess::add_record(HistoryRecord record) {
  if (!record.result) record.result.error().pending.reset();
  // For the checker, a rename that its recall policy ended is one of which nothing happened.
  const auto* rename = std::get_if<Rename>(&record.request);
  if (rename != nullptr && rename->recall_policy != RecallPolicy::wait && !record.result &&
      record.result.error().status == Status::busy) {
    record.result.error().status = Status::retry;
  }
  if (get_world().is_tracing()) {
    std::string line;
    append_history_record(line, record);
    const int server = get_server() ? std::to_underlying(*get_server()) : -1;
    get_world().trace("record {} on server {} {}", history_.records.size() + 1, server, trim_line(line));
  }
  history_.records.push_back(std::move(record));
}

void ClientProcess::receive(ServerId server, ConnectionId connection, std::optional<std::string> frame) {
  deliver([this, server, connection, frame = std::move(frame)] {
    const auto position = connections_.find(server);
    if (position == connections_.end() || position->second != connection) return;
    if (frame) return core_->receive(server, *frame);
    connections_.erase(position);
    network_.send_to_server(connection, std::nullopt);
    core_->handle_disconnect(server);
  });
}

void ClientProcess::flush() {
  get_scheduler().run_ready();
  core_->flush();
  if (step_observer_) step_observer_();
  if (is_closed_) crash();
}

void ClientProcess::connect(ServerId server) {
  check(!connections_.contains(server), "a session has at most one connection to each server");
  connections_[server] = network_.connect(host_, *this, server);
}

void ClientProcess::observe_calls(std::string_view frame) {
  for (Decoder decoder{frame}; !decoder.is_at_end();) {
    ClientMessage message;
    check(decoder.read(message), "a client's frame is well-formed");
    const auto* call = std::get_if<Call>(&message);
    if (call == nullptr) continue;
    if (call_observer_) call_observer_(*call);
    const auto* mutation = std::get_if<Mutation>(&call->body);
    if (const auto* read = std::get_if<ReadCall>(&call->body);
        read != nullptr && !read->chained_mutations.empty())
      mutation = &read->chained_mutations.front();
    if (mutation != nullptr) first_epochs_.try_emplace(mutation->sequence, mutation->epoch);
  }
}

void ClientProcess::send(ServerId server, std::string_view frame) {
  check(connections_.contains(server), "a session sends only on an open connection");
  check(frame.size() <= max_client_frame_bytes, "a client's frame has at most max_client_frame_bytes");
  observe_calls(frame);
  network_.send_to_server(connections_.at(server), std::string{frame});
}

void ClientProcess::close(ServerId server) {
  check(connections_.contains(server), "a session closes only an open connection");
  network_.send_to_server(connections_.extract(server).mapped(), std::nullopt);
}

}  // namespace fieldlock::simulation
