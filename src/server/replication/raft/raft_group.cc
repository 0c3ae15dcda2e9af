#include "server/replication/raft/raft_group.h"

#include "common/base/overloaded.h"

namespace fieldlock {
namespace {

/// Lets the replies to the last committed entries leave before leadership ends.
constexpr Duration transfer_delay = 1ms;

}  // namespace

RaftGroup::RaftGroup(const RaftContext& context, RaftState state)
    : context_(context),
      state_(std::move(state)),
      // A sole voter waits too: its promises may date from the previous configuration, or its own be
      // outdated.
      start_wait_end_(get_time() + context.timing.get_start_wait()),
      leader_contact_time_(get_time()) {
  state_.start_time = get_time();
  state_.log.begin_sync();
  state_.log.finish_sync();
  state_.commit_index = state_.log.get_base().index;
  state_.is_confirmed = false;
  // The other voters let the preferred one repeat the requests that they ignored during their start wait.
  const bool is_preferred = state_.configuration.voters.front() == state_.self;
  set_election_deadline(start_wait_end_ + get_preference_delay() +
                        (is_preferred ? Duration{} : context.timing.promise_duration));
}

bool RaftGroup::is_following(ServerId server, Term term) const {
  return follower_ && follower_->get_leader() == server && state_.term == term;
}

bool RaftGroup::is_awaiting_recovery() const {
  return !leader_ && state_.configuration.can_vote(state_.self) &&
         get_time() >= std::max(start_wait_end_, leader_contact_time_ + 2 * context_.timing.promise_duration);
}

void RaftGroup::reconfigure(RaftConfiguration configuration) {
  // The votes so far were requested for the previous quorums.
  if (election_) set_election_deadline(std::min(election_deadline_, get_time() + draw_retry_delay()));
  election_.reset();
  if (!configuration.can_vote(state_.self) && leader_) end_role();
  // If the group later starts again without data, its terms do too, and these stamps would outdate its new
  // ones.
  if (!configuration.is_member(state_.self) && !state_.configuration.is_member(state_.self)) {
    end_role();
    state_.is_confirmed = false;
    state_.stamp = {};
    state_.known_stamps = {};
  }
  if (leader_) {
    leader_->reconfigure(std::move(configuration));
  } else {
    state_.configuration = std::move(configuration);
  }
}

void RaftGroup::receive(ServerId server, Incarnation incarnation, RaftMessage message) {
  if (get_time() < start_wait_end_ || server == state_.self) return;
  std::visit(
      Overloaded{[&](AppendRequest& request) { handle_append_request(server, std::move(request)); },
                 [&](AppendResponse& response) { handle_append_response(server, incarnation, response); },
                 [&](VoteRequest& request) { handle_vote_request(server, incarnation, request); },
                 [&](VoteResponse& response) { handle_vote_response(server, incarnation, response); },
                 [&](TransferRequest& request) { handle_transfer_request(server, request); },
                 [&](TermNotice& notice) {
                   if (notice.term > state_.term) enter_term(notice.term, std::nullopt);
                 }},
      message);
}

void RaftGroup::handle_append_request(ServerId server, AppendRequest request) {
  if (request.term < state_.term) {
    context_.host.send(server, TermNotice{state_.term}, true);
    return;
  }
  if (!is_following(server, request.term)) {
    check(request.term > state_.term || (!leader_ && !follower_), "a term has one leader");
    // Recording a vote for the leader keeps a voter that forgot its own from voting again in this term.
    enter_term(request.term, server);
    follower_.emplace(context_, state_, server);
    has_had_leader_ = true;
  }
  election_.reset();
  leader_contact_time_ = get_time();
  last_vote_sync_duration_ = {};
  reset_election_timeout();
  if (!lost_servers_.empty() && state_.log.get_position(state_.commit_index).term == request.term)
    lost_servers_.clear();
  follower_->handle_append(
      std::move(request), is_installing_snapshot() || context_.host.get_backlog() == Backlog::blocks_appends);
}

void RaftGroup::handle_append_response(ServerId server, Incarnation incarnation,
                                       const AppendResponse& response) {
  if (!leader_ || response.term != state_.term) return;
  leader_->handle_response(server, incarnation, response);
  if (!state_.is_confirmed) return end_role();
  schedule_transfer();
}

void RaftGroup::handle_transfer_request(ServerId server, const TransferRequest& request) {
  if (is_following(server, request.term) && state_.is_confirmed && !is_installing_snapshot() &&
      state_.configuration.can_vote(state_.self))
    start_election(ElectionKind::transfer, false);
}

void RaftGroup::schedule_transfer() {
  if (!leader_->find_ready_transfer_target() || transfer_timer_.is_pending()) return;
  transfer_timer_ = {context_.scheduler, transfer_delay, [this] {
                       const std::optional<ServerId> target = leader_->find_ready_transfer_target();
                       if (!target) return;
                       end_role();
                       context_.counters.record("raft.transfer_started");
                       context_.host.send(*target, TransferRequest{state_.term}, true);
                     }};
}

void RaftGroup::tick() {
  if (!leader_) return;
  if (!leader_->has_responsive_quorum()) {
    context_.counters.record("raft.quorum_lost");
    end_role();
    return;
  }
  if (leader_->is_established()) lost_servers_.clear();
  leader_->send_heartbeats();
}

void RaftGroup::finish_sync() {
  state_.log.finish_sync();
  if (follower_ && !is_installing_snapshot()) follower_->handle_sync();
  if (leader_) {
    leader_->update_quorum();
    schedule_transfer();
  }
}

void RaftGroup::enter_term(Term term, std::optional<ServerId> voted_for) {
  check(term >= state_.term, "the term never decreases");
  check(term > state_.term || voted_for, "a vote is not withdrawn within its term");
  end_role();
  if (term == state_.term && voted_for == state_.voted_for) return;
  state_.term = term;
  state_.voted_for = voted_for;
  context_.host.write_vote(term, voted_for);
}

void RaftGroup::end_role() {
  follower_.reset();
  election_.reset();
  if (!leader_) return;
  if (leader_->is_established()) context_.host.on_leadership_lost();
  leader_contact_time_ = std::max(leader_contact_time_, leader_->get_quorum_contact_time());
  leader_.reset();
  transfer_timer_.cancel();
  reset_election_timeout();
}

void RaftGroup::resume_confirmation(ConfirmationStamp stamp, const std::vector<ServerStamp>& known_stamps) {
  if (!can_resume_confirmation() || state_.known_stamps.get_stamp(state_.self) > stamp) return;
  state_.merge_stamps(known_stamps, context_.host);
  state_.accept_confirmation();
  state_.is_resumed = true;
  context_.counters.record("raft.confirmation_resumed");
}

void RaftGroup::declare_lost(ServerId server) {
  if (!is_declared_lost(server)) lost_servers_.push_back(server);
}

bool RaftGroup::is_declared_lost(ServerId server) const {
  return std::ranges::count(lost_servers_, server) != 0;
}

void RaftGroup::handle_server_heard(ServerId server) {
  std::erase(lost_servers_, server);
  if (election_) election_->require_vote(server);
}

bool RaftGroup::offer_snapshot(LogPosition position) {
  if (!follower_ || is_installing_snapshot()) return false;
  if (follower_->needs_snapshot(position)) return true;
  follower_->resume_after_snapshot(position.index);
  return false;
}

void RaftGroup::begin_snapshot_installation() {
  installation_term_ = state_.term;
  election_.reset();
}

void RaftGroup::begin_log_removal() {
  end_role();
  state_.is_confirmed = false;
  begin_snapshot_installation();
}

void RaftGroup::finish_snapshot_installation(LogPosition position) {
  check(!leader_, "a snapshot never replaces the log of a leader");
  state_.log = RaftLog{position};
  state_.commit_index = position.index;
  // The leader of a later term verifies the new log by itself.
  if (std::exchange(installation_term_, std::nullopt) == state_.term && follower_)
    follower_->resume_after_snapshot(position.index);
}

}  // namespace fieldlock
