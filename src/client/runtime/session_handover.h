#pragma once

#include <optional>
#include <vector>

#include "client/saved_session.h"
#include "common/base/principal.h"
#include "fieldlock/client.h"

namespace fieldlock {

/// Moves a session's identity to another process on the same machine, with its write leases and file locks.
/// The servers see only a change of its connection. All methods block.
class SessionHandover {
 public:
  explicit SessionHandover(const Client& client) : session_(*client.session_) {}

  /// Servers bind a client's id to its certificate, so both processes need the same one.
  [[nodiscard]] CertificateSerial get_certificate() const;

  /// See FileLockClient::interrupt_waits.
  void interrupt_lock_waits(Duration retention) const;
  /// Returns nothing while a file lock call or a renewal is in progress. The session continues, but its
  /// caller must change no lock and no write lease until it knows that no successor uses the result.
  [[nodiscard]] std::optional<client::SavedSession> try_save_session() const;
  /// Closes the connection, and releases only the grants. The process must exit without destroying the
  /// Client.
  void detach_session() const;
  /// Needs a session without locks and write leases of its own.
  void restore_session(const client::SavedSession& saved) const;

  // The sessions of a Cluster share these.
  [[nodiscard]] std::vector<client::SavedSignatures> save_signatures() const;
  void restore_signatures(const std::vector<client::SavedSignatures>& saved) const;

 private:
  Client::Session& session_;
};

}  // namespace fieldlock
