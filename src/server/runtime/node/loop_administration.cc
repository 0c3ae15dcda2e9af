#include "server/runtime/node/loop_administration.h"

#include "common/base/check.h"

namespace fieldlock {
namespace {

/// Returns a callback for the peer loop, which runs `on_reply` on the loop of `caller`.
template <class Result>
std::move_only_function<void(Result)> bind_to_loop(MeshEndpoint& caller,
                                                   std::move_only_function<void(Result)> on_reply) {
  return [&callee = caller.get_sibling(peer_loop), loop = caller.get_self().loop,
          on_reply = std::move(on_reply)](Result result) mutable {
    callee.post(loop, [on_reply = std::move(on_reply), result = std::move(result)]() mutable {
      on_reply(std::move(result));
    });
  };
}

}  // namespace

void LoopAdministration::collect_status(std::move_only_function<void(StatusResult)> on_reply) {
  mesh_.post(peer_loop, [this, callback = bind_to_loop(mesh_, std::move(on_reply))]() mutable {
    server_.collect_status(std::move(callback));
  });
}

bool LoopAdministration::is_hot_leader(ServerId server) const {
  check(mesh_.get_self().loop == peer_loop, "only the peer loop calls is_hot_leader");
  return server_.is_hot_leader(server);
}

void LoopAdministration::declare_lost(const std::vector<ServerId>& servers) {
  mesh_.post(peer_loop, [this, servers] { server_.declare_lost(servers); });
}

void LoopAdministration::set_demoted(bool is_demoted) {
  mesh_.post(peer_loop, [this, is_demoted] { server_.set_demoted(is_demoted); });
}

void LoopAdministration::request_membership_change(const MembershipChange& change) {
  mesh_.post(peer_loop, [this, change] { server_.request_membership_change(change); });
}

void LoopAdministration::start_maintenance(const MaintenanceCall& call,
                                           std::move_only_function<void(MaintenanceResult)> on_reply) {
  mesh_.post(peer_loop, [this, call, callback = bind_to_loop(mesh_, std::move(on_reply))]() mutable {
    server_.start_maintenance(call, std::move(callback));
  });
}

}  // namespace fieldlock
