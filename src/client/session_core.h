#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "client/client_transport.h"
#include "common/base/counters.h"
#include "common/base/ids.h"
#include "common/base/scheduler.h"
#include "fieldlock/client.h"

namespace fieldlock {

struct CallFlow;
class ContentCalls;

namespace client {
class FileLockClient;
class GrantCache;
class HandleSignatures;
class SelectionLimiter;
struct SavedSession;
}  // namespace client

struct SessionCoreOptions {
  std::uint64_t seed = 0;  ///< Determines the ClientId, so it must differ between sessions.
  std::uint32_t server_count = 1;
  std::optional<ServerId> first_server;  ///< By default, a random one.
  bool is_pinned = false;                ///< The session leaves its server only if that fails.
  std::size_t max_cached_grant_count = SessionOptions{}.max_cached_grant_count;
  Counters* counters = nullptr;                           ///< If set, receives the "client.*" events.
  client::SelectionLimiter* selection_limiter = nullptr;  ///< Optional; shared by the sessions of a thread.
  bool is_single_user = false;  ///< The certificate's role, for which servers check the ancestors of handles.
  /// Shared by the sessions of one certificate. By default, the session has its own.
  std::shared_ptr<client::HandleSignatures> handle_signatures{};
};

/// All protocol logic of one session. It is single-threaded and deterministic, with no I/O and no clock.
///
/// The host sets the scheduler's time before it calls any method, runs the scheduler, and calls flush after
/// each batch of events. A callback may run inside any method; it may call execute and resend, and must not
/// destroy the core. Destruction without close acts as a crash: it sends nothing and runs no callback.
class SessionCore {
 public:
  SessionCore(Scheduler& scheduler, ClientTransport& transport, const SessionCoreOptions& options);
  SessionCore(const SessionCore&) = delete;
  SessionCore& operator=(const SessionCore&) = delete;
  SessionCore(SessionCore&&) = delete;
  SessionCore& operator=(SessionCore&&) = delete;
  ~SessionCore();

  void execute(AnyRequest request, CallOptions options, Callback<AnyReply> callback);

  /// `pending` comes from an Error with Status::unknown of this session.
  void resend(std::shared_ptr<PendingMutation> pending, std::chrono::milliseconds timeout,
              Callback<AnyReply> callback);

  void receive(ServerId server, std::string_view frame);
  /// `reason` appears in the message of calls that time out.
  void handle_disconnect(ServerId server, std::string_view reason = "connection closed");

  /// Ends the selection of a server, and fails the unfinished calls with EACCES and `reason`. A mutation that
  /// may have been sent earlier ends with `unknown`. Needs a session without a server.
  void reject_calls(std::string_view reason);

  /// Sends the pending messages as one frame.
  void flush();

  /// Completes unfinished calls with `retry` or `unknown`, releases the locks within a bounded time,
  /// sends Goodbye and closes the connection. Then it posts `on_closed`, which may destroy the core.
  void close(Action on_closed);

  // SessionHandover describes these three.
  [[nodiscard]] client::SavedSession save_state() const;
  void restore_state(const client::SavedSession& saved);
  void detach_session();

  [[nodiscard]] client::FileLockClient& get_file_locks();
  [[nodiscard]] ContentCalls& get_content_calls();
  [[nodiscard]] ClientId get_client_id() const;
  /// Returns the sequence number of the latest mutation.
  [[nodiscard]] std::uint64_t get_last_sequence() const;
  /// Returns the session server, if one is selected.
  [[nodiscard]] std::optional<ServerId> get_server() const;
  /// See SendPacer::has_backlog.
  [[nodiscard]] bool has_backlog(const CallFlow& flow) const;
  /// Other threads may read the cache under its reader lock.
  [[nodiscard]] const client::GrantCache& get_cache() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace fieldlock
