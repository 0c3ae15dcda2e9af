#pragma once

#include "common/protocol/content_calls.h"
#include "server/mesh/routing/router.h"

namespace fieldlock {

/// Forwards ContentCalls to their shards, and reads the identity that a session's Hello must match.
///
/// A session requires only an epoch that has a data directory, and a restore refuses such a cluster. So that
/// epoch ends only when the servers lose their data, which no process of theirs outlives.
class ContentRouter {
 public:
  explicit ContentRouter(Router& router) : router_(router) {}

  /// `call` must be valid.
  Task<ContentResult> forward_call(ContentCall call);

  /// Returns the result of the latest read_identity.
  [[nodiscard]] const NamespaceIdentity& get_known_identity() const { return known_identity_; }
  Task<NamespaceIdentity> read_identity();

 private:
  Router& router_;
  NamespaceIdentity known_identity_;
};

[[nodiscard]] bool is_valid_content_call(const ContentCall& call, const ClusterMap& cluster_map);

}  // namespace fieldlock
