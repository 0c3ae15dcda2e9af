#pragma once

#include "common/protocol/content_calls.h"
#include "server/mesh/routing/router.h"

namespace fieldlock {

/// Forwards ContentCalls to their shards, and checks the namespace epoch that a session requires.
///
/// A session requires only an epoch that has a data directory, and a restore refuses such a cluster. So that
/// epoch ends only when the servers lose their data, which no process of theirs outlives.
class ContentRouter {
 public:
  explicit ContentRouter(Router& router) : router_(router) {}

  /// `call` must be valid.
  Task<ContentResult> forward_call(ContentCall call);

  /// Returns whether the namespace had `epoch` at the latest read_epoch.
  [[nodiscard]] bool is_known_epoch(NamespaceEpoch epoch) const { return epoch == known_epoch_; }
  Task<NamespaceEpoch> read_epoch();

 private:
  Router& router_;
  NamespaceEpoch known_epoch_{};
};

[[nodiscard]] bool is_valid_content_call(const ContentCall& call, const ClusterMap& cluster_map);

}  // namespace fieldlock
