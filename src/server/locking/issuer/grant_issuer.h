#pragma once

#include <optional>

#include "common/protocol/shard_reads.h"
#include "server/locking/issuer/absent_name_registry.h"
#include "server/locking/issuer/grant_admission.h"
#include "server/locking/issuer/grant_table.h"
#include "server/locking/issuer/holder_registry.h"
#include "server/locking/lock_table.h"

namespace fieldlock {

/// Decides which keys of a read's result are granted. `name_key` is set if the read looked a name up.
class GrantIssuer {
 public:
  GrantIssuer(ServerContext context, LockTable& locks, GrantTable& grants, HolderRegistry& holders,
              AbsentNameRegistry& absent_names)
      : locks_(locks),
        grants_(grants),
        holders_(holders),
        absent_names_(absent_names),
        admission_(context, grants.get_locks()) {}

  /// Returns the index whose commit permits grants of `result` to `sender`.
  [[nodiscard]] LogIndex register_grants(Peer sender, const std::optional<LockKey>& name_key,
                                         const ShardReadResult& result);
  /// Adds a lease and grants to `result`, which must be committed and current. A prefetch bypasses the
  /// admission policy.
  void add_grants(Peer sender, TimePoint sent_time, bool is_prefetch, const std::optional<LockKey>& name_key,
                  ShardReadResult& result);
  /// See GrantAdmission::record_unlink.
  void record_unlink(InodeId directory) { admission_.record_unlink(directory); }

 private:
  LockTable& locks_;
  GrantTable& grants_;
  HolderRegistry& holders_;
  AbsentNameRegistry& absent_names_;
  GrantAdmission admission_;
};

}  // namespace fieldlock
