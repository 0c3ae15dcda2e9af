#pragma once

#include <vector>

#include "server/session/session_server.h"

namespace fieldlock {

/// Passes the administrative calls of one loop's sessions to the peer loop, and their results back.
class LoopAdministration final : public Administration {
 public:
  /// Only the peer loop may use `server`.
  LoopAdministration(MeshEndpoint& mesh, Administration& server) : mesh_(mesh), server_(server) {}

  void collect_status(std::move_only_function<void(StatusResult)> on_reply) override;
  [[nodiscard]] bool is_hot_leader(ServerId server) const override;
  void declare_lost(const std::vector<ServerId>& servers) override;
  void set_demoted(bool is_demoted) override;
  void request_membership_change(const MembershipChange& change) override;
  void start_maintenance(const MaintenanceCall& call,
                         std::move_only_function<void(MaintenanceResult)> on_reply) override;

 private:
  MeshEndpoint& mesh_;
  Administration& server_;
};

}  // namespace fieldlock
