#include "client/runtime/session_handover.h"

#include <future>

#include "client/file_lock_client.h"
#include "client/runtime/session.h"

namespace fieldlock {
namespace {

/// Returns `function(SessionCore&)`, which runs on the I/O thread.
template <class Function>
auto call_core(Client::Session& session, Function function) {
  std::packaged_task<std::invoke_result_t<Function, SessionCore&>(SessionCore&)> task{std::move(function)};
  auto result = task.get_future();
  session.post_to_core(std::move(task));
  return result.get();
}

}  // namespace

CertificateSerial SessionHandover::get_certificate() const { return session_.get_principal().serial; }

void SessionHandover::interrupt_lock_waits(Duration retention) const {
  call_core(session_, [&](SessionCore& core) { core.get_file_locks().interrupt_waits(retention); });
}

std::optional<client::SavedSession> SessionHandover::try_save_session() const {
  return call_core(session_, [](SessionCore& core) {
    return core.get_file_locks().is_settled() ? std::optional{core.save_state()} : std::nullopt;
  });
}

void SessionHandover::detach_session() const {
  call_core(session_, [](SessionCore& core) { core.detach_session(); });
  // The end of that iteration has sent the Goodbye.
  call_core(session_, [](SessionCore& /*core*/) {});
}

void SessionHandover::restore_session(const client::SavedSession& saved) const {
  call_core(session_, [&](SessionCore& core) { core.restore_state(saved); });
}

std::vector<client::SavedSignatures> SessionHandover::save_signatures() const {
  return session_.get_handle_signatures()->save_state();
}

void SessionHandover::restore_signatures(const std::vector<client::SavedSignatures>& saved) const {
  session_.get_handle_signatures()->restore_state(saved);
}

}  // namespace fieldlock
