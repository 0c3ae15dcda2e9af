#include "client/runtime/session.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/errors.h"
#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/one_of.h"
#include "common/net/random_seed.h"
#include "common/protocol/client_messages.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_late_call_count = 262'144;

/// A call's timeout starts on the I/O thread. If the process was paused on the way there, that time counts
/// too, because a mount relies on the timeout to send nothing after its lock lease.
std::chrono::milliseconds subtract_pause(std::chrono::milliseconds timeout, TimePoint post_time) {
  constexpr Duration min_pause_duration = 1s;
  const auto delay = std::chrono::ceil<std::chrono::milliseconds>(BootClock::now() - post_time);
  return delay < min_pause_duration ? timeout : std::max(timeout, delay) - delay;
}

SessionCoreOptions make_core_options(Cluster::Runtime& runtime, client::IoThread& thread,
                                     const SessionOptions& options) {
  return {
      .seed = read_random_seed(),
      .server_count = runtime.get_server_count(),
      .first_server =
          options.session_server ? static_cast<ServerId>(*options.session_server) : runtime.select_server(),
      .is_pinned = options.session_server.has_value(),
      .max_cached_grant_count = options.max_cached_grant_count,
      .selection_limiter = &thread.get_selection_limiter(),
      .is_single_user = runtime.get_principal().role == Role::single_user,
      .handle_signatures = runtime.get_handle_signatures(),
  };
}

bool is_read_request(const AnyRequest& request) {
  return std::visit(
      []<class Request>(const Request& /*request*/) {
        return OneOf<Request, Stat, Access, Totals, GetXattr, ListXattr, Readlink, List, GetQuota, ListQuotas,
                     GetUsage, Locate, Wait>;
      },
      request);
}

/// Returns the Rejection that `frame` consists of, if the server would repeat it.
std::optional<Rejection> find_refusal(std::string_view frame) {
  static const char rejection_index = static_cast<char>(ServerMessage{Rejection{}}.index());
  if (!frame.starts_with(rejection_index)) return std::nullopt;
  std::optional<Rejection> rejection = decode<Rejection>(frame.substr(1));
  const bool is_transient = rejection && (rejection->cause == RejectionCause::bad_message ||
                                          rejection->cause == RejectionCause::connection_limit);
  return is_transient ? std::nullopt : rejection;
}

}  // namespace

Client::Session::Session(std::shared_ptr<Cluster::Runtime> runtime, const SessionOptions& options)
    : runtime_(std::move(runtime)),
      thread_(runtime_->select_thread()),
      core_(std::in_place, thread_.get_loop().get_scheduler(), static_cast<ClientTransport&>(*this),
            make_core_options(*runtime_, thread_, options)),
      cache_(core_->get_cache()) {}

// Posted actions run in order and the end of shut_down is posted last, so they need not own the session.

void Client::Session::execute(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback) {
  if (is_closing_on_this_thread()) return reject_late_call(std::move(callback));
  // A callback that repeats a rejected call would otherwise recurse without a bound.
  if (is_on_io_thread() && !is_rejected_by_all_servers()) {
    // The lease must be checked at a time after the call began, and the loop read the clock before.
    Scheduler& scheduler = thread_.get_loop().get_scheduler();
    scheduler.set_time(BootClock::now(), scheduler.get_wall_time_ns());
    return core_->execute(std::move(request), options, std::move(callback));
  }
  const CallFlow flow{options.accounted_uid.value_or(options.credentials.uid), is_read_request(request)};
  actions_.post_action(
      [this, flow, request = std::move(request), options = options, post_time = BootClock::now(),
       callback = std::move(callback)]() mutable {
        options.timeout = subtract_pause(options.timeout, post_time);
        core_->has_backlog(flow) ? actions_.start_batching(flow) : actions_.stop_batching();
        core_->execute(std::move(request), std::move(options), std::move(callback));
      },
      flow);
}

// A callback may start a call after every result. Recursion would overflow the stack, and a loop without
// max_late_call_count would keep ~Client from returning.
void Client::Session::run_late_rejection(Action rejection) {
  if (++late_call_count_ > max_late_call_count) return;
  late_rejections_.push_back(std::move(rejection));
  if (late_rejections_.size() > 1) return;
  // NOLINTNEXTLINE(modernize-loop-convert): the callbacks append to late_rejections_.
  for (std::size_t index = 0; index < late_rejections_.size(); ++index)
    std::exchange(late_rejections_[index], nullptr)();
  late_rejections_.clear();
}

Callback<AnyReply> Client::Session::defer_callback(Callback<AnyReply> callback) {
  return [&loop = thread_.get_loop(), callback = std::move(callback)](Result<AnyReply> result) mutable {
    loop.post([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  };
}

void Client::Session::resend(std::shared_ptr<PendingMutation> pending, std::chrono::milliseconds timeout,
                             Callback<AnyReply> callback) {
  actions_.post_action([this, pending = std::move(pending), timeout, post_time = BootClock::now(),
                        callback = std::move(callback)]() mutable {
    core_->resend(std::move(pending), subtract_pause(timeout, post_time), std::move(callback));
  });
}

void Client::Session::shut_down(Action on_closed) {
  actions_.post_action([this, on_closed = std::move(on_closed)]() mutable {
    actions_.stop_batching();
    is_closing_ = true;
    core_->close([this, on_closed = std::move(on_closed)]() mutable {
      // Callbacks may have posted actions behind this one, before is_closing_ was set.
      thread_.get_loop().post([this, on_closed = std::move(on_closed)]() mutable {
        check(connections_.empty(), "a closed session has no connection");
        closing_connection_ = {};
        thread_.cancel_flush(*core_);
        if (!is_process_exiting()) core_.reset();
        on_closed();
      });
    });
  });
}

void Client::Session::connect(ServerId server) {
  ConnectionCallbacks callbacks{
      .on_frame = [this, server](std::string_view frame) { receive_frame(server, frame); },
      .on_close = [this, server](const CloseReason& reason) { handle_close(server, reason); },
  };
  connections_.emplace(server, runtime_->connect(thread_.get_loop(), server, std::move(callbacks)));
}

void Client::Session::receive_frame(ServerId server, std::string_view frame) {
  const std::optional<Rejection> refusal = find_refusal(frame);
  if (!refusal) {
    rejecting_servers_.clear();
    return core_->receive(server, frame);
  }
  // A revocation or an eviction holds on all servers, those that are down included.
  if (refusal->cause == RejectionCause::revoked_certificate || refusal->cause == RejectionCause::evicted) {
    for (std::uint32_t id = 0; id < runtime_->get_server_count(); ++id)
      rejecting_servers_.insert(static_cast<ServerId>(id));
  }
  handle_rejection(server, refusal->reason, "the cluster refuses this client");
}

void Client::Session::handle_close(ServerId server, const CloseReason& reason) {
  if (reason.cause == CloseCause::authentication) {
    return handle_rejection(server, reason.message,
                            "TLS authentication failed with every server; check that client.toml belongs to "
                            "this cluster and is valid");
  }
  close(server);
  core_->handle_disconnect(server, reason.message);
  rejecting_servers_.erase(server);
}

void Client::Session::handle_rejection(ServerId server, const std::string& reason, std::string_view summary) {
  close(server);
  core_->handle_disconnect(server, reason);
  rejecting_servers_.insert(server);
  if (!is_rejected_by_all_servers()) return;
  core_->reject_calls(fmt::format("{}; server {}: {}", summary, std::to_underlying(server), reason));
  rejecting_servers_.clear();
}

bool Client::Session::is_rejected_by_all_servers() const {
  return rejecting_servers_.size() == runtime_->get_server_count();
}

void Client::Session::send(ServerId server, std::string_view frame) { connections_.at(server).send(frame); }

// Destroying the connection could discard a Goodbye, and writers would then wait for the session's lease.
void Client::Session::close(ServerId server) {
  const auto node = connections_.extract(server);
  if (node.empty() || !node.mapped().is_open()) return;
  closing_connection_ = std::move(node.mapped());
  closing_connection_.close_silently();
}

}  // namespace fieldlock
