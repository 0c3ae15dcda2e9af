#pragma once

#include <cstdint>
#include <vector>

#include "server/locking/issuer/simple_lock_table.h"

namespace fieldlock {

/// The admission policy of a shard's grants. Each grant makes the next write of its key wait for a recall.
class GrantAdmission {
 public:
  GrantAdmission(ServerContext context, const SimpleLockTable& locks) : context_(context), locks_(locks) {}

  /// Returns whether a key that was just read is worth granting: the shard is idle, or the key is popular.
  /// An absent name must be popular, because its first lookup usually precedes its create.
  [[nodiscard]] bool admit(const GrantKey& key, bool is_absent_name);
  /// For a while, the names of `directory` must be popular too, because a first lookup may precede an unlink.
  void record_unlink(InodeId directory);
  /// Returns whether `key` was admitted, or passed to admit recently.
  [[nodiscard]] bool is_popular(const GrantKey& key) const;

 private:
  struct Unlink {
    InodeId directory{};
    TimePoint time;
  };

  [[nodiscard]] bool has_recent_unlink(InodeId directory) const;
  [[nodiscard]] bool is_recent_read(std::size_t index, std::uint32_t tag) const;

  ServerContext context_;
  const SimpleLockTable& locks_;
  std::vector<std::uint32_t> recent_read_tags_;
  std::vector<Unlink> recent_unlinks_;  ///< By the hash of the directory. A collision replaces the older one.
  TimePoint free_admission_time_;
};

}  // namespace fieldlock
