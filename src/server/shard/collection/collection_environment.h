#pragma once

#include "server/mesh/routing/router.h"
#include "server/namespace/extent_rows.h"
#include "server/shard/collection/collection_options.h"
#include "server/shard/collection/pin_table.h"
#include "server/shard/contents/shard_store.h"

namespace fieldlock {

/// What the parts of one authority's collection share.
struct CollectionEnvironment {
  ServerContext context;
  Router& router;
  ShardNamespace& space;
  ShardStore& store;
  const PinTable& pins;
  const CollectionOptions& options;

  /// Asks the root's shard which objects the cluster may delete now. Afterwards `store` knows its epoch.
  [[nodiscard]] Task<DeletionPermit> request_permit() const {
    co_await store.wait_for_epoch();
    const CollectionCall call{PermitRequest{context.mesh.get_self().server, options.server_location}};
    const CollectionResult result = co_await router.call(get_home_shard(root_inode), call);
    co_return result.error.empty() ? std::get<DeletionPermit>(result.reply) : DeletionPermit{};
  }
};

}  // namespace fieldlock
