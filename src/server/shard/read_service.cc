#include "server/shard/read_service.h"

#include "fieldlock/limits.h"
#include "server/namespace/queries.h"
#include "server/shard/xattr_reads.h"
#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

using Placement = NameQuery::Fact::Placement;

bool has_same_groups(const std::optional<InodeValue>& left, const std::optional<InodeValue>& right) {
  if (!left || !right) return false;
  return encode(left->attributes) == encode(right->attributes);
}

GrantPurpose get_grant_purpose(const ShardRead& read) {
  return read.selection.is_prefetch ? GrantPurpose::prefetch : GrantPurpose::read;
}

/// Returns whether the prepared `writer` removes the only link of the non-directory `inode`.
bool is_removing_last_link(Workspace& workspace, InodeId inode, const LockOwner& writer) {
  const std::optional<InodeRow> row = workspace.read_inode(inode);
  // Every other write of a non-directory's ownership involves only its own shard.
  return row && row->link.link_count == 1 && writer.has_only_planned_locks &&
         writer.holds({LockKey::for_group(inode, Groups::ownership), LockMode::exclusive});
}

}  // namespace

void ReadService::evaluate_inode(Workspace& workspace, InodeId inode, const Selection& selection,
                                 LockTable::PrepareSequence arrival, Evaluation& evaluation) const {
  const std::optional<InodeRow> row = workspace.read_inode(inode);
  Groups groups = row ? selection.groups & get_applicable_groups(row->type) & Groups::simple : Groups::none;
  // Creation and removal lock every group, so any one of them guards the inode's existence.
  if (groups == Groups::none) groups = Groups::ownership;
  for (const Groups group : simple_groups) {
    if (evaluation.prepared_writer != nullptr || !has_any(groups, group)) continue;
    evaluation.prepared_writer = space_.locks.find_prepared_writer(LockKey::for_group(inode, group), arrival);
  }
  if (!row) return;
  evaluation.is_nameless = row->link.link_count == 0;
  InodeValue& value = evaluation.result.value.emplace(row->select(inode, selection.groups), row->link_target);
  if (selection.with_xattrs && value.attributes.xattr)
    read_selected_xattrs(workspace, selection, max_small_xattr_bytes_, value);
}

ReadService::Evaluation ReadService::evaluate(Workspace& workspace, const ShardRead& read,
                                              LockTable::PrepareSequence arrival) const {
  Evaluation evaluation;
  ShardReadResult& result = evaluation.result;
  if (read.name.empty()) {
    evaluate_inode(workspace, read.inode, read.selection, arrival, evaluation);
    // The name that led here has been removed since.
    if ((read.origin || read.follows_lookup) && evaluation.is_nameless) result.value.reset();
    if (read.origin) {
      result.binding = {read.inode, read.origin->type};
    } else if (!result.value) {
      result.status = Status::stale;
    }
    if (read.follows_lookup && evaluation.prepared_writer != nullptr &&
        is_removing_last_link(workspace, read.inode, *evaluation.prepared_writer)) {
      context_.counters.record("shard.read_before_removal");
      evaluation.prepared_writer = nullptr;
    }
  } else if (const auto name = QueryEvaluator{workspace, nullptr}(NameQuery{read.inode, read.name});
             name.placement != Placement::here) {
    evaluation.is_wrong_shard = name.placement == Placement::elsewhere;
    result.status = get_placement_error(name.placement);
    const LockKey key = name.placement == Placement::not_directory
                            ? LockKey::for_group(read.inode, Groups::ownership)
                            : LockKey::for_part(read.inode, space_.shard);
    evaluation.prepared_writer = space_.locks.find_prepared_writer(key, arrival);
  } else {
    evaluation.name_key =
        LockKey::for_name(read.inode, space_.shard, space_.hash_name(read.inode, read.name));
    evaluation.name_index = workspace.get_required_index();
    evaluation.prepared_writer = space_.locks.find_prepared_writer(*evaluation.name_key, arrival);
    result.status = name.entry ? Status::ok : Status::not_found;
    if (name.entry) {
      result.binding = {name.entry->inode, name.entry->type};
      const bool needs_gather =
          has_any(read.selection.groups & get_applicable_groups(name.entry->type), Groups::dirstat);
      if (get_home_shard(name.entry->inode) == space_.shard && !needs_gather) {
        evaluate_inode(workspace, name.entry->inode, read.selection, arrival, evaluation);
      }
    }
  }
  evaluation.required_index = workspace.get_required_index();
  evaluation.has_all_rows = workspace.is_complete();
  return evaluation;
}

ReadService::Evaluation ReadService::evaluate_now(const ShardRead& read) const {
  Workspace workspace{space_};
  return evaluate(workspace, read, space_.locks.get_prepare_sequence());
}

Task<> ReadService::evaluate_decided(const ShardRead& read, Evaluation& evaluation) {
  const LockTable::PrepareSequence arrival = space_.locks.get_prepare_sequence();
  std::optional<ByteSemaphore::Permit> permit;
  while (true) {
    Workspace workspace{space_};
    evaluation = evaluate(workspace, read, arrival);
    if (!workspace.is_complete() && read.selection.with_xattrs && !permit) {
      co_await permit.emplace(read_memory_, max_xattr_total_bytes);
    } else if (!workspace.is_complete()) {
      co_await workspace.load_missing_rows();
    } else if (evaluation.prepared_writer != nullptr) {
      permit.reset();
      co_await evaluation.prepared_writer->wait_for_release();
    } else if (const auto& value = evaluation.result.value;
               value && value->attributes.link &&
               space_.locks.has_prepared_link_change(value->attributes.inode)) {
      permit.reset();
      context_.counters.record("shard.read_queued_for_links");
      co_await space_.locks.wait_for_link_changes(value->attributes.inode);
    } else {
      co_return;
    }
  }
}

Task<bool> ReadService::is_latest(const ShardRead& read, const Evaluation& evaluation) {
  Evaluation latest;
  co_await evaluate_decided(read, latest);
  co_return !latest.is_wrong_shard && space_.state.is_readable(latest.name_index) &&
      latest.result.status == evaluation.result.status &&
      latest.result.binding == evaluation.result.binding &&
      (!evaluation.result.value || has_same_groups(latest.result.value, evaluation.result.value));
}

bool ReadService::is_cooling(const InodeValue& value) const {
  return std::ranges::any_of(simple_groups, [&](Groups group) {
    if (!has_any(value.attributes.get_groups(), group)) return false;
    const SimpleLock* lock = grants_.get_locks().find(GrantKey::for_group(value.attributes.inode, group));
    return lock != nullptr && lock->state == SimpleLockState::cooling;
  });
}

bool ReadService::try_finish(Peer sender, const ShardRead& read, Evaluation& evaluation) {
  ShardReadResult& result = evaluation.result;
  if (read.reservation_id != 0 || !evaluation.has_all_rows || evaluation.prepared_writer != nullptr ||
      evaluation.is_wrong_shard || (result.value && result.value->attributes.type == FileType::directory))
    return false;
  // A grant after the commit needs a second evaluation, in vain if the value keeps changing.
  if (!space_.state.is_readable(evaluation.required_index))
    return result.value && !read.selection.with_xattrs && is_cooling(*result.value);
  if (!read.sent_time) return true;
  if (!space_.state.is_committed(issuer_.register_grants(sender, evaluation.name_key, result))) return false;
  issuer_.add_grants(sender, *read.sent_time, get_grant_purpose(read), evaluation.name_key, result);
  return true;
}

std::optional<ShardReadResult> ReadService::read_changed_target(Peer sender, TimePoint sent_time,
                                                                const Target& target) {
  Evaluation evaluation = evaluate_now({target.inode, target.name, {Groups::simple}});
  ShardReadResult& result = evaluation.result;
  if (!evaluation.has_all_rows || evaluation.prepared_writer != nullptr || !result.value ||
      space_.locks.has_prepared_link_change(result.value->attributes.inode) ||
      !space_.state.is_readable(evaluation.required_index) ||
      !space_.state.is_committed(issuer_.register_grants(sender, evaluation.name_key, result)))
    return std::nullopt;
  issuer_.add_grants(sender, sent_time, GrantPurpose::mutation, evaluation.name_key, result);
  if (!result.lease) return std::nullopt;
  return std::move(result);
}

Task<ShardReplyBody> ReadService::handle(Peer sender, ShardRead read) {
  if (read.reservation_id != 0) {
    co_await reservations_.reserve_name(
        sender, read.reservation_id,
        LockKey::for_name(read.inode, space_.shard, space_.hash_name(read.inode, read.name)));
  }
  Evaluation evaluation;
  co_await evaluate_decided(read, evaluation);
  if (const LogIndex index =
          read.sent_time ? issuer_.register_grants(sender, evaluation.name_key, evaluation.result) : 0;
      !space_.state.is_committed(index)) {
    co_await space_.state.wait_for_commit(index);
    co_await evaluate_decided(read, evaluation);
  }
  if (evaluation.is_wrong_shard) co_return WrongShard{};

  std::optional<DirstatGroup> statistics;
  if (const auto& value = evaluation.result.value; value && value->attributes.type == FileType::directory) {
    const InodeId directory = value->attributes.inode;
    if (has_any(read.selection.groups, Groups::dirstat)) {
      statistics = co_await gatherer_.read_statistics(directory);
      if (!statistics) co_return ShardReadResult{Status::stale};
      co_await evaluate_decided(read, evaluation);
    } else if (const GrantKey key = GrantKey::for_group(directory, Groups::ownership);
               read.sent_time && read.name.empty() && value->attributes.ownership &&
               grants_.is_write_imminent(key)) {
      // Without a cached value, every create in the directory would become a transaction with this shard.
      co_await grants_.wait_for_imminent_write(key);
      co_await evaluate_decided(read, evaluation);
    }
  }

  bool is_current = space_.state.is_readable(evaluation.required_index);
  if (!is_current) {
    co_await space_.state.wait_until_readable(evaluation.required_index);
    // The committed value may be granted only if it is still the latest one.
    if (read.sent_time) is_current = co_await is_latest(read, evaluation);
  }
  if (is_current && read.sent_time)
    issuer_.add_grants(sender, *read.sent_time, get_grant_purpose(read), evaluation.name_key,
                       evaluation.result);
  if (evaluation.result.value) evaluation.result.value->attributes.dirstat = statistics;
  co_return std::move(evaluation.result);
}

Task<ShardReplyBody> ReadService::handle(ShardWatch watch) {
  const ShardRead read{watch.directory, std::move(watch.name)};
  Evaluation evaluation;
  co_await evaluate_decided(read, evaluation);
  if (evaluation.is_wrong_shard) co_return WrongShard{};
  if (evaluation.name_key && evaluation.result.binding.value_or(Binding{}).inode == watch.inode) {
    // The reply precedes the commit of the change, so that the sender's next read overlaps with it.
    co_await space_.name_watches.wait_for_change(context_.scheduler, read.inode,
                                                 space_.hash_name(read.inode, read.name));
  } else {
    // A deposed leader would otherwise answer each repetition at once.
    co_await space_.state.wait_until_readable(evaluation.required_index);
  }
  co_return Completion{};
}

template <class Result, class Computation>
Task<ShardReplyBody> ReadService::read_directory(InodeId directory, Computation compute) {
  const LockTable::PrepareSequence arrival = space_.locks.get_prepare_sequence();
  // The ownership guards the existence of the inode, which may be a file.
  for (const LockKey& key :
       {LockKey::for_group(directory, Groups::ownership), LockKey::for_layout(directory)}) {
    co_await space_.locks.wait_for_prepared_writers(key, arrival);
  }
  Workspace workspace{space_};
  Result result = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    std::optional<Result> found = compute(rows);
    return found ? std::move(*found)
                 : Result{get_placement_error(
                       QueryEvaluator{rows, nullptr}.explain_missing_fragment(directory))};
  });
  co_await space_.state.wait_until_readable(workspace.get_required_index());
  co_return result;
}

Task<ShardReplyBody> ReadService::handle(ShardTotals read) {
  const InodeId directory = read.directory;
  return read_directory<TotalsResult>(directory, [directory](Workspace& rows) -> std::optional<TotalsResult> {
    const std::optional<DirectoryRow> row = read_contributions(rows, directory);
    if (!row) return std::nullopt;
    return TotalsResult{Status::ok, sum_recursive_totals(*row).counts.clamp_for_reply()};
  });
}

Task<ShardReplyBody> ReadService::handle(ShardLayout read) {
  const InodeId directory = read.directory;
  return read_directory<ShardLayoutResult>(
      directory, [directory](Workspace& rows) -> std::optional<ShardLayoutResult> {
        std::optional<Layout> layout = rows.read<Layout>(make_key(RowKind::layout, directory));
        if (!layout) return std::nullopt;
        return ShardLayoutResult{Status::ok, std::move(*layout)};
      });
}

}  // namespace fieldlock
