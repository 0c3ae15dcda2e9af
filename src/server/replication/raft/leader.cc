#include "server/replication/raft/leader.h"

#include <absl/container/inlined_vector.h>

#include <functional>

namespace fieldlock {
namespace {

using Phase = FollowerProgress::Phase;

/// Limits the outages that a target which cannot win its elections may cause.
constexpr Duration transfer_backoff = 1s;
constexpr Duration max_transfer_extension = 5s;
/// A follower whose checkpoints pause its appends is caught up only at intervals. A change of membership
/// would starve if it needed all followers of all groups to be caught up at one instant.
constexpr Duration max_caught_up_age = 2s;

StartTimeBounds get_start_time_bounds(const AppendResponse& response, TimePoint arrival_time) {
  if (!response.uptime) return {};
  return {response.send_time - add_drift(*response.uptime), arrival_time - subtract_drift(*response.uptime)};
}

void record_confirmed_process(FollowerProgress& follower, const AppendResponse& response,
                              StartTimeBounds start_time) {
  ConfirmedProcess& process = follower.confirmed_process;
  if (process.incarnation != follower.incarnation) process = {.incarnation = follower.incarnation};
  process.stamp = response.stamp;
  process.start_time = {std::max(process.start_time.earliest, start_time.earliest),
                        std::min(process.start_time.latest, start_time.latest)};
  process.alive_time = std::max(process.alive_time, response.send_time);
}

/// Returns whether the unconfirmed process of `follower`, with `start_time`, must exit instead of a confirmed
/// one.
bool is_superseded(const FollowerProgress& follower, StartTimeBounds start_time,
                   ConfirmationStamp newest_stamp) {
  if (start_time.latest < follower.confirmed_start_bound) return true;
  // The clock drift during a long hang hides the order of two starts. If both processes have run at one time,
  // this one is no restart of the other, so the confirmed one stays unless it is certainly the earlier.
  const ConfirmedProcess& other = follower.confirmed_process;
  return other.incarnation != follower.incarnation && other.stamp == newest_stamp &&
         start_time.latest < other.alive_time && start_time.earliest <= other.start_time.latest &&
         other.start_time.latest != TimePoint::max();
}

}  // namespace

template <class Value>
std::optional<Value> Leader::find_quorum_value(Value own_value, Value FollowerProgress::* field) const {
  const auto find_majority_value = [&](const std::vector<ServerId>& voters,
                                       bool FollowerProgress::* is_included) -> std::optional<Value> {
    absl::InlinedVector<Value, 16> values;
    if (RaftConfiguration::contains_server(voters, state_.self)) values.push_back(own_value);
    for (const FollowerProgress& follower : followers_) {
      if (follower.is_confirmed && follower.*is_included) values.push_back(follower.*field);
    }
    if (values.size() <= voters.size() / 2) return std::nullopt;
    const auto majority_value = values.begin() + (voters.size() / 2);
    std::ranges::nth_element(values, majority_value, std::greater{});
    return *majority_value;
  };
  const RaftConfiguration& configuration = state_.configuration;
  const std::optional<Value> value = find_majority_value(configuration.voters, &FollowerProgress::is_voter);
  if (configuration.outgoing_voters.empty()) return value;
  return std::min(value,
                  find_majority_value(configuration.outgoing_voters, &FollowerProgress::is_outgoing_voter));
}

Leader::Leader(const RaftContext& context, RaftState& state, const Election& election)
    : context_(context),
      state_(state),
      no_op_index_(state.log.get_last_index() + 1),
      configuration_index_(no_op_index_),
      predecessor_contact_bound_(election.get_contact_bound()),
      next_transfer_time_(get_time() + transfer_backoff) {
  update_followers();
  for (FollowerProgress& follower : followers_) {
    const auto vote = election.get_votes().find(follower.server);
    if (vote == election.get_votes().end() || !election.is_restamped(follower.server)) continue;
    follower.incarnation = vote->second.incarnation;
    follower.issued_stamp = ConfirmationStamp{state_.term, 0};
    follower.confirmation_index = no_op_index_;
    follower.is_confirmable = true;
  }
  propose(share_bytes({}));
}

void Leader::update_followers() {
  const RaftConfiguration& configuration = state_.configuration;
  std::erase_if(followers_,
                [&](const FollowerProgress& follower) { return !configuration.is_member(follower.server); });
  for (const auto* servers :
       {&configuration.voters, &configuration.outgoing_voters, &configuration.learners}) {
    for (const ServerId server : *servers) {
      if (server == state_.self || find_follower(server) != nullptr) continue;
      followers_.push_back(
          {.server = server, .sent_index = state_.log.get_last_index(), .last_response_time = get_time()});
    }
  }
  for (FollowerProgress& follower : followers_) {
    follower.is_voter = RaftConfiguration::contains_server(configuration.voters, follower.server);
    follower.is_outgoing_voter =
        RaftConfiguration::contains_server(configuration.outgoing_voters, follower.server);
  }
}

void Leader::reconfigure(RaftConfiguration configuration) {
  quorum_contact_time_ = get_quorum_contact_time();
  state_.configuration = std::move(configuration);
  configuration_index_ = state_.log.get_last_index();
  configuration_time_ = get_time();
  ranking_version_ = 0;
  update_followers();
  const FollowerProgress* target = transfer_target_ ? find_follower(*transfer_target_) : nullptr;
  if (target == nullptr || !target->is_voter) transfer_target_.reset();
  // A later leader may have overwritten what a learner acknowledged, so earlier responses form no new quorum.
  for (FollowerProgress& follower : followers_) {
    follower.is_confirmed = false;
    follower.contact_time = TimePoint::min();
    send_append(follower, AppendMode::heartbeat);
  }
  // A leader that became the sole voter gets no response that would commit its last entries.
  update_quorum();
}

bool Leader::is_configuration_settled() const {
  const RaftConfiguration& configuration = state_.configuration;
  const auto is_ready = [&](ServerId server) {
    const FollowerProgress& follower = *find_follower(server);
    return follower.is_confirmed && follower.phase != Phase::snapshot && is_responsive(follower) &&
           follower.configuration_version >= configuration.version;
  };
  const auto can_commit = [&](ServerId server) {
    if (server == state_.self) return state_.log.get_durable_index() >= configuration_index_;
    const FollowerProgress& follower = *find_follower(server);
    return is_ready(server) && follower.match_index >= configuration_index_ && is_keeping_up(follower);
  };
  // The joint phase cannot be amended, so it begins only if its quorums can commit.
  return is_established_ && configuration.has_quorum(can_commit) &&
         std::ranges::all_of(configuration.learners, is_ready) &&
         (configuration.target_voters.empty() ||
          RaftConfiguration::has_majority(configuration.target_voters, can_commit));
}

bool Leader::is_keeping_up(const FollowerProgress& follower) const {
  return is_caught_up(follower) || get_time() < follower.caught_up_time + max_caught_up_age ||
         (follower.match_index >= state_.log.get_base().index &&
          state_.log.get_byte_count(follower.match_index, state_.log.get_last_index()) <=
              context_.pipeline.max_unacknowledged_bytes);
}

const FollowerProgress* Leader::find_follower(ServerId server) const {
  const auto follower = std::ranges::find(followers_, server, &FollowerProgress::server);
  return follower == followers_.end() ? nullptr : &*follower;
}

LogIndex Leader::get_proposal_limit() const {
  if (transfer_target_ || context_.host.get_backlog() != Backlog::none) return 0;
  const LogIndex limit = state_.commit_index + context_.pipeline.max_in_flight_entry_count;
  return std::min(limit, throttle_.find_proposal_limit(state_.log, get_time()).value_or(limit));
}

std::optional<LogIndex> Leader::find_awaited_match_index() const {
  const std::vector<ServerId>& voters = state_.configuration.target_voters;
  std::vector<LogIndex> indexes;
  for (const ServerId voter : voters) {
    if (voter == state_.self) {
      indexes.push_back(state_.log.get_last_index());
    } else if (const FollowerProgress& follower = *find_follower(voter);
               follower.is_confirmed && is_responsive(follower)) {
      indexes.push_back(follower.match_index);
    }
  }
  std::ranges::sort(indexes, std::greater{});
  std::optional<LogIndex> index;
  if (indexes.size() > voters.size() / 2) index = indexes[voters.size() / 2];
  // Each new leader needs a later index to confirm a learner, so one that falls behind might never be
  // confirmed.
  for (const ServerId learner : state_.configuration.learners) {
    const FollowerProgress& follower = *find_follower(learner);
    if (!follower.is_confirmed && follower.issued_stamp && follower.phase == Phase::streaming &&
        is_responsive(follower))
      index = std::min(index.value_or(follower.match_index), follower.match_index);
  }
  return index;
}

TimePoint Leader::get_quorum_contact_time() const {
  return state_.is_sole_voter() ? get_time() : quorum_contact_time_;
}

TimePoint Leader::get_read_lease_end() const {
  return get_quorum_contact_time() + subtract_drift(context_.timing.promise_duration);
}

bool Leader::is_responsive(const FollowerProgress& follower) const {
  return get_time() < follower.last_response_time + context_.timing.get_silence_timeout();
}

bool Leader::has_responsive_quorum() const {
  return state_.configuration.has_quorum([&](ServerId server) {
    if (server == state_.self) return true;
    const FollowerProgress& follower = *find_follower(server);
    const bool is_unknown = follower.incarnation == Incarnation{};
    return is_responsive(follower) && (follower.is_confirmed || follower.is_confirmable || is_unknown);
  });
}

bool Leader::is_caught_up(const FollowerProgress& follower) const {
  return follower.is_confirmed && follower.phase == Phase::streaming &&
         follower.match_index >= caught_up_index_;
}

bool Leader::is_caught_up(ServerId server) const {
  const FollowerProgress* follower = find_follower(server);
  return follower != nullptr && is_caught_up(*follower) &&
         follower->configuration_version == state_.configuration.version;
}

std::optional<ServerId> Leader::find_voter_with_newer_configuration() const {
  for (const ServerId voter : state_.configuration.voters) {
    const FollowerProgress* follower = find_follower(voter);
    if (follower != nullptr && is_caught_up(*follower) &&
        follower->configuration_version > state_.configuration.version)
      return voter;
  }
  return std::nullopt;
}

void Leader::propose(SharedBytes payload) {
  check(state_.voted_for == state_.self && state_.is_confirmed, "a leader is confirmed and has its own vote");
  context_.ranking.record_proposal(payload->size());
  throttle_.record_proposal(get_time());
  state_.append_entry({state_.term, std::move(payload)}, context_.host);
  if (is_eager_) context_.host.request_sync();
}

void Leader::flush() {
  const bool was_eager = is_eager_;
  select_eager_followers();
  if (is_eager_ && !was_eager) context_.host.request_sync();
  for (FollowerProgress& follower : followers_) send_entries(follower);
  last_flush_time_ = get_time();
  watch_commit();
}

void Leader::select_eager_followers() {
  const FollowerRanking& ranking = context_.ranking;
  if (std::exchange(ranking_version_, ranking.get_version()) != ranking.get_version()) {
    std::ranges::sort(followers_, {},
                      [&](const FollowerProgress& follower) { return ranking.get_rank(follower.server); });
  }
  const auto is_candidate = [&](const FollowerProgress& follower) {
    return follower.is_voter && is_caught_up(follower);
  };
  const auto idle_count = std::ranges::count_if(followers_, [&](const FollowerProgress& follower) {
    return is_candidate(follower) && !ranking.is_hot_leader(follower.server);
  });
  const auto better_count = std::ranges::count_if(followers_, [&](const FollowerProgress& follower) {
    return is_candidate(follower) && !ranking.is_hot_leader(follower.server) &&
           ranking.get_rank(follower.server) < ranking.get_rank(state_.self);
  });
  // A hot leader is too slow to hide a slow sync, and its own sync costs a leader less than another's.
  std::size_t free_slot_count = std::clamp<std::size_t>(
      idle_count + (ranking.is_hot_leader(state_.self) ? 0 : 1), state_.get_quorum_size(),
      state_.get_quorum_size() + context_.pipeline.spare_eager_follower_count);
  if (context_.pipeline.are_all_followers_eager) free_slot_count = followers_.size() + 1;
  is_eager_ = std::cmp_less(better_count, free_slot_count);
  if (is_eager_) --free_slot_count;
  for (FollowerProgress& follower : followers_) {
    const bool is_selected = free_slot_count > 0 && is_candidate(follower);
    if (is_selected) --free_slot_count;
    follower.is_eager = is_selected || !follower.is_confirmed || follower.is_outgoing_voter ||
                        follower.server == transfer_target_;
  }
}

void Leader::send_entries(FollowerProgress& follower) {
  if (follower.phase != Phase::streaming) return;
  const RaftLog& log = state_.log;
  if (follower.sent_index < log.get_base().index) {
    if (follower.sent_index < get_oldest_index()) return follower.reposition(Phase::snapshot, 0);
    if (follower.match_index >= follower.retained_window_index &&
        !std::exchange(follower.is_reading_retained_entries, true))
      context_.host.read_retained_entries(follower.server, follower.sent_index + 1);
    return;
  }
  const PipelineOptions& limits = context_.pipeline;
  while (follower.sent_index < log.get_last_index() &&
         log.get_byte_count(follower.match_index, follower.sent_index) < limits.max_unacknowledged_bytes) {
    std::vector<LogEntry> entries;
    LogIndex end_index = follower.sent_index;
    while (end_index < log.get_last_index() &&
           log.get_byte_count(follower.sent_index, end_index) < limits.max_message_bytes)
      entries.push_back(log.get_entry(++end_index));
    const bool is_catching_up = follower.sent_index < state_.commit_index;
    send_append(follower, follower.is_eager || is_catching_up ? AppendMode::eager : AppendMode::lazy,
                std::move(entries));
    follower.sent_index = end_index;
  }
}

void Leader::send_retained_entries(ServerId server, LogIndex first_index, std::vector<LogEntry> entries) {
  const auto follower = std::ranges::find(followers_, server, &FollowerProgress::server);
  if (follower == followers_.end()) return;
  follower->is_reading_retained_entries = false;
  if (follower->phase == Phase::streaming && follower->sent_index + 1 == first_index && !entries.empty() &&
      follower->sent_index >= get_oldest_index()) {
    context_.counters.record("raft.retained_entries_sent");
    const LogIndex end_index = follower->sent_index + entries.size();
    send_append(*follower, AppendMode::eager, std::move(entries));
    follower->retained_window_index = std::exchange(follower->sent_index, end_index);
  }
  send_entries(*follower);
}

LogIndex Leader::get_oldest_index() const {
  return context_.host.find_retained_base().value_or(state_.log.get_base()).index;
}

void Leader::send_append(FollowerProgress& follower, AppendMode mode, std::vector<LogEntry> entries) {
  const RaftLog& log = state_.log;
  // A follower that rejects the oldest position needs a snapshot.
  if (follower.sent_index < log.get_base().index)
    follower.sent_index = std::max(follower.sent_index, get_oldest_index());
  AppendRequest request{.term = state_.term,
                        .mode = mode,
                        .send_time = get_time(),
                        .generation = follower.generation,
                        .previous = follower.sent_index < log.get_base().index
                                        ? context_.host.get_retained_position(follower.sent_index)
                                        : log.get_position(follower.sent_index),
                        .entries = std::move(entries),
                        .commit_index = state_.commit_index,
                        .last_index = log.get_last_index(),
                        .replicated_index = state_.replicated_index,
                        .configuration_version = state_.configuration.version,
                        .stamp_version = stamp_version_,
                        .superseded_incarnation = follower.superseded_incarnation};
  if (follower.stamp_version != stamp_version_) request.known_stamps = state_.known_stamps.get_entries();
  if (!follower.is_confirmed && follower.is_confirmable && follower.issued_stamp) {
    request.confirmation = {follower.incarnation, follower.confirmation_index, *follower.issued_stamp};
    // The follower may accept it and hang before it responds. A stamp for an earlier process would then end
    // it.
    follower.confirmed_start_bound = std::max(follower.confirmed_start_bound, follower.start_bound);
  }
  context_.host.send(follower.server, std::move(request), mode != AppendMode::lazy);
}

void Leader::send_heartbeats() {
  caught_up_index_ = std::exchange(heartbeat_commit_index_, state_.commit_index);
  if (transfer_target_ && state_.commit_index < state_.log.get_last_index()) extend_transfer();
  if (transfer_target_ && get_time() >= transfer_deadline_) {
    transfer_target_.reset();
    context_.counters.record("raft.transfer_abandoned");
  }
  // Half of what is_keeping_up allows leaves room for the proposals until the next heartbeat.
  throttle_.update(state_.log, find_awaited_match_index(), context_.pipeline.max_unacknowledged_bytes / 2,
                   get_time());
  state_.replicated_index = state_.commit_index;
  for (const FollowerProgress& follower : followers_)
    state_.replicated_index = std::min(state_.replicated_index, follower.match_index);
  for (FollowerProgress& follower : followers_) {
    if (follower.phase != Phase::probing && !is_responsive(follower))
      follower.reposition(Phase::probing, follower.sent_index);
    send_append(follower, AppendMode::heartbeat);
  }
  if (state_.is_sole_voter() && is_established_) context_.host.on_progress();
}

void Leader::handle_response(ServerId server, Incarnation incarnation, const AppendResponse& response) {
  const auto position = std::ranges::find(followers_, server, &FollowerProgress::server);
  if (position == followers_.end()) return;
  FollowerProgress& follower = *position;
  const LogIndex last_index = state_.log.get_last_index();
  if (response.match_index > last_index || response.send_time > get_time()) return;
  if (follower.incarnation != incarnation) reset_incarnation(follower, incarnation);
  follower.last_response_time = get_time();
  follower.match_index = response.match_index;
  follower.configuration_version = response.configuration_version;
  follower.is_confirmed =
      response.is_confirmed && response.stamp_version != 0 && response.send_time >= configuration_time_;
  update_stamps(follower, response);
  if (!state_.is_confirmed) return;
  if (follower.is_confirmed) follower.contact_time = std::max(follower.contact_time, response.send_time);
  if (response.generation == follower.generation) update_phase(follower, response);
  if (is_caught_up(follower)) follower.caught_up_time = get_time();
  update_quorum();
  if (follower.sent_index < last_index) send_entries(follower);
}

void Leader::reset_incarnation(FollowerProgress& follower, Incarnation incarnation) {
  if (follower.incarnation != Incarnation{}) {
    context_.counters.record("raft.follower_restarted");
    follower.reposition(Phase::probing, state_.log.get_last_index());
  }
  follower.incarnation = incarnation;
  follower.contact_time = TimePoint::min();
  follower.caught_up_time = TimePoint::min();
  follower.issued_stamp.reset();
  restart_confirmation(follower);
}

void Leader::update_stamps(FollowerProgress& follower, const AppendResponse& response) {
  StampTable& stamps = state_.known_stamps;
  const auto discount_if_superseded = [&](FollowerProgress& other) {
    if (other.stamp < stamps.get_stamp(other.server)) other.is_confirmed = false;
  };
  follower.stamp = response.stamp;
  follower.stamp_version = response.stamp_version;
  if (state_.merge_stamps(response.newer_stamps, context_.host)) {
    ++stamp_version_;
    std::ranges::for_each(followers_, discount_if_superseded);
  }
  discount_if_superseded(follower);
  const StartTimeBounds start_time = get_start_time_bounds(response, get_time());
  if (response.is_confirmed) {
    if (stamps.merge_entry({follower.server, response.stamp, true})) ++stamp_version_;
    follower.confirmed_start_bound = std::max(follower.confirmed_start_bound, start_time.earliest);
    if (response.stamp == stamps.get_stamp(follower.server))
      record_confirmed_process(follower, response, start_time);
  } else if (is_superseded(follower, start_time, stamps.get_stamp(follower.server))) {
    // A stamp would end the confirmed process.
    follower.superseded_incarnation = follower.incarnation;
  } else if (follower.issued_stamp != stamps.get_stamp(follower.server)) {
    // Each later request carries the stamp, so the quorum that makes the follower confirmable knows it.
    follower.issued_stamp = ConfirmationStamp{state_.term, ++stamp_version_};
    follower.start_bound = start_time.earliest;
    stamps.merge_entry({follower.server, *follower.issued_stamp});
    restart_confirmation(follower);
  }
}

void Leader::restart_confirmation(FollowerProgress& follower) {
  follower.is_confirmable = false;
  follower.confirmation_index = state_.log.get_last_index();
  follower.first_response_time = get_time();
}

void Leader::update_phase(FollowerProgress& follower, const AppendResponse& response) {
  const LogIndex probe_index = std::min(response.probe_index, state_.log.get_last_index());
  const bool is_compacted = response.outcome == AppendOutcome::mismatch && probe_index < get_oldest_index();
  if (response.outcome == AppendOutcome::accepted) {
    follower.phase = Phase::streaming;
    follower.sent_index = std::max(follower.sent_index, follower.match_index);
  } else if (is_compacted || response.outcome == AppendOutcome::diverged) {
    if (follower.phase != Phase::snapshot) follower.reposition(Phase::snapshot, 0);
  } else if (follower.phase != Phase::snapshot || response.outcome == AppendOutcome::mismatch) {
    follower.reposition(Phase::probing, probe_index);
    if (response.outcome == AppendOutcome::mismatch) send_append(follower, AppendMode::heartbeat);
  }
}

void Leader::update_quorum() {
  const bool has_committed = update_commit_index();
  const bool has_contacted = update_contact_time();
  if (is_established_) {
    if (has_committed || has_contacted) context_.host.on_progress();
  } else if (state_.commit_index >= no_op_index_) {
    is_established_ = true;
    context_.host.on_leadership_acquired();
  }
}

bool Leader::update_commit_index() {
  if (state_.commit_index == state_.log.get_last_index()) return false;
  const LogIndex index =
      find_quorum_value(state_.log.get_durable_index(), &FollowerProgress::match_index).value_or(0);
  if (index < no_op_index_ || index <= state_.commit_index) return false;
  check(state_.log.get_position(index).term == state_.term,
        "a leader commits by quorum only an entry of its own term");
  state_.raise_commit_index(index, context_.host);
  if (watch_.index != 0 && index >= watch_.index) finish_commit_watch();
  return true;
}

bool Leader::update_contact_time() {
  const TimePoint time =
      find_quorum_value(get_time(), &FollowerProgress::contact_time).value_or(TimePoint::min());
  if (time <= quorum_contact_time_) return false;
  quorum_contact_time_ = time;
  // No later leader existed when these followers first responded, so this log had every committed entry.
  for (FollowerProgress& follower : followers_) {
    if (follower.incarnation != Incarnation{} && time > follower.first_response_time)
      follower.is_confirmable = true;
  }
  return true;
}

void Leader::watch_commit() {
  if (watch_.index != 0 || state_.commit_index == state_.log.get_last_index()) return;
  watch_ = {state_.log.get_last_index(), last_flush_time_, false,
            Timer{context_.scheduler, last_flush_time_ + context_.ranking.get_hedge_delay(),
                  [this] { hedge_commit(); }}};
}

void Leader::hedge_commit() {
  if (is_eager_ && std::ranges::all_of(followers_, &FollowerProgress::is_eager)) return;
  context_.counters.record("raft.commit_hedged");
  watch_.is_hedged = true;
  if (state_.log.needs_sync()) context_.host.request_sync();
  for (FollowerProgress& follower : followers_) {
    if (!follower.is_eager && follower.phase == Phase::streaming) send_append(follower, AppendMode::eager);
  }
}

void Leader::finish_commit_watch() {
  context_.ranking.record_commit_latency(get_time() - watch_.send_time);
  for (const FollowerProgress& follower : followers_) {
    if (watch_.is_hedged && follower.is_eager && follower.match_index < watch_.index)
      context_.ranking.demote(follower.server);
  }
  watch_ = {};
  watch_commit();
}

void Leader::prepare_transfer(ServerId target) {
  if (!is_established_ || transfer_target_ || get_time() < next_transfer_time_) return;
  transfer_target_ = target;
  transfer_start_time_ = get_time();
  extend_transfer();
  FollowerProgress& follower = *std::ranges::find(followers_, target, &FollowerProgress::server);
  follower.is_eager = true;
  send_append(follower, AppendMode::eager);
}

// The target's disk may be as slow as the quorum's, so it gets the time that the commit has taken once more.
void Leader::extend_transfer() {
  transfer_deadline_ = get_time() + context_.timing.heartbeat_interval +
                       context_.timing.promise_duration / 4 +
                       std::min(get_time() - transfer_start_time_, max_transfer_extension);
  next_transfer_time_ = transfer_deadline_ + transfer_backoff;
}

std::optional<ServerId> Leader::find_ready_transfer_target() const {
  if (!transfer_target_ || state_.commit_index < state_.log.get_last_index()) return std::nullopt;
  const auto follower = std::ranges::find(followers_, *transfer_target_, &FollowerProgress::server);
  return follower->is_confirmed && follower->match_index == state_.commit_index ? transfer_target_
                                                                                : std::nullopt;
}

}  // namespace fieldlock
