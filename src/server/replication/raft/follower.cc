#include "server/replication/raft/follower.h"

namespace fieldlock {

void Follower::handle_append(AppendRequest request, bool is_paused) {
  check(request.term == state_.term, "a follower accepts entries only from the leader of its term");
  if (!awaited_commit_) awaited_commit_ = {request.commit_index, context_.scheduler.get_time()};
  response_.send_time = request.send_time;
  response_.generation = request.generation;
  if (request.superseded_incarnation == state_.incarnation) context_.host.on_superseded();
  has_request_with_stamps_ = request.known_stamps.has_value();
  if (request.known_stamps) {
    state_.merge_stamps(*request.known_stamps, context_.host);
    state_.is_resumed = false;
    stamp_version_ = request.stamp_version;
    response_.newer_stamps = state_.known_stamps.list_newer_entries(*request.known_stamps);
  }
  response_.stamp_version = stamp_version_ == request.stamp_version ? stamp_version_ : 0;
  // An earlier incarnation may have acknowledged the leader's configuration.
  if (request.confirmation && request.confirmation->incarnation == state_.incarnation &&
      response_.stamp_version != 0 && state_.configuration.version >= request.configuration_version)
    confirmation_ = request.confirmation;
  if (is_paused) {
    response_.outcome = AppendOutcome::paused;
    response_.probe_index = std::min(request.previous.index, state_.log.get_last_index());
    respond(true);
    return;
  }
  compare_log(request);
  if (response_.outcome == AppendOutcome::accepted) append_entries(request);
  if (response_.outcome != AppendOutcome::accepted) {
    respond(true);
    return;
  }
  state_.raise_commit_index(std::min(request.commit_index, verified_index_), context_.host);
  state_.replicated_index = request.replicated_index;
  const bool is_durable = get_match_index() == verified_index_;
  if (request.mode == AppendMode::eager) {
    eager_index_ = verified_index_;
    if (state_.log.needs_sync()) context_.host.request_sync();
  }
  if (request.mode == AppendMode::heartbeat || is_durable) respond(request.mode != AppendMode::lazy);
}

void Follower::compare_log(const AppendRequest& request) {
  const RaftLog& log = state_.log;
  const LogPosition previous = request.previous;
  response_.outcome = AppendOutcome::mismatch;
  const bool is_committed = previous.index >= log.get_base().index && previous.index <= state_.commit_index;
  if (is_diverged_ || state_.commit_index > request.last_index || (is_committed && !log.contains(previous))) {
    handle_commit_conflict();
  } else if (previous.index > log.get_last_index()) {
    response_.probe_index = log.get_last_index();
  } else if (previous.index < log.get_base().index && verified_index_ < log.get_base().index) {
    response_.probe_index = log.get_base().index;
  } else if (previous.index < log.get_base().index || log.contains(previous)) {
    response_.outcome = AppendOutcome::accepted;
  } else {
    response_.probe_index = state_.commit_index;
  }
}

void Follower::append_entries(AppendRequest& request) {
  RaftLog& log = state_.log;
  LogIndex index = request.previous.index;
  for (LogEntry& entry : request.entries) {
    ++index;
    if (index <= verified_index_ || log.contains({entry.term, index})) continue;
    if (index <= state_.commit_index) {
      handle_commit_conflict();
      return;
    }
    if (index <= log.get_last_index()) {
      context_.counters.record("raft.log_truncated");
      log.truncate_after(index - 1);
    }
    state_.append_entry(std::move(entry), context_.host);
  }
  verified_index_ = std::max(verified_index_, index);
  check(std::max(verified_index_, state_.commit_index) <= log.get_last_index(),
        "a follower keeps its verified and its committed entries");
}

// Only a recovery election that excluded this server as lost can have dropped entries that it saw committed.
// Without the term gap of such an election, the request was delayed across a restart of this server.
void Follower::handle_commit_conflict() {
  const Term committed_term = state_.log.get_position(state_.commit_index).term;
  if (std::to_underlying(state_.term) < std::to_underlying(committed_term) + (lost_voter_term_gap / 2)) {
    context_.counters.record("raft.outdated_append");
    response_.outcome = AppendOutcome::paused;
    response_.probe_index = state_.commit_index;
    return;
  }
  response_.outcome = AppendOutcome::diverged;
  state_.is_confirmed = false;
  if (!std::exchange(is_diverged_, true)) context_.counters.record("raft.diverged");
}

void Follower::handle_sync() {
  if (get_match_index() > response_.match_index) respond(response_.match_index < eager_index_);
}

bool Follower::needs_snapshot(LogPosition position) const {
  return is_diverged_ || (position.index > verified_index_ && !state_.log.contains(position));
}

void Follower::resume_after_snapshot(LogIndex index) {
  verified_index_ = std::exchange(is_diverged_, false) ? index : std::max(verified_index_, index);
  response_.outcome = AppendOutcome::accepted;
  respond(true);
}

LogIndex Follower::get_match_index() const {
  return std::min(verified_index_, state_.log.get_durable_index());
}

void Follower::respond(bool is_urgent) {
  response_.term = state_.term;
  response_.match_index = get_match_index();
  if (!state_.is_confirmed && !is_diverged_ && confirmation_ &&
      response_.match_index >= confirmation_->index &&
      confirmation_->stamp == state_.known_stamps.get_stamp(state_.self)) {
    state_.accept_confirmation();
    context_.counters.record("raft.confirmed");
  }
  response_.is_confirmed = state_.is_confirmed;
  response_.stamp = state_.stamp;
  response_.uptime.reset();
  if (!state_.is_confirmed || has_request_with_stamps_)
    response_.uptime = context_.scheduler.get_time() - state_.start_time;
  response_.configuration_version = state_.configuration.version;
  context_.host.send(leader_, response_, is_urgent);
  if (awaited_commit_ && response_.outcome == AppendOutcome::accepted &&
      response_.match_index >= awaited_commit_->index) {
    caught_up_time_ = awaited_commit_->time;
    awaited_commit_.reset();
  }
}

}  // namespace fieldlock
