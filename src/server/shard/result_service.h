#pragma once

#include <optional>
#include <vector>

#include "server/mesh/routing/router.h"
#include "server/namespace/shard_namespace.h"
#include "server/shard/authority_options.h"
#include "server/transaction/work_slicer.h"

namespace fieldlock {

/// The search for an earlier execution of one mutation, on this shard and on the former owners of its name.
class ResultSearch {
 public:
  /// Returns the answer to `mutation` if it must not be executed. Otherwise it may be executed, without
  /// suspension, provided that is_complete.
  [[nodiscard]] std::optional<MutationResult> find_result(ShardNamespace& space, const Mutation& mutation);
  /// Returns false if the last find_result needs ResultService::complete_search.
  [[nodiscard]] bool is_complete() const { return unanswered_.shards.empty(); }

 private:
  friend class ResultService;

  ResultSources::Selection unanswered_;
  std::uint64_t answered_version_ = 0;
  std::optional<MutationResult> remote_result_;
};

/// Looks up stored results between shards, and erases the released and expired ones in slices.
class ResultService {
 public:
  ResultService(ServerContext context, Router& router, ShardNamespace& space, const AuthorityOptions& options)
      : context_(context), router_(router), space_(space), options_(options) {}

  /// Asks the shards whose answers `search` lacks.
  Task<> complete_search(ResultSearch& search, const Mutation& mutation);

  Task<ResultLookupReply> handle(ResultLookupRequest request);
  Task<Completion> handle(ResultReleaseRequest request);

  /// Never ends. It starts with a visit of every client, so that short terms expire results too.
  Task<> run_expiry();

 private:
  /// Visits the clients once. Unless `is_exhaustive`, it stops after a slice that found little to erase.
  Task<> sweep_clients(WorkSlicer& slicer, bool is_exhaustive);
  Task<> expire_sources(WorkSlicer& slicer);

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  AuthorityOptions options_;
};

}  // namespace fieldlock
