#include "server/replication/raft/raft_group.h"

namespace fieldlock {
namespace {

/// Covers the difference between the times at which the eager and the lazy followers last heard the leader.
constexpr Duration election_margin = 20ms;
/// For this long after its start wait, an unconfirmed voter leaves the elections to any better candidate.
constexpr Duration start_yield_duration = 5s;
/// A candidate repeats its requests this often in a ballot duration, which renews the votes for it.
constexpr int vote_requests_per_ballot = 4;
/// A candidate that was refused or overtaken awaits other votes for this many times the sync of its own. A
/// voter needs up to two syncs, and its disk may be slower.
constexpr int pending_vote_sync_count = 4;

}  // namespace

bool RaftGroup::is_bound_by_promise(const VoteRequest& request) const {
  return request.kind != ElectionKind::transfer &&
         (leader_ || get_time() < leader_contact_time_ + context_.timing.promise_duration);
}

bool RaftGroup::is_repeated(ServerId server, Incarnation incarnation, const VoteRequest& request) const {
  return request.kind != ElectionKind::pre_vote && granted_vote_ && granted_vote_->candidate == server &&
         granted_vote_->incarnation == incarnation && granted_vote_->term == request.term &&
         request.send_time > granted_vote_->request_time && state_.term == request.term && !follower_ &&
         request.configuration_version >= state_.configuration.version;
}

VoteResponse RaftGroup::make_vote_response(Incarnation candidate_incarnation, Term election_term,
                                           ElectionKind kind, TimePoint request_time, bool is_granted) const {
  return {state_.term,
          election_term,
          kind,
          is_granted,
          state_.is_confirmed,
          get_time() - leader_contact_time_,
          lost_servers_,
          state_.is_rebuilding,
          candidate_incarnation,
          state_.stamp,
          state_.known_stamps.get_entries(),
          request_time,
          false,
          unsynced_vote_count_ > 0};
}

void RaftGroup::sync_vote(Action on_synced) {
  ++unsynced_vote_count_;
  context_.host.request_sync();
  context_.host.call_when_synced([this, on_synced = std::move(on_synced)]() mutable {
    --unsynced_vote_count_;
    on_synced();
  });
}

void RaftGroup::restamp_voters(const std::vector<ServerId>& voters) {
  for (const ServerId voter : voters) state_.merge_stamps({{voter, {state_.term, 0}}}, context_.host);
}

void RaftGroup::handle_vote_request(ServerId server, Incarnation incarnation, const VoteRequest& request) {
  if (is_repeated(server, incarnation, request)) {
    granted_vote_->request_time = request.send_time;
    VoteResponse response = make_vote_response(incarnation, request.term, request.kind, request.send_time,
                                               granted_vote_->is_durable);
    response.is_pending = !granted_vote_->is_durable;
    context_.host.send(server, std::move(response), true);
    return;
  }
  const bool is_pre_vote = request.kind == ElectionKind::pre_vote;
  // No vote is repeated for another incarnation: a candidate with an old disk may already have led this term.
  const bool is_term_open =
      request.term > state_.term || (!is_pre_vote && request.term == state_.term && !state_.voted_for);
  // With slow disks, each election would otherwise be overtaken by the next before its votes are durable.
  const bool is_voting = is_pre_vote && unsynced_vote_count_ > 0;
  const bool is_granted = is_term_open && !is_voting && !is_bound_by_promise(request) &&
                          request.configuration_version >= state_.configuration.version &&
                          request.last_position >= state_.log.get_last_position();
  if (is_pre_vote || !is_granted) {
    if (is_granted) yield_to_better_candidate(server, request.last_position);
    context_.host.send(
        server, make_vote_response(incarnation, request.term, request.kind, request.send_time, is_granted),
        true);
    return;
  }
  check(request.term > state_.term || (!leader_ && !follower_),
        "no vote is granted in a term whose leader is known");
  enter_term(request.term, server);
  restamp_voters(request.restamped_voters);
  set_election_deadline(get_time() + context_.timing.ballot_duration + get_preference_delay());
  granted_vote_ = {server, incarnation, request.term, request.send_time};
  sync_vote([this, server, incarnation, term = request.term, kind = request.kind] {
    if (state_.term != term) return;
    granted_vote_->is_durable = true;
    reset_election_timeout();
    context_.host.send(server, make_vote_response(incarnation, term, kind, granted_vote_->request_time, true),
                       true);
  });
}

// Candidates whose pre-votes overlap would split the election. A confirmed voter postpones each attempt only
// once, because the better candidate may be unable to receive.
void RaftGroup::yield_to_better_candidate(ServerId server, LogPosition last_position) {
  if (last_position == state_.log.get_last_position() &&
      state_.get_preference_index(server) > state_.get_preference_index(state_.self))
    return;
  if (election_ && election_->get_kind() == ElectionKind::pre_vote) election_.reset();
  const Duration promise = context_.timing.promise_duration;
  if (!state_.is_confirmed && get_time() < start_wait_end_ + start_yield_duration) {
    set_election_deadline(std::max(election_deadline_, get_time() + promise + get_preference_delay()));
  } else if (!std::exchange(has_yielded_, true)) {
    set_election_deadline(std::max(election_deadline_, get_time() + promise / 8));
  }
}

void RaftGroup::handle_vote_response(ServerId server, Incarnation incarnation, const VoteResponse& response) {
  if (response.is_voting) voting_peer_time_ = get_time();
  if (response.term > state_.term) {
    enter_term(response.term, std::nullopt);
    return;
  }
  if (!election_ || election_->get_term() != response.election_term ||
      election_->get_kind() != response.kind ||
      get_time() >= response.request_time + context_.timing.ballot_duration ||
      response.candidate_incarnation != state_.incarnation || !state_.configuration.can_vote(server))
    return;
  state_.merge_stamps(response.known_stamps, context_.host);
  if (response.is_granted) {
    election_->add_vote(server, incarnation, response, get_time());
    conclude_election();
    return;
  }
  election_->require_vote(server);
  if (response.kind == ElectionKind::pre_vote) return;
  if (response.is_pending) {
    set_election_deadline(std::max(
        election_deadline_, std::min(get_time() + context_.timing.ballot_duration, pending_vote_deadline_)));
    return;
  }
  // The next term may win the vote that was refused, so a voter with a hung disk must not prolong this one.
  pending_vote_deadline_ =
      std::min(pending_vote_deadline_, get_time() + (pending_vote_sync_count * own_vote_sync_duration_));
  set_election_deadline(
      std::min(election_deadline_, std::max(pending_vote_deadline_, get_time() + draw_retry_delay())));
}

void RaftGroup::start_pre_vote() {
  has_yielded_ = false;
  set_election_deadline(get_time() + draw_retry_delay());
  if (is_installing_snapshot() || unsynced_vote_count_ > 0) return;
  // The follower role stays, so that a late heartbeat does not interrupt a snapshot or a confirmation.
  request_votes(Term{std::to_underlying(state_.term) + 1}, ElectionKind::pre_vote, true);
}

void RaftGroup::start_election(ElectionKind kind, bool may_exclude_lost_voters,
                               std::vector<ServerId> restamped_voters) {
  const Term term{std::to_underlying(state_.term) + (may_exclude_lost_voters ? lost_voter_term_gap : 1)};
  context_.counters.record("raft.election_started");
  enter_term(term, state_.self);
  set_election_deadline(TimePoint::max());
  sync_vote([this, term, kind, may_exclude_lost_voters, voters = std::move(restamped_voters),
             start_time = get_time()] {
    const Duration duration = get_time() - start_time;
    own_vote_sync_duration_ = std::min(duration, std::exchange(last_vote_sync_duration_, duration));
    yield_deadline_ = get_time() + (pending_vote_sync_count * own_vote_sync_duration_);
    if (election_deadline_ == TimePoint::max())
      set_election_deadline(get_time() + context_.timing.ballot_duration);
    if (state_.term == term && state_.voted_for == state_.self)
      request_votes(term, kind, may_exclude_lost_voters, voters);
  });
}

void RaftGroup::request_votes(Term term, ElectionKind kind, bool may_exclude_lost_voters,
                              const std::vector<ServerId>& restamped_voters) {
  if (!state_.configuration.can_vote(state_.self)) return;
  restamp_voters(restamped_voters);
  Election& election = election_.emplace(state_, term, kind, restamped_voters);
  pending_vote_deadline_ = TimePoint::max();
  if (!may_exclude_lost_voters) {
    for (const ServerId voter : state_.configuration.get_all_voters()) election.require_vote(voter);
  }
  send_vote_requests();
  election.add_vote(state_.self, state_.incarnation,
                    make_vote_response(state_.incarnation, term, kind, get_time(), true), get_time());
  conclude_election();
}

void RaftGroup::send_vote_requests() {
  const VoteRequest request{election_->get_term(),
                            election_->get_kind(),
                            state_.log.get_last_position(),
                            state_.configuration.version,
                            election_->get_restamped_voters(),
                            get_time()};
  for (const ServerId voter : state_.configuration.get_all_voters()) {
    if (voter != state_.self) context_.host.send(voter, request, true);
  }
  vote_request_timer_.cancel();
  if (request.kind == ElectionKind::pre_vote) return;
  vote_request_timer_ = {context_.scheduler, context_.timing.ballot_duration / vote_requests_per_ballot,
                         [this] {
                           if (election_) send_vote_requests();
                         }};
}

// A candidate sends no request while it syncs its own vote. Losers that tried again at once would take turns
// in overtaking each other.
bool RaftGroup::must_yield_to_slow_election() const {
  return get_time() < yield_deadline_ &&
         get_time() < voting_peer_time_ + context_.timing.ballot_duration + context_.timing.promise_duration;
}

void RaftGroup::conclude_election() {
  if (!election_) return;
  election_->expire_votes(get_time() - context_.timing.ballot_duration);
  if (!election_->is_won()) return;
  const bool excludes_lost_voters = election_->excludes_lost_voters();
  if (election_->get_kind() == ElectionKind::pre_vote) {
    if (must_yield_to_slow_election()) return;
    start_election(ElectionKind::vote, excludes_lost_voters, election_->list_voters_to_restamp());
    return;
  }
  if (excludes_lost_voters) context_.counters.record("raft.lost_voters_excluded");
  context_.counters.record(election_->has_confirmed_quorum() ? "raft.election_won"
                                                             : "raft.recovery_election_won");
  check(election_->get_term() == state_.term && !leader_ && !follower_,
        "an election is won in the current term, which has no other leader");
  state_.accept_confirmation();
  last_vote_sync_duration_ = {};
  leader_ = std::make_unique<Leader>(context_, state_, *election_);
  election_.reset();
  set_election_deadline(TimePoint::max());
  leader_->flush();
}

// A hot leader follows the other voters, because two hot shards would overload its thread.
std::ptrdiff_t RaftGroup::get_candidate_index() const {
  const auto get_order = [&](ServerId voter, std::size_t index) {
    return std::pair{index > 0 && context_.ranking.is_hot_leader(voter), index};
  };
  const std::vector<ServerId>& voters = state_.configuration.voters;
  const auto own_order = get_order(state_.self, state_.get_preference_index(state_.self));
  std::ptrdiff_t earlier_count = 0;
  for (std::size_t index = 0; index < voters.size(); ++index)
    earlier_count += get_order(voters[index], index) < own_order ? 1 : 0;
  return earlier_count;
}

Duration RaftGroup::get_preference_delay() const {
  const Duration promise = context_.timing.promise_duration;
  const auto voter_count = static_cast<Duration::rep>(state_.configuration.voters.size());
  const auto index = get_candidate_index();
  return (promise / 2 / std::max<Duration::rep>(voter_count, 4) * index) +
         (context_.host.is_slow() ? promise / 2 : Duration{});
}

Duration RaftGroup::draw_retry_delay() {
  const Duration::rep promise = context_.timing.promise_duration.count();
  return Duration{std::uniform_int_distribution<Duration::rep>{promise / 4, promise / 2}(context_.random)};
}

void RaftGroup::reset_election_timeout() {
  has_yielded_ = false;
  set_election_deadline(get_time() + context_.timing.promise_duration + election_margin +
                        get_preference_delay());
}

// Every append postpones the deadline, so the timer is replaced only when it expires or is too late.
void RaftGroup::set_election_deadline(TimePoint deadline) {
  election_deadline_ = deadline;
  if (deadline >= election_timer_deadline_) return;
  election_timer_deadline_ = deadline;
  election_timer_ = {context_.scheduler, deadline, [this] {
                       election_timer_deadline_ = TimePoint::max();
                       if (get_time() >= election_deadline_) {
                         start_pre_vote();
                       } else {
                         set_election_deadline(election_deadline_);
                       }
                     }};
}

}  // namespace fieldlock
