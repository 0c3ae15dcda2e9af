#include "history/sweep.h"

#include <fmt/format.h>

#include <queue>

#include "history/tally.h"

namespace fieldlock::history {
namespace {

bool is_refusal(Status status) {
  return status == Status::retry || status == Status::lock_lost || status == Status::quota_exceeded ||
         status == Status::cross_device;
}

/// Returns whether the semantics covers `status`. Other errors concern arguments or limits, and change
/// nothing.
bool is_modeled(const Call& call) {
  constexpr std::array statuses{Status::ok,
                                Status::not_found,
                                Status::exists,
                                Status::access_denied,
                                Status::not_permitted,
                                Status::not_directory,
                                Status::is_directory,
                                Status::not_empty,
                                Status::symlink_loop,
                                Status::no_data,
                                Status::stale};
  if (call.status == Status::invalid_argument) {
    // A NUL byte in a path gives this status too.
    if (const auto* readlink = std::get_if<Readlink>(call.request))
      return !readlink->location.path.contains('\0');
    const auto* rename = std::get_if<Rename>(call.request);
    return rename != nullptr && !(rename->should_exchange && rename->no_replace) &&
           !(rename->location.path + rename->new_location.path).contains('\0');
  }
  return std::ranges::count(statuses, call.status) != 0;
}

InodeId get_created_inode(const Call& call, CallIndex index) {
  const auto* reply = call.reply != nullptr ? std::get_if<InodeReply>(call.reply) : nullptr;
  return reply != nullptr ? reply->inode : make_placeholder_inode(index);
}

std::optional<Check> find_attribution(const Call& call) {
  if (call.status == Status::unknown) return Check::unknown;
  if (call.is_resent) return Check::resend;
  if (std::holds_alternative<Rename>(*call.request)) return Check::atomic_rename;
  return std::nullopt;
}

}  // namespace

void Sweep::run() {
  add_created_inodes();
  using End = std::pair<Time, CallIndex>;
  std::priority_queue<End, std::vector<End>, std::greater<>> ends;
  CallIndex next = 0;
  while (!is_stopped_ && (next < calls_.size() || !ends.empty())) {
    // Calls that touch at one instant count as concurrent.
    if (next < calls_.size() && (ends.empty() || calls_[next].start <= ends.top().first)) {
      now_ = calls_[next].start;
      ends.emplace(calls_[next].end, next);
      start_call(next++);
    } else {
      now_ = ends.top().first;
      end_call(ends.top().second);
      check_quotas(ends.top().second);
      ends.pop();
    }
    run_queues();
    close_overdue_mutations();
    expire_contradicted_links();
    if (limits_.stops_at_violation && !report_.violations.empty()) is_stopped_ = true;
  }
  report_.is_step_limit_reached = limits_.remaining_step_count == 0;
  report_.get_counts(Check::name).undecided_count +=
      calls_.size() - next + ends.size() + (is_stopped_ ? 1 : 0);
}

void Sweep::add_created_inodes() {
  for (CallIndex index = 0; index < calls_.size(); ++index) {
    const Call& call = calls_[index];
    const auto* symlink = std::get_if<Symlink>(call.request);
    const bool is_mkdir = std::holds_alternative<Mkdir>(*call.request);
    const auto* publish = std::get_if<PublishFile>(call.request);
    const bool is_file = publish != nullptr || std::holds_alternative<Create>(*call.request);
    if (symlink == nullptr && !is_mkdir && !is_file) continue;
    const InodeId inode = get_created_inode(call, index);
    const bool is_new = symlink != nullptr
                            ? model_.add_inode(inode, FileType::symlink, symlink->target)
                            : model_.add_inode(inode, is_mkdir ? FileType::directory : FileType::file);
    if (publish != nullptr && !publish->bytes.empty()) model_.retain_inode(inode);
    if (is_new && inode != InodeId{}) continue;
    report_.add_violation(Check::name, call.record_index, describe_call(call) + " reuses an inode number");
    is_stopped_ = true;
  }
}

ExecutionInput Sweep::make_input(CallIndex index, bool is_final) const {
  const Call& call = calls_[index];
  Status status = call.status == Status::stale ? Status::not_found : call.status;
  if (status == Status::unknown || is_refusal(status)) status = Status::ok;
  return {call, index, status, get_created_inode(call, index), is_final, nullptr, options_};
}

void Sweep::start_call(CallIndex index) {
  const Call& call = calls_[index];
  if (!call.is_mutation() || !call.may_have_applied()) return;
  open_mutations_.emplace(index, OpenMutation{Effects{model_, index, call}, call.start});
  announce_queue_.push_back(index);
  announce_to_quotas(index);
}

void Sweep::announce_to_quotas(CallIndex index) {
  const Call& call = calls_[index];
  if (std::holds_alternative<Mkdir>(*call.request)) quotas_.add_directory(get_created_inode(call, index));
  if (std::holds_alternative<Link>(*call.request)) quotas_.add_link(call);
  if (!std::holds_alternative<SetQuota>(*call.request) && !std::holds_alternative<RemoveQuota>(*call.request))
    return;
  const Location& location =
      std::visit([](const auto& request) -> const Location& { return request.location; }, *call.request);
  quotas_.add_change(call, location.path.empty()
                               ? model_.find_inode(location.base).value_or(InodeId{})
                               : evaluate(model_, make_input(index, false), limits_).find_subject());
}

void Sweep::check_quotas(CallIndex index) {
  const Call& call = calls_[index];
  if (call.status == Status::quota_exceeded) return quotas_.check_refusal(call, evaluate_as_success(index));
  if (call.status != Status::ok) return;
  if (call.is_mutation()) return quotas_.check_limits(call);
  if (const auto* reply = std::get_if<QuotaReply>(call.reply)) quotas_.check_reply(call, *reply);
}

void Sweep::end_call(CallIndex index) {
  const Call& call = calls_[index];
  if (call.is_mutation() && call.status == Status::ok) {
    commit(index, nullptr);
    open_mutations_.at(index).effects.settle_deltas(now_);
    open_mutations_.erase(index);
  } else if (call.is_mutation() && is_refusal(call.status)) {
    attribute_refused_writes(index);
  } else if (call.is_mutation() && call.status == Status::unknown) {
    abandoned_mutations_.push_back(index);
  } else if (is_modeled(call)) {
    end_read(index);
  }
}

void Sweep::close_overdue_mutations() {
  while (!abandoned_mutations_.empty() &&
         now_ - calls_[abandoned_mutations_.front()].end > options_.max_request_delay_ns) {
    OpenMutation& mutation = open_mutations_.at(abandoned_mutations_.front());
    if (!mutation.is_committed && !mutation.is_incremental)
      revise_effects(abandoned_mutations_.front(), mutation);
    abandoned_mutations_.pop_front();
    mutation.is_overdue = true;
    mutation.effects.commit({}, now_);
    run_queues();
  }
}

void Sweep::end_read(CallIndex index) {
  const Call& call = calls_[index];
  ExecutionInput input = make_input(index, true);
  const auto* list = call.reply != nullptr ? std::get_if<List>(call.request) : nullptr;
  Traversal traversal{.start = call.start};
  if (list != nullptr && !list->cursor.empty()) {
    traversal = take_traversal(call, list->cursor);
    input.traversal = &traversal;
  }
  const Evaluation evaluation = evaluate(model_, input, limits_);
  conclude(index, evaluation);
  const InodeId subject = subjects_[index];
  if (list == nullptr) return learn_from_stat(call, subject);
  traversal.directory = list->cursor.empty() || traversal.directory == subject ? subject : InodeId{};
  const auto& reply = std::get<ListReply>(*call.reply);
  if (!reply.cursor) return;
  for (const DirectoryEntry& entry : reply.entries) traversal.names.insert(entry.name);
  traversals_.emplace(std::pair{call.session, std::string_view{*reply.cursor}}, std::move(traversal));
}

// Two listings of a session can have equal cursors. The latest that began before `call` is the strictest.
Traversal Sweep::take_traversal(const Call& call, std::string_view cursor) {
  auto [selected, end] = traversals_.equal_range({call.session, cursor});
  if (selected == end) return {.start = call.start};
  while (std::next(selected) != end && std::next(selected)->second.start <= call.start) ++selected;
  return std::move(traversals_.extract(selected).mapped());
}

void Sweep::learn_from_stat(const Call& call, InodeId subject) {
  if (subject == InodeId{} || call.reply == nullptr) return;
  const auto narrow = [&](Statistic statistic, std::uint64_t value) {
    model_.get_directory(subject).get_bounds(statistic).narrow(value, call.start, now_);
  };
  const auto* stat = std::get_if<StatReply>(call.reply);
  if (stat != nullptr && is_placeholder_inode(subject))
    model_.identify_placeholder(subject, stat->attributes.inode);
  if (stat != nullptr && stat->attributes.dirstat) {
    narrow(Statistic::file_count, stat->attributes.dirstat->file_count);
    narrow(Statistic::subdirectory_count, stat->attributes.dirstat->subdirectory_count);
    narrow(Statistic::byte_count, stat->attributes.dirstat->byte_count);
  }
}

Evaluation Sweep::evaluate_as_success(CallIndex index) {
  ExecutionInput input = make_input(index, true);
  input.merges_walks = true;
  input.is_hypothetical = calls_[index].status == Status::quota_exceeded;
  return evaluate(model_, input, limits_);
}

void Sweep::attribute_refused_writes(CallIndex index) {
  for (const Trace& trace : evaluate_as_success(index).explanations) {
    for (const Write& write : trace.writes) write.destination->attribution = {Check::retry};
  }
}

void Sweep::announce(CallIndex index, OpenMutation& mutation, const Evaluation& evaluation) {
  if (!evaluation.is_complete) switch_to_incremental_search(index, mutation);
  for (Register* source : evaluation.sources) subscribe(index, mutation, *source);
  quotas_.add_replacements(calls_[index], evaluation.explanations);
  for (const Version* added : mutation.effects.announce(evaluation.explanations, now_)) {
    Register* changed = added->owner;
    if (const std::optional<Check> check = find_attribution(calls_[index])) {
      changed->attribution = {*check};
    } else if (changed->attribution && changed->attribution->check != Check::unknown) {
      changed->attribution.reset();
    }
    if (changed->get_key().field == Field::links) {
      limit_link_versions(*changed);
      watch_links(*changed);
    }
    notify_subscribers(*added);
  }
}

void Sweep::revise_effects(CallIndex index, OpenMutation& mutation) {
  ExecutionInput input = make_input(index, false);
  input.update_start = mutation.revision_time;
  const Evaluation evaluation = evaluate(model_, input, limits_);
  announce(index, mutation, evaluation);
  if (!evaluation.is_complete) return;
  mutation.effects.revise_bounds(evaluation.explanations, now_);
  mutation.revision_time = now_;
  for (const Trace& trace : evaluation.explanations)
    mutation.min_update_time = std::min(mutation.min_update_time, trace.min_update_time);
}

void Sweep::switch_to_incremental_search(CallIndex index, OpenMutation& mutation) {
  if (!limits_.allows_incremental_search || limits_.remaining_step_count == 0) is_stopped_ = true;
  if (is_stopped_ || std::exchange(mutation.is_incremental, true)) return;
  ++report_.get_counts(Check::path).undecided_count;
  announce_current_effects(index, mutation);
}

void Sweep::announce_current_effects(CallIndex index, OpenMutation& mutation) {
  ExecutionInput input = make_input(index, false);
  input.update_start = now_;
  const Evaluation evaluation = evaluate(model_, input, limits_);
  announce(index, mutation, evaluation);
  if (evaluation.is_complete || is_stopped_) return;
  if (!first_truncated_call_) first_truncated_call_ = index;
  // The most likely of the missing executions also resolve their paths at this moment.
  Call instant_call = calls_[index];
  instant_call.start = now_;
  announce(
      index, mutation,
      evaluate(model_, {instant_call, index, input.status, input.created_inode, false, nullptr, options_},
               limits_));
}

void Sweep::notify_subscribers(const Version& added) {
  std::erase_if(added.owner->subscribers, [&](CallIndex subscriber) {
    const auto position = open_mutations_.find(subscriber);
    if (position == open_mutations_.end() || position->second.is_committed) return true;
    if (position->second.is_overdue) return true;
    bool& is_queued = position->second.is_queued;
    if (is_queued || subscriber == added.writer) return false;
    if (!position->second.is_incremental && has_equivalent_version(added, subscriber)) return false;
    is_queued = true;
    announce_queue_.push_back(subscriber);
    return false;
  });
}

bool Sweep::has_equivalent_version(const Version& added, CallIndex reader) const {
  bool is_found = false;
  added.owner->visit_candidates(max_time, [&](const Version& version) {
    is_found = is_found || (version.writer != added.writer && version.writer != reader &&
                            !version.is_consumed && version.value == added.value);
  });
  return is_found;
}

void Sweep::limit_link_versions(const Register& links) {
  const bool is_contended = open_mutations_.size() > 64;
  if (is_contended && links.get_live_count() > limits_.max_contended_link_version_count)
    model_.stop_tracking(links.get_key().inode);
  if (links.get_live_count() > limits_.max_link_version_count)
    model_.stop_tracking_links(links.get_key().inode);
}

void Sweep::watch_links(Register& links) {
  constexpr std::size_t max_watched_count = 16;
  std::erase(ambiguous_links_, &links);
  if (ambiguous_links_.size() == max_watched_count) ambiguous_links_.erase(ambiguous_links_.begin());
  ambiguous_links_.push_back(&links);
}

void Sweep::expire_contradicted_links() {
  std::erase_if(ambiguous_links_, [&](const Register* links) {
    const InodeId inode = links->get_key().inode;
    return links->get_live_count() <= 1 || model_.has_untracked_links(inode) ||
           model_.get_inode(inode).type == FileType::directory;
  });
  for (Register* links : ambiguous_links_) model_.expire_contradicted_links(*links, now_);
}

void Sweep::subscribe(CallIndex index, OpenMutation& mutation, Register& source) {
  if (std::ranges::count(mutation.subscriptions, &source) != 0) return;
  mutation.subscriptions.push_back(&source);
  source.subscribers.push_back(index);
}

void Sweep::commit(CallIndex index, const Version* observed) {
  const auto position = open_mutations_.find(index);
  if (position == open_mutations_.end() || position->second.is_committed) return;
  OpenMutation& mutation = position->second;
  ExecutionInput input = make_input(index, true);
  input.update_start = std::min(mutation.min_update_time, mutation.revision_time);
  Evaluation evaluation = evaluate(model_, input, limits_);
  if (observed != nullptr && !model_.is_untracked(observed->owner->get_key())) {
    std::erase_if(evaluation.explanations, [&](const Trace& trace) {
      const Write* write = trace.find_write(observed->owner);
      return write == nullptr || !model_.is_same_value(write->value, observed->value);
    });
  }
  mutation.is_committed = true;
  announce(index, mutation, evaluation);
  if (is_stopped_) return;
  conclude(index, evaluation);
  // Some of the explanations prove nothing about what all of them write.
  if (!evaluation.is_complete) evaluation.explanations.clear();
  mutation.effects.commit(evaluation.explanations, now_);
  if (calls_[index].status == Status::unknown) mutation.effects.settle_deltas(now_);
}

void Sweep::run_queues() {
  while (!is_stopped_ && !(announce_queue_.empty() && commit_queue_.empty())) {
    if (announce_queue_.empty()) {
      const Version* observed = commit_queue_.front();
      commit_queue_.pop_front();
      commit(observed->writer, observed);
      continue;
    }
    const CallIndex index = announce_queue_.front();
    announce_queue_.pop_front();
    OpenMutation& mutation = open_mutations_.at(index);
    mutation.is_queued = false;
    if (mutation.is_incremental) {
      announce_current_effects(index, mutation);
    } else {
      revise_effects(index, mutation);
    }
  }
}

void Sweep::conclude(CallIndex index, const Evaluation& evaluation) {
  const std::size_t violation_count = report_.violations.size();
  tally_call(calls_[index], evaluation, report_);
  if (first_truncated_call_ && report_.violations.size() > violation_count) {
    report_.violations.back().message += fmt::format("; not all effects of record {} were enumerated",
                                                     calls_[*first_truncated_call_].record_index + 1);
  }
  is_checked_[index] = evaluation.is_complete || !evaluation.explanations.empty();
  if (!evaluation.is_complete || evaluation.explanations.empty()) return;
  subjects_[index] = evaluation.find_subject();
  for (const Observation& observation : evaluation.find_certain_observations()) {
    apply_observation(observation, evaluation);
  }
}

void Sweep::apply_observation(const Observation& observation, const Evaluation& evaluation) {
  if (observation.versions.size() > 1) {
    return observation.source->expire_unseen(observation.versions, observation.since, now_);
  }
  Version& version = *observation.versions.front();
  observation.source->withdraw_alternatives(version, now_);
  if (open_mutations_.contains(version.writer)) commit_queue_.push_back(&version);
  version.first_end = std::min(version.first_end, now_);
  version.last_start = std::max(version.last_start, observation.since);
  observation.source->supersede(version.writer, version.last_start, version.first_end, now_);
  if (observation.is_update && is_always_written(evaluation.explanations, observation.source)) {
    version.is_consumed = true;
    observation.source->expire(version, now_, now_);
  }
}

}  // namespace fieldlock::history
