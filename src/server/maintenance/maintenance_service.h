#pragma once

#include <algorithm>
#include <map>

#include "server/maintenance/local_cut.h"
#include "server/maintenance/shard_loader.h"

namespace fieldlock {

/// Answers the MaintenanceCalls of one server, and ends the cuts that their clients have abandoned.
class MaintenanceService {
 public:
  /// It does not run if the request's cut is closed first.
  using ReplyCallback = std::move_only_function<void(MaintenanceResult)>;

  explicit MaintenanceService(const MaintenanceEnvironment& environment)
      : environment_(environment), loader_(environment_) {}

  void start_call(const MaintenanceCall& call, ReplyCallback on_reply);

  /// While this is true, the server's authorities must not flush.
  [[nodiscard]] bool is_pausing_writes() const {
    return std::ranges::any_of(cuts_, [](const auto& element) { return element.second.cut.is_pausing(); });
  }

  /// Precedes Replicator::flush.
  void flush() {
    for (auto& [id, open_cut] : cuts_) open_cut.cut.retain_entries();
  }

 private:
  struct OpenCut {
    explicit OpenCut(const MaintenanceEnvironment& environment) : cut(environment) {}
    LocalCut cut;
    TimePoint request_time;
    TaskScope requests;
  };

  template <class Request>
  void start_request(Request request, ReplyCallback on_reply);
  template <class Request>
  void start_cut_request(Request request, ReplyCallback on_reply);
  void open_cut(CutId id);
  void close_abandoned_cuts();

  MaintenanceEnvironment environment_;
  std::map<CutId, OpenCut> cuts_;
  Timer expiry_timer_;
  ShardLoader loader_;
  TaskScope load_requests_;
  TaskScope forwarded_requests_;
};

}  // namespace fieldlock
