#include "client/runtime/direct_connections.h"

#include "common/net/random_seed.h"

namespace fieldlock::client {

DirectConnections::DirectConnections(const Cluster& cluster)
    : runtime_(Cluster::Runtime::get_shared(cluster)),
      caller_(loop_.get_scheduler(), *this, read_random_seed()) {}

void DirectConnections::connect(ServerId server) {
  ConnectionCallbacks callbacks{
      .on_frame = [this, server](std::string_view frame) { caller_.receive(server, frame); },
      .on_close =
          [this, server](const CloseReason& reason) {
            caller_.handle_disconnect(server, reason.message, reason.cause == CloseCause::authentication);
            close(server);
          },
  };
  connections_.emplace(server, runtime_->connect(loop_, server, std::move(callbacks)));
}

}  // namespace fieldlock::client
