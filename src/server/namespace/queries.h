#pragma once

#include <cstdint>
#include <string>

#include "server/namespace/workspace.h"

namespace fieldlock {

/// A plan that commits must allow for concurrent transactions. One that only selects the keys to recall must
/// not, because it would take away grants and explicit locks on keys that it never writes.
enum class PlanPurpose : std::uint8_t { commit, recall };

/// Answers queries from one shard's state.
class QueryEvaluator {
 public:
  /// `owner` holds the locks of the asking transaction, if it has any.
  QueryEvaluator(Workspace& workspace, const LockOwner* owner, PlanPurpose purpose = PlanPurpose::commit)
      : workspace_(workspace), owner_(owner), purpose_(purpose) {}

  NameQuery::Fact operator()(const NameQuery& query) const;
  OwnershipQuery::Fact operator()(const OwnershipQuery& query) const;
  LinkTargetQuery::Fact operator()(const LinkTargetQuery& query) const;
  bool operator()(const LastLinkQuery& query) const;
  bool operator()(const OldestLinkQuery& query) const;
  bool operator()(const UnchangedInodeQuery& query) const;
  InodeId operator()(const ParentQuery& query) const;
  Layout operator()(const LayoutQuery& query) const;
  std::vector<ShardId> operator()(const ContributorsQuery& query) const;
  bool operator()(const HasPartQuery& query) const;
  PartRemovalQuery::Fact operator()(const PartRemovalQuery& query) const;
  std::uint64_t operator()(const MtimeVersionQuery& query) const;
  QuotaIds operator()(const QuotasQuery& query) const { return workspace_.read_quotas(query.directory); }
  std::uint64_t operator()(const SubdirectoryCountQuery& query) const;
  FileEntryQuery::Fact operator()(const FileEntryQuery& query) const;
  bool operator()(const FenceQuery& query) const;
  bool operator()(const LockFenceQuery& query) const;
  bool operator()(const DelegationQuery& query) const;

  [[nodiscard]] Facts evaluate_all(const std::vector<Query>& queries) const;

  /// Returns why this shard has no fragment of `directory` for some name.
  [[nodiscard]] NameQuery::Fact::Placement explain_missing_fragment(InodeId directory) const;

 private:
  Workspace& workspace_;
  const LockOwner* owner_;
  PlanPurpose purpose_;
};

/// Returns the error for a name that is nowhere.
constexpr Status get_placement_error(NameQuery::Fact::Placement placement) {
  return placement == NameQuery::Fact::Placement::not_directory ? Status::not_directory : Status::stale;
}

}  // namespace fieldlock
