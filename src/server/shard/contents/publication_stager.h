#pragma once

#include "server/namespace/lease_planning.h"
#include "server/shard/contents/lease_recaller.h"
#include "server/shard/contents/packer.h"
#include "server/shard/contents/trimmer.h"

namespace fieldlock {

/// Does what a publication needs before its plan, without any lock: it waits for a trim, checks the payload
/// and the blocks, and writes the payload to a pack.
class PublicationStager {
 public:
  struct Staging {
    bool is_refused = false;  ///< This copy must do nothing. Its client sends it again after a backoff.
    /// Absent if the publication could not apply. The plan tells why.
    std::optional<StagedPublication> publication;
    std::optional<Packer::Placement> placement;  ///< It must outlive the plan.
  };

  PublicationStager(ServerContext context, ShardNamespace& space, ShardStore& store, Trimmer& trimmer,
                    const ContentOptions& options)
      : context_(context), space_(space), store_(store), trimmer_(trimmer), options_(options) {}

  /// The arguments must outlive the task.
  Task<Staging> stage_publication(InodeId inode, ClientId client, const Publication& publication);
  /// Packs the bytes of `publish` as those of `new_inode`.
  Task<Staging> stage_new_file(InodeId new_inode, const PublishOperation& publish);
  /// Declares that the plan of `staging` has ended without a change.
  void discard_staging(const Staging& staging) {
    if (staging.placement) packer_.discard_payload(*staging.placement);
  }

 private:
  /// Returns whether too many publications wait for the store.
  [[nodiscard]] bool is_full() const {
    return waiting_count_ >= options_.max_waiting_count || waiting_bytes_ >= options_.max_waiting_bytes;
  }
  Staging refuse_publication();
  Task<bool> wait_until_applicable(InodeId inode, ClientId client, const Publication& publication);
  /// Yields Status::retry if the store does not answer.
  Task<Status> find_blocks(InodeId inode, const Publication& publication, NamespaceEpoch epoch);

  ServerContext context_;
  ShardNamespace& space_;
  ShardStore& store_;
  Trimmer& trimmer_;
  const ContentOptions& options_;
  Packer packer_{context_, space_.shard, store_, options_};
  std::size_t waiting_count_ = 0;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace fieldlock
