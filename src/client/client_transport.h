#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/base/ids.h"
#include "common/protocol/content_rows.h"
#include "fieldlock/monitoring.h"

namespace fieldlock {

/// The connections of one session: at most one to each server, and several only while it selects a server.
/// No method may call back into the SessionCore.
class ClientTransport {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~ClientTransport() = default;

  /// Opens a reliable, ordered connection. The host reports a failure with SessionCore::handle_disconnect, or
  /// not at all.
  virtual void connect(ServerId server) = 0;

  /// May directly follow connect; the frame then waits until the connection is established.
  virtual void send(ServerId server, std::string_view frame) = 0;

  /// Delivers the frames already sent if it can. The host reports nothing more about this connection, even
  /// after another connect to `server`. Not called for a connection that was reported as disconnected.
  virtual void close(ServerId server) = 0;

  /// Records the addresses of a ServerAddresses. Returns a number below which connect accepts every id.
  virtual std::uint32_t learn_addresses(const std::vector<std::string>& /*addresses*/) { return 0; }

  [[nodiscard]] virtual ClientProcess get_process() const { return {}; }
  /// See Hello::required_epoch.
  [[nodiscard]] virtual NamespaceEpoch get_required_epoch() const { return {}; }

  /// SessionCore::flush has work. A host that flushes after every event can ignore this.
  virtual void request_flush() {}
};

}  // namespace fieldlock
