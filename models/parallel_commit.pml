/* One transaction that commits in one round, with two participants. The coordinator fails over twice and each
 * participant once, and deposed coordinators keep running. A request that was sent can arrive at any later time,
 * any number of times. Follows src/server/transaction/{transaction,coordinator,participant}.cc. */
#include "common.pml"

hidden byte applied_at_most_once, outcome_is_unique, permitted_at_commit, gather_is_fresh;

mtype = { idle, running, committing, aborting, committed, aborted, no_row, staged, decided, yes, no };

/* The coordinator's shard: the state of each leader, the current one, and the committed row. */
mtype leaders[3] = idle;
byte current_leader;
mtype row = no_row;
bool is_stage_committed, is_acknowledged;
/* Some client or shard has acted on that outcome. */
bool has_commit_effect, has_abort_effect;

typedef Participant {
  bit term;
  bool has_prepare_copy[2];  /* By the term that it addresses. */
  bool is_prepared, is_durably_prepared, is_applied, is_durably_applied, is_barred, is_durably_barred;
  bool owes_vote, has_voted_yes, has_voted_no;
  mtype answers[3]           /* The vote that leader 0 accepted, and the answers to each successor. */
};
Participant participants[2];
#define P participants[index]

bool is_permitted = true, has_read_after_chmod;
bool is_gathering, must_include;
bool has_old_snapshot;  /* Participant 0 has a snapshot of its last committed entry, without the transaction. */

inline record_outcome(effect) {
  effect = true;
  REQUIRE(outcome_is_unique, !(has_commit_effect && has_abort_effect));
  REQUIRE(permitted_at_commit, !(has_commit_effect && has_read_after_chmod))
}

inline commit_log(index) {
  WHEN(index == 0, has_old_snapshot = !P.is_applied);
  P.is_durably_prepared = P.is_prepared; P.is_durably_applied = P.is_applied;
  P.has_voted_yes = P.has_voted_yes || P.owes_vote; P.owes_vote = false
}

inline handle_prepare(index) {
  if
  :: P.is_barred -> P.has_voted_no = true
#ifndef SKIP_PERMISSION_CHECK
  :: !P.is_barred && !P.is_prepared && !is_permitted -> P.has_voted_no = true
#endif
  :: else -> P.is_prepared = true; P.owes_vote = true
  fi
}

/* The answer follows the commit of the bar, which commits all earlier records too. */
inline handle_resolve(index, leader) {
#ifdef BAR_ONLY_IF_MISSING
  P.is_barred = P.is_barred || !P.is_prepared;
#else
  P.is_barred = true;
#endif
#ifndef VOLATILE_BAR
  P.is_durably_barred = P.is_barred;
#endif
#ifndef RESOLVE_BEFORE_COMMIT
  commit_log(index);
#endif
  P.answers[leader] = (P.is_prepared -> yes : no)
}

inline handle_finish(index, leader) {
  /* Messages of one server are not reordered. A successor's commit ends the term in memory. */
  WHEN(leader == 0, P.has_prepare_copy[0] = false; P.has_prepare_copy[1] = false);
  if
  :: leaders[leader] == committed ->
    WHEN(leader != 0, P.is_barred = true);
    REQUIRE(applied_at_most_once, !(P.is_prepared && P.is_applied));
    WHEN(!P.is_prepared && !P.is_applied, record_outcome(has_abort_effect));
#ifndef KEEP_SNAPSHOT
    WHEN(index == 0, has_old_snapshot = false);
#endif
    P.is_applied = true
  :: else -> WHEN(P.is_prepared && !P.is_applied, record_outcome(has_abort_effect))
  fi;
  P.is_prepared = false
}

inline fail_over(index) {
  P.term = 1; P.has_prepare_copy[0] = false; P.owes_vote = false;
  P.is_prepared = P.is_durably_prepared; P.is_applied = P.is_durably_applied; P.is_barred = P.is_durably_barred
}

inline end_round(leader, state) {
  leaders[leader] = state; participants[0].answers[leader] = 0; participants[1].answers[leader] = 0
}

inline end_gather() {
  REQUIRE(gather_is_fresh, !must_include || (participants[0].is_applied && !has_old_snapshot));
  is_gathering = false; must_include = false
}

#define IS_ASKING(index, leader) (leaders[leader] == running && participants[index].answers[leader] == 0)
#define ARE_ALL_PREPARED(leader) (participants[0].answers[leader] == yes && participants[1].answers[leader] == yes)
#define IS_ANY_REFUSED(leader) (participants[0].answers[leader] == no || participants[1].answers[leader] == no)
#define HAS_OUTCOME(leader) (leaders[leader] == committed || leaders[leader] == aborted)

#ifdef ACKNOWLEDGE_BEFORE_STAGE
#define MAY_ACKNOWLEDGE true
#else
#define MAY_ACKNOWLEDGE is_stage_committed
#endif
#ifdef VOLATILE_ABORT
#define FIRST_ABORT_STATE aborted
#else
#define FIRST_ABORT_STATE aborting
#endif
#ifdef DEPOSED_SUCCESSOR_ABORTS
#define LATER_ABORT_STATE aborted
#else
#define LATER_ABORT_STATE aborting
#endif
#if defined(PENDING_WITHOUT_LEASE)
#define IS_REPORTED_PENDING (leaders[0] == running)
#elif defined(PENDING_UNTIL_DECISION)
#define IS_REPORTED_PENDING (current_leader == 0 && row != decided)
#else
#define IS_REPORTED_PENDING (current_leader == 0 && leaders[0] == running)
#endif

#define PARTICIPANT_STEPS(index) \
  :: d_step { IS_ASKING(index, 0) -> participants[index].has_prepare_copy[participants[index].term] = true } \
  :: d_step { participants[index].has_prepare_copy[participants[index].term] -> handle_prepare(index) } \
  :: d_step { IS_ASKING(index, 0) && participants[index].has_voted_yes -> participants[index].answers[0] = yes } \
  :: d_step { IS_ASKING(index, 0) && participants[index].has_voted_no -> participants[index].answers[0] = no } \
  :: d_step { IS_ASKING(index, 1) -> handle_resolve(index, 1) } \
  :: d_step { IS_ASKING(index, 2) -> handle_resolve(index, 2) } \
  :: d_step { HAS_OUTCOME(0) -> handle_finish(index, 0) } \
  :: d_step { HAS_OUTCOME(1) -> handle_finish(index, 1) } \
  :: d_step { HAS_OUTCOME(2) -> handle_finish(index, 2) } \
  :: d_step { commit_log(index) } \
  :: d_step { participants[index].term == 0 -> fail_over(index) }

/* Only the current leader's records commit. */
#define LEADER_STEPS(leader) \
  :: d_step { current_leader == leader && leaders[leader] == committing -> \
       row = decided; leaders[leader] = committed; is_acknowledged = true; record_outcome(has_commit_effect) } \
  :: d_step { current_leader == leader && leaders[leader] == aborting -> row = no_row; leaders[leader] = aborted }

#define SUCCESSOR_STEPS(leader) \
  :: d_step { current_leader == leader - 1 -> current_leader = leader; \
       leaders[leader] = (row == staged -> running : (row == decided -> committed : aborted)) } \
  :: d_step { ARE_ALL_PREPARED(leader) -> end_round(leader, committing) } \
  :: d_step { IS_ANY_REFUSED(leader) -> end_round(leader, LATER_ABORT_STATE) }

active proctype system() {
  leaders[0] = running;
  do
  PARTICIPANT_STEPS(0)
  PARTICIPANT_STEPS(1)
  LEADER_STEPS(0)
  LEADER_STEPS(1)
  LEADER_STEPS(2)
  SUCCESSOR_STEPS(1)
#if !defined(GATHER) && !defined(CHMOD)
  SUCCESSOR_STEPS(2)
#endif
  /* A lock conflict, which a later copy of the request may not meet. */
  :: d_step { leaders[0] == running && !participants[0].is_prepared -> participants[0].has_voted_no = true }
  :: d_step { current_leader == 0 && !is_stage_committed && !HAS_OUTCOME(0) -> is_stage_committed = true; row = staged }
  :: d_step { ARE_ALL_PREPARED(0) && MAY_ACKNOWLEDGE ->
       end_round(0, committing); is_acknowledged = true; record_outcome(has_commit_effect) }
  :: d_step { IS_ANY_REFUSED(0) -> end_round(0, FIRST_ABORT_STATE) }
  /* The first leader releases its locks, and may report an error. */
  :: d_step { leaders[0] == aborted -> record_outcome(has_abort_effect) }
  :: d_step { row == decided && participants[0].is_durably_applied && participants[1].is_durably_applied -> row = no_row }
#ifdef CHMOD
  :: d_step { is_permitted = false }
  :: d_step { !is_permitted && !participants[0].is_prepared && !participants[0].is_applied -> has_read_after_chmod = true }
#endif
#ifdef GATHER
  /* A gather at participant 0 ignores a branch that has not voted, and one that its coordinator reports as pending. */
  :: d_step { !is_gathering -> is_gathering = true; must_include = is_acknowledged;
       WHEN(!participants[0].is_durably_prepared, end_gather()) }
  :: d_step { is_gathering && (!participants[0].is_prepared || IS_REPORTED_PENDING) -> end_gather() }
#endif
  od
}
