#include "server/shard/identity_service.h"

#include "server/namespace/workspace.h"

namespace fieldlock {

Task<IdentityResult> handle_identity_call(ShardNamespace& space, IdentityCall call) {
  Workspace workspace{space};
  const IdentityResult result = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    auto identity = rows.read_existing<NamespaceIdentity>(make_identity_key());
    if (identity.epoch == call.epoch && identity.data_directory == DataDirectoryId{}) {
      identity.data_directory = call.data_directory;
      rows.put(make_identity_key(), identity);
    }
    return IdentityResult{
        Status::ok, identity,
        rows.read<DirectoryFingerprint>(make_fingerprint_key()).value_or(DirectoryFingerprint{}),
        rows.read<DirectoryToken>(make_token_key()).value_or(DirectoryToken{})};
  });
  workspace.commit();
  co_await space.state.wait_until_readable(space.state.get_latest_index());
  co_return result;
}

}  // namespace fieldlock
