#pragma once

#include <memory>

#include "server/runtime/node/authority_host.h"
#include "server/runtime/node/loop_administration.h"
#include "server/runtime/node/node.h"
#include "server/session/load_meter.h"

namespace fieldlock {

/// The protocol state of one event loop: a router, a session server with its cache, and authorities. Every
/// loop holds grants of its own, so an authority's permission check and its proposal are atomic against a
/// recall.
class ServerLoop {
 public:
  ServerLoop(ServerContext context, const NodeOptions& options, const LoopHost& host, Store& store,
             Administration& administration, AuthorityHost::Callbacks callbacks);

  /// Reads and handles one message. Returns false if it is malformed, or its channel belongs to the peer
  /// loop.
  [[nodiscard]] bool receive(Peer sender, Channel channel, Decoder& decoder);

  void record_iteration(Duration iteration_duration);

  [[nodiscard]] const ServerContext& get_context() const { return context_; }
  [[nodiscard]] Router& get_router() { return router_; }
  [[nodiscard]] SessionServer& get_sessions() { return sessions_; }
  [[nodiscard]] AuthorityHost& get_authorities() { return authorities_; }

 private:
  ServerContext context_;
  LoopAdministration administration_;
  LoadMeter read_meter_;
  LoadMeter mutation_meter_;
  Router router_;
  SessionServer sessions_;
  std::unique_ptr<StoreReader> store_reader_;  ///< Null on the peer loop, which uses the store itself.
  AuthorityHost authorities_;
};

/// Reads one message and passes it to `handle`. Returns false if it is malformed.
template <class Message, class Handler>
bool dispatch_message(Decoder& decoder, Handler handle) {
  Message message;
  if (!decoder.read(message)) return false;
  handle(message);
  return true;
}

}  // namespace fieldlock
