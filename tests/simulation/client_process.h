#pragma once

#include <list>

#include "client/session_core.h"
#include "common/json/call_json.h"
#include "common/protocol/client_messages.h"
#include "simulation/network.h"
#include "simulation/process.h"

namespace fieldlock::simulation {

/// What all clients of a run sent and received, in true time.
struct History {
  std::vector<HistoryRecord> records;
  std::uint64_t session_count = 0;
  std::uint64_t call_count = 0;
};

/// Hosts one SessionCore at a time, and records its calls.
class ClientProcess final : public Process, public ClientEndpoint, private ClientTransport {
 public:
  /// Runs in a later step of the loop than the call's end, and never after a crash.
  using Continuation = std::move_only_function<void(const HistoryRecord& record)>;

  ClientProcess(World& world, Network& network, History& history, std::uint64_t seed,
                SessionCoreOptions options);

  /// Before `start`. All its calls then have `credentials`.
  void set_single_user(Credentials credentials);
  /// `observer` gets each call that a session sends.
  void set_call_observer(std::function<void(const Call& call)> observer) {
    call_observer_ = std::move(observer);
  }

  /// `observer` runs at the end of each step of the loop.
  void set_step_observer(std::function<void()> observer) { step_observer_ = std::move(observer); }

  /// Opens a new session.
  void start();
  /// Ends the session without a message. Its unfinished calls are recorded as `unknown` or `retry`.
  void crash();
  /// Ends the session in order.
  void close();

  /// Runs `action` in the loop after `delay`, unless the session ends first.
  void run_after(Duration delay, Action action);
  /// These two must run in the loop.
  void execute(AnyRequest request, CallOptions options, Continuation continuation);
  void resend(const HistoryRecord& unknown, std::chrono::milliseconds timeout, Continuation continuation);

  /// Its calls must run in the loop, and are not recorded.
  [[nodiscard]] client::FileLockClient& get_file_locks() { return core_->get_file_locks(); }
  /// Likewise.
  [[nodiscard]] SessionCore& get_core() { return *core_; }
  using Process::get_scheduler;
  [[nodiscard]] TimePoint get_local_time() { return get_scheduler().get_time(); }
  [[nodiscard]] std::uint64_t get_session() const { return session_; }
  [[nodiscard]] std::uint64_t get_last_sequence() const { return core_->get_last_sequence(); }
  /// Returns the request epoch of this session's first send of `mutation`. A refused mutation gets a new one.
  [[nodiscard]] std::uint32_t get_first_epoch(const Mutation& mutation) const {
    const auto epoch = first_epochs_.find(mutation.sequence);
    return epoch != first_epochs_.end() ? epoch->second : mutation.epoch;
  }
  [[nodiscard]] Network::Host get_host() const { return host_; }
  [[nodiscard]] std::optional<ServerId> get_server() const {
    return core_ ? core_->get_server() : std::nullopt;
  }

  void receive(ServerId server, ConnectionId connection, std::optional<std::string> frame) override;

 private:
  void flush() override;
  void connect(ServerId server) override;
  void send(ServerId server, std::string_view frame) override;
  void close(ServerId server) override;

  Callback<AnyReply> begin_call(HistoryRecord record, Continuation continuation);
  void observe_calls(std::string_view frame);
  void add_record(HistoryRecord record);

  Network& network_;
  History& history_;
  Network::Host host_;
  SessionCoreOptions options_;
  std::optional<Credentials> single_user_;
  std::function<void(const Call& call)> call_observer_;
  std::function<void()> step_observer_;
  std::uint64_t session_ = 0;
  bool is_closed_ = false;
  std::map<ServerId, ConnectionId> connections_;
  std::map<std::uint64_t, std::uint32_t> first_epochs_;  ///< By sequence.
  std::list<HistoryRecord> open_calls_;
  std::optional<SessionCore> core_;
};

}  // namespace fieldlock::simulation
