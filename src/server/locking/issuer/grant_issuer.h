#pragma once

#include <optional>

#include "common/protocol/shard_reads.h"
#include "server/locking/issuer/absent_name_registry.h"
#include "server/locking/issuer/grant_admission.h"
#include "server/locking/issuer/grant_table.h"
#include "server/locking/issuer/holder_registry.h"
#include "server/locking/lock_table.h"

namespace fieldlock {

/// Why a read requests grants.
enum class GrantPurpose : std::uint8_t {
  read,      ///< It is subject to the admission policy.
  prefetch,  ///< Its keys have their own part of the table.
  mutation,  ///< The sender has just changed the inode. It is admitted unless the table is nearly full.
};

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
  /// Adds a lease and grants to `result`, which must be committed and current.
  void add_grants(Peer sender, TimePoint sent_time, GrantPurpose purpose,
                  const std::optional<LockKey>& name_key, ShardReadResult& result);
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
