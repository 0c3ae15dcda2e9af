#pragma once

#include <stop_token>
#include <thread>

#include "fieldlock/client.h"
#include "mount/content_store.h"

namespace fieldlock::mount {

/// Removes the content files of inodes that no longer exist. Inode numbers are never reused, so ESTALE for a
/// handle is final. A background thread sweeps the store for what other clients and crashed mounts left.
/// One mount at a time sweeps, so the load on the cluster does not grow with the count of mounts.
class Reclaimer {
 public:
  /// `client` should be a session of its own, so that a sweep evicts nothing from the mount's cache.
  Reclaimer(Client client, const ContentStore& store);

  /// Leaves the file to a later sweep if the cluster or the store fails.
  void reclaim_if_removed(InodeId inode);

 private:
  void run_sweeps(const std::stop_token& stop_token);
  /// Returns the count of files that it examined.
  std::int64_t sweep_store(const std::stop_token& stop_token);

  Client client_;
  const ContentStore& store_;
  Descriptor sweep_lock_;
  std::jthread thread_;
};

}  // namespace fieldlock::mount
