#include "server/session/call_validation.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/overloaded.h"
#include "common/protocol/validation.h"
#include "fieldlock/limits.h"
#include "server/session/file_call_checks.h"
#include "server/session/file_lock_checks.h"

namespace fieldlock {
namespace {

bool is_valid_selection(const Selection& selection) {
  return selection.xattr_name.size() <= max_xattr_name_bytes && !selection.accepts_large_xattrs;
}

bool has_valid_steps(const ReadCall& call) {
  if (call.further_steps.empty()) return true;
  const Selection* previous = &call.selection;
  for (const PathStep& step : call.further_steps) {
    if (previous->groups - Groups::ownership != Groups::none || previous->with_xattrs ||
        !is_valid_selection(step.selection) || validate_name(step.name) != Status::ok) {
      return false;
    }
    previous = &step.selection;
  }
  return call.further_steps.size() <= max_path_step_count && !call.target.name.empty() && !call.reserves_name;
}

struct CallValidator {
  const ClusterMap& cluster_map;
  ClientId client;

  [[nodiscard]] Status validate_inode(InodeId inode) const {
    return std::to_underlying(get_home_shard(inode)) < cluster_map.shard_count ? Status::ok : Status::stale;
  }

  Status operator()(const ReadCall& call) const {
    if (call.credentials.supplementary_gids.size() > max_supplementary_gid_count ||
        !is_valid_selection(call.selection) || !has_valid_steps(call))
      return Status::invalid_argument;
    if (call.wait_ms > (call.reserves_name || !call.chained_mutations.empty() ? 0 : max_name_wait_ms))
      return Status::invalid_argument;
    for (const Mutation& mutation : call.chained_mutations) {
      if (call.chained_mutations.size() != 1 || mutation.target.name.empty()) return Status::invalid_argument;
      if (const Status status = (*this)(mutation); status != Status::ok) return status;
    }
    const Status status = call.target.name.empty() ? Status::ok : validate_name(call.target.name);
    return status == Status::ok ? validate_inode(call.target.inode) : status;
  }

  Status operator()(const Mutation& mutation) const {
    const auto is_invalid = [&](const Fence& fence) { return validate_inode(fence.inode) != Status::ok; };
    const auto has_no_shard = [&](const LockFence& fence) { return fence.shard >= cluster_map.shard_count; };
    if (mutation.client != client || std::ranges::any_of(mutation.fences, is_invalid) ||
        std::ranges::any_of(mutation.lock_fences, has_no_shard))
      return Status::invalid_argument;
    if (const Status status = validate_mutation(mutation); status != Status::ok) return status;
    InodeId other_inode = mutation.target.inode;
    if (const auto* link = std::get_if<LinkOperation>(&mutation.operation)) other_inode = link->inode;
    if (const auto* rename = std::get_if<RenameOperation>(&mutation.operation))
      other_inode = rename->destination.inode;
    const Status status = validate_inode(mutation.target.inode);
    return status == Status::ok ? validate_inode(other_inode) : status;
  }

  Status operator()(const ListCall& call) const {
    const bool is_valid = call.credentials.supplementary_gids.size() <= max_supplementary_gid_count &&
                          call.limit > 0 && call.limit <= max_list_entry_count &&
                          is_valid_cursor(call.cursor);
    return is_valid ? validate_inode(call.directory) : Status::invalid_argument;
  }

  Status operator()(const TotalsCall& call) const { return validate_inode(call.directory); }
  Status operator()(const LocateCall& call) const { return validate_inode(call.inode); }
  Status operator()(const FileLockCall& call) const { return validate_file_lock_call(call, cluster_map); }
  Status operator()(const StatusCall& /*call*/) const { return Status::ok; }
  Status operator()(const DemoteCall& /*call*/) const { return Status::ok; }
  Status operator()(const InspectCall& /*call*/) const { return Status::ok; }
  Status operator()(const ChangeMembershipCall& /*call*/) const { return Status::ok; }
  Status operator()(const MaintenanceCall& /*call*/) const { return Status::ok; }

  Status operator()(const QuotaCall& call) const {
    const bool is_valid = call.credentials.supplementary_gids.size() <= max_supplementary_gid_count;
    return is_valid ? validate_inode(call.inode) : Status::invalid_argument;
  }

  Status operator()(const FileCall& call) const {
    return is_valid_file_call(call) ? validate_inode(get_addressed_inode(call)) : Status::invalid_argument;
  }

  Status operator()(const IdentityCall& /*call*/) const { return Status::ok; }

  Status operator()(const DeclareLostCall& call) const {
    const auto exists = [&](ServerId server) {
      return std::to_underlying(server) < cluster_map.server_count;
    };
    return std::ranges::all_of(call.servers, exists) ? Status::ok : Status::invalid_argument;
  }
};

}  // namespace

Status validate_call(const ClusterMap& cluster_map, ClientId client, const CallBody& body) {
  return std::visit(CallValidator{cluster_map, client}, body);
}

ResultBody make_failure(const CallBody& body, Status status) {
  return std::visit(Overloaded{
                        [&](const ReadCall& /*call*/) -> ResultBody { return ReadResult{status}; },
                        [&](const Mutation& /*call*/) -> ResultBody {
                          return MutationResult{
                              status == Status::retry ? MutationOutcome::refused : MutationOutcome::decided,
                              status};
                        },
                        [&](const ListCall& /*call*/) -> ResultBody { return ListPage{status}; },
                        [&](const TotalsCall& /*call*/) -> ResultBody { return TotalsResult{status}; },
                        [&](const LocateCall& /*call*/) -> ResultBody { return LocateResult{status}; },
                        [&](const FileLockCall& /*call*/) -> ResultBody { return FileLockResult{status}; },
                        [&](const IdentityCall& /*call*/) -> ResultBody { return IdentityResult{status}; },
                        [&](const QuotaCall& /*call*/) -> ResultBody { return QuotaResult{status}; },
                        [&](const FileCall& /*call*/) -> ResultBody { return FileResult{status}; },
                        [](const auto& /*call*/) -> ResultBody {
                          abort_with_message("the result of an administrative call has no status");
                        },
                    },
                    body);
}

}  // namespace fieldlock
