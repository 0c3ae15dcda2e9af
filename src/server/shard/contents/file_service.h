#pragma once

#include "server/shard/authority_options.h"
#include "server/shard/contents/map_reader.h"
#include "server/shard/contents/nameless_files.h"
#include "server/shard/contents/publication_stager.h"

namespace fieldlock {

/// One authority's share of the contents of files. It answers the FileCalls.
class FileService {
 public:
  /// `store` and `location` are null if the cluster has no content store.
  FileService(TransactionEnvironment& environment, ObjectStore* store, const StoreLocation* location,
              const AuthorityOptions& options);

  /// Starts the background work, once the authority serves.
  void start();
  Task<FileResult> handle(Peer sender, FileCall call);
  /// Records where the session of a mutation is, if that may hold a write lease afterwards.
  void observe_mutation(Peer sender, const Mutation& mutation);
  [[nodiscard]] bool is_idle() const { return trimmer_.is_idle(); }

  [[nodiscard]] ShardStore& get_store() { return store_; }
  [[nodiscard]] LeaseRecaller& get_recaller() { return recaller_; }
  [[nodiscard]] PublicationStager& get_stager() { return stager_; }

 private:
  Task<FileResult> handle_request(const FileCall& call, const StoreQuery& query);
  Task<FileResult> handle_request(const FileCall& call, const MapRead& read);
  Task<FileResult> handle_request(const FileCall& call, const UploadSigning& signing);
  Task<FileResult> handle_request(const FileCall& call, const ObjectSigning& signing);
  Task<FileResult> handle_request(const FileCall& call, const FlushRequest& request);
  Task<FileResult> handle_request(const FileCall& call, const RecallAnswer& answer);
  Task<FileResult> handle_request(const FileCall& call, const RetentionReport& report);
  Task<std::optional<InodeRow>> read_committed_inode(InodeId inode);

  ServerContext context_;
  ShardNamespace& space_;
  const AuthorityOptions& options_;
  ShardStore store_;
  Trimmer trimmer_{context_, space_};
  LeaseRecaller recaller_{context_, space_, store_, options_.contents};
  PublicationStager stager_{context_, space_, store_, trimmer_, options_.contents};
  MapReader maps_{context_, space_, store_};
  NamelessFiles nameless_files_;
};

}  // namespace fieldlock
