#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/errors.h"
#include "client/runtime/action_batcher.h"
#include "client/runtime/cluster_runtime.h"
#include "client/session_core.h"

namespace fieldlock {

/// A SessionCore on an I/O thread, with its TLS connections. The public methods are thread-safe.
class Client::Session final : private ClientTransport {
 public:
  Session(std::shared_ptr<Cluster::Runtime> runtime, const SessionOptions& options);

  [[nodiscard]] const client::GrantCache& get_cache() const { return cache_; }
  [[nodiscard]] const Principal& get_principal() const { return runtime_->get_principal(); }
  [[nodiscard]] auto get_handle_signatures() const { return runtime_->get_handle_signatures(); }
  [[nodiscard]] bool is_inherited() const { return runtime_->is_inherited(); }
  [[nodiscard]] bool is_on_io_thread() const { return client::IoThread::get_current() == &thread_; }
  /// Returns whether the caller is a callback that runs while the session closes.
  [[nodiscard]] bool is_closing_on_this_thread() const { return is_on_io_thread() && is_closing_; }

  void execute(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback);
  void resend(std::shared_ptr<PendingMutation> pending, std::chrono::milliseconds timeout,
              Callback<AnyReply> callback);
  /// Runs `action(SessionCore&)` on the I/O thread.
  void post_to_core(auto action) {
    actions_.post_action([this, action = std::move(action)]() mutable { action(*core_); });
  }
  /// Runs `action(client::FileLockClient&)` on the I/O thread.
  void post_to_file_locks(auto action) {
    actions_.post_action([this, action = std::move(action)]() mutable { action(core_->get_file_locks()); });
  }
  /// Runs `action(ContentCalls&)` on the I/O thread.
  void post_to_content_calls(auto action) {
    actions_.post_action(
        [this, action = std::move(action)]() mutable { action(core_->get_content_calls()); });
  }
  /// Returns a callback that runs `callback` in a later iteration of the I/O thread.
  [[nodiscard]] Callback<AnyReply> defer_callback(Callback<AnyReply> callback);
  /// Fails a call that a callback starts while the session closes.
  template <class Value>
  void reject_late_call(Callback<Value> callback) {
    run_late_rejection([callback = std::move(callback)]() mutable {
      callback(client::make_local_error(Status::retry, "the session is closed"));
    });
  }
  /// `on_closed` runs on the I/O thread. From then on, any thread may destroy the session.
  void shut_down(Action on_closed);

 private:
  void connect(ServerId server) override;
  void send(ServerId server, std::string_view frame) override;
  void close(ServerId server) override;
  std::uint32_t learn_addresses(const std::vector<std::string>& addresses) override {
    return runtime_->learn_addresses(addresses);
  }
  [[nodiscard]] ClientProcess get_process() const override { return runtime_->get_process(); }
  [[nodiscard]] NamespaceEpoch get_required_epoch() const override { return runtime_->get_required_epoch(); }
  void request_flush() override { thread_.request_flush(*core_); }
  void receive_frame(ServerId server, std::string_view frame);
  void handle_close(ServerId server, const CloseReason& reason);
  /// Once every server has rejected this client, calls fail with `summary` and `reason`.
  void handle_rejection(ServerId server, const std::string& reason, std::string_view summary);
  [[nodiscard]] bool is_rejected_by_all_servers() const;
  void run_late_rejection(Action rejection);

  std::shared_ptr<Cluster::Runtime> runtime_;
  client::IoThread& thread_;
  client::ActionBatcher actions_{thread_.get_loop()};
  std::map<ServerId, Connection> connections_;
  Connection closing_connection_;  ///< The latest that this session has closed.
  /// The servers whose latest connection was rejected, since any server last sent a frame.
  std::set<ServerId> rejecting_servers_;
  bool is_closing_ = false;
  std::size_t late_call_count_ = 0;
  std::vector<Action> late_rejections_;
  std::optional<SessionCore> core_;  ///< Empty after shut_down, because its timers belong to the I/O thread.
  const client::GrantCache& cache_;
};

}  // namespace fieldlock
