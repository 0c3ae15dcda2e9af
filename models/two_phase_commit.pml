/* One transaction with two participants. The coordinator and each participant may fail over once, and the
 * deposed leaders keep running. Follows src/server/transaction/{coordinator,participant}.cc. */
#include "common.pml"

hidden byte applied_at_most_once, applied_only_if_decided, commit_is_never_lost;

mtype = { running, proposed, committed, ended, prepare, commit, abort };

/* The coordinator's first leader, its successor, and its log. */
mtype first_leader = running;
bool has_successor, has_decision_row, is_decided, has_vote[2];

/* Messages from one server are lost, but never reordered. Each carries the participant's term. */
chan from_first_leader[2] = [2] of { mtype, bit };
chan from_successor[2] = [1] of { mtype, bit };

typedef Participant {
  bit term;
  bool is_prepared, is_durably_prepared;
  byte apply_count, durable_apply_count;
  bool is_term_ended;  /* Participant::ended_terms_ */
  bool owes_vote, owes_acknowledgement;
  bool has_voted, has_acknowledged;  /* The reply may arrive at any later time. */
  bool has_unaware_old_leader        /* A deposed leader that never saw the transaction. */
};
Participant participants[2];
mtype kind;
bit term;

inline handle_request(index, is_restored) {
  if
  :: term != participants[index].term ->
#ifdef ACKNOWLEDGE_WITHOUT_LEASE
    WHEN(kind == commit && participants[index].has_unaware_old_leader, participants[index].has_acknowledged = true);
#endif
    skip
  :: term == participants[index].term && kind == prepare ->
    WHEN(!participants[index].is_term_ended,
         participants[index].is_prepared = true; participants[index].owes_vote = true);
#ifdef VOTE_BEFORE_COMMIT
    participants[index].has_voted = true
#endif
  :: term == participants[index].term && kind == commit ->
#ifndef ACCEPT_ENDED_TERM
    WHEN(is_restored, participants[index].is_term_ended = true);
#endif
    WHEN(participants[index].is_prepared, participants[index].apply_count++);
    participants[index].is_prepared = false; participants[index].owes_acknowledgement = true;
#ifdef ACKNOWLEDGE_BEFORE_COMMIT
    participants[index].has_acknowledged = true;
#endif
    REQUIRE(applied_at_most_once, participants[index].apply_count <= 1);
    REQUIRE(applied_only_if_decided, is_decided)
  :: term == participants[index].term && kind == abort -> participants[index].is_prepared = false
  fi;
  kind = 0; term = 0
}

inline commit_log(participant) {
  participant.is_durably_prepared = participant.is_prepared;
  participant.durable_apply_count = participant.apply_count;
  participant.has_voted = participant.has_voted || participant.owes_vote;
  participant.has_acknowledged = participant.has_acknowledged || participant.owes_acknowledgement;
  participant.owes_vote = false; participant.owes_acknowledgement = false
}

inline fail_over(participant) {
  participant.term = 1;
  participant.has_unaware_old_leader = !participant.is_prepared && participant.apply_count == 0;
  participant.is_prepared = participant.is_durably_prepared;
  participant.apply_count = participant.durable_apply_count;
  participant.is_term_ended = false; participant.owes_vote = false; participant.owes_acknowledgement = false
}

#ifdef PRESUME_ABORT_WHILE_RUNNING
#define IS_PRESUMED_ABORTED (first_leader != committed)
#else
#define IS_PRESUMED_ABORTED (first_leader == ended)
#endif

/* An abort is a FinishRequest or the answer to an inquiry. The successor's route may be outdated. */
#define PARTICIPANT_STEPS(index) \
  :: d_step { first_leader == running && !has_vote[index] && nfull(from_first_leader[index]) -> \
       from_first_leader[index] ! prepare, participants[index].term } \
  :: d_step { first_leader == running && participants[index].has_voted -> has_vote[index] = true } \
  :: d_step { first_leader == committed && nfull(from_first_leader[index]) -> \
       from_first_leader[index] ! commit, participants[index].term } \
  :: d_step { IS_PRESUMED_ABORTED && nfull(from_first_leader[index]) -> \
       from_first_leader[index] ! abort, participants[index].term } \
  :: d_step { has_successor && nfull(from_successor[index]) -> \
       from_successor[index] ! (has_decision_row -> commit : abort), participants[index].term } \
  :: d_step { has_successor && has_decision_row && nfull(from_successor[index]) -> \
       from_successor[index] ! commit, 0 } \
  :: d_step { from_first_leader[index] ? kind, term; handle_request(index, false) } \
  :: d_step { from_successor[index] ? kind, term; handle_request(index, true) } \
  :: d_step { from_first_leader[index] ? _, _ } \
  :: d_step { from_successor[index] ? _, _ } \
  :: d_step { commit_log(participants[index]) } \
  :: d_step { participants[index].term == 0 -> fail_over(participants[index]) }
#define ARE_ALL_ACKNOWLEDGED (participants[0].has_acknowledged && participants[1].has_acknowledged)

active proctype system() {
  do
  PARTICIPANT_STEPS(0)
  PARTICIPANT_STEPS(1)
  :: d_step { first_leader == running -> first_leader = ended }
  :: d_step { first_leader == running && has_vote[0] && has_vote[1] -> first_leader = proposed }
  :: d_step { first_leader == proposed && !has_successor && !is_decided ->
       is_decided = true; has_decision_row = true }
  :: d_step { first_leader == proposed && is_decided -> first_leader = committed }
  :: d_step { first_leader == committed && ARE_ALL_ACKNOWLEDGED -> first_leader = ended }
  :: d_step { !has_successor -> has_successor = true }
  :: d_step { has_decision_row && ARE_ALL_ACKNOWLEDGED -> has_decision_row = false;
       REQUIRE(commit_is_never_lost,
               participants[0].durable_apply_count == 1 && participants[1].durable_apply_count == 1) }
  od
}
