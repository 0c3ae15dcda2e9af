/* Three voters (f = 1) that restart with a current, old, empty or corrupt disk. Follows src/server/replication/raft.
 * A log is a bit set: the leader of term t appends bit 2t - 2, its no-op, and the first leader may append bit 1.
 * Logs therefore compare like their last positions. With SECOND_PROCESS, the voter TWIN instead gets a second process
 * with an empty disk, and the two run in turn. Only that voter's stamps are modeled. With CLEAN_STOP too, TWIN instead
 * stops cleanly, and an image of its stopped disk may come back later. That follows clean_restart.h. */
#include "common.pml"

#define VOTER_COUNT 3
#define ALL_VOTERS 7
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif
#define NOBODY VOTER_COUNT
#define TWIN 2
#define MAX_SWAP_COUNT 1
#define FIRST_STAMP(term) (8 * (term))
#define BIT(loop_index) (1 << (loop_index))
#define NO_OP(term) BIT(2 * (term) - 2)
#define CONTAINS(log, entries) (((log) & (entries)) == (entries))
#define IS_QUORUM(set) ((set) != 0 && ((set) & ((set) - 1)) != 0)

hidden byte one_leader_per_term, committed_entries_survive, loop_index, observer, last_entry, sent_log;

mtype = { follower, candidate, leader };
typedef Voter {
  mtype role = follower;
  byte term = 1, log = 1;
  bool is_confirmed = true;
  bool is_rebuilding;  /* It has discarded a corrupt log, and was not confirmed since. This survives a restart. */
  byte votes, confirmed_votes, rebuilding_votes;  /* A candidate's sets of voters. */
  /* A leader's FollowerProgress, as sets of voters and as logs. */
  byte heard, confirmable, confirmed;
  byte match[VOTER_COUNT], confirmation[VOTER_COUNT];
#ifdef SECOND_PROCESS
  byte stamp, known_stamp;  /* Its own if it is TWIN, and the newest one of TWIN that it knows. */
  byte issued_stamp, reported_stamp;  /* What a leader issued to TWIN, and what TWIN told a leader or a candidate. */
  bool is_restamping
#endif
};
Voter voters[VOTER_COUNT];

byte committed_log = 1, led_terms = 2, restart_count;
byte bad_disk = NOBODY;  /* A disk is current again when its voter is confirmed. */

inline find_last_entry(entries) {
  last_entry = 128;
  do
  :: last_entry > entries -> last_entry = last_entry >> 1
  :: else -> break
  od;
  skip
}

#ifdef SECOND_PROCESS
#define WITH_STAMPS(action) action
#else
#define WITH_STAMPS(action) skip
#endif

#ifdef CLEAN_STOP
#define WITH_CLEAN_STOP(action) action
byte token_holders;  /* The witnesses that have neither granted their token nor restarted. */
bool can_resume;  /* The process of TWIN started from its stopped disk, and has had no leader. */
#else
#define WITH_CLEAN_STOP(action) skip
#endif

inline enter_term(voter, new_term) {
  WITH_STAMPS(voters[voter].issued_stamp = 0; voters[voter].reported_stamp = 0; voters[voter].is_restamping = false);
  voters[voter].term = new_term; voters[voter].role = follower;
  voters[voter].votes = 0; voters[voter].confirmed_votes = 0; voters[voter].rebuilding_votes = 0;
  voters[voter].heard = 0; voters[voter].confirmable = 0; voters[voter].confirmed = 0;
  for (loop_index : 0 .. VOTER_COUNT - 1) {
    voters[voter].match[loop_index] = 0; voters[voter].confirmation[loop_index] = 0
  };
  skip
}

inline confirm_voter(voter) {
  voters[voter].is_confirmed = true; voters[voter].is_rebuilding = false;
  WITH_STAMPS(WHEN(voter == TWIN, voters[voter].stamp = voters[voter].known_stamp));
  WHEN(bad_disk == voter, bad_disk = NOBODY)
}

/* A newer stamp ends the confirmation of TWIN, in its own view and in that of a leader or a candidate. */
inline merge_stamp(voter, new_stamp) {
  voters[voter].known_stamp = MAX(voters[voter].known_stamp, new_stamp);
#ifndef COUNT_SUPERSEDED_PROCESS
  WHEN(voters[voter].reported_stamp < voters[voter].known_stamp && voter != TWIN,
       voters[voter].confirmed = voters[voter].confirmed & ~BIT(TWIN);
       voters[voter].confirmed_votes = voters[voter].confirmed_votes & ~BIT(TWIN));
  WHEN(voter == TWIN && voters[voter].stamp < voters[voter].known_stamp,
       voters[voter].is_confirmed = false;
       voters[voter].confirmed_votes = voters[voter].confirmed_votes & ~BIT(TWIN);
       WHEN(voters[voter].role == leader, enter_term(voter, voters[voter].term)))
#endif
}

inline merge_response_stamps(self, peer) {
  WHEN(peer == TWIN, voters[self].reported_stamp = voters[peer].stamp);
#ifdef IGNORE_STAMPS_OF_RESPONSES
  merge_stamp(self, 0)
#else
  merge_stamp(self, voters[peer].known_stamp)
#endif
}

#ifdef VOTE_BEFORE_CONFIRMATION
#define VOTES_AS_CONFIRMED(voter) true
#else
#define VOTES_AS_CONFIRMED(voter) voters[voter].is_confirmed
#endif
inline count_vote(self, peer) {
  WITH_STAMPS(WHEN(voters[self].is_restamping, merge_stamp(peer, FIRST_STAMP(voters[self].term));
                   WHEN(peer == TWIN, voters[self].issued_stamp = FIRST_STAMP(voters[self].term))));
  voters[self].votes = voters[self].votes | BIT(peer);
  WHEN(voters[peer].is_rebuilding, voters[self].rebuilding_votes = voters[self].rebuilding_votes | BIT(peer));
  WHEN(VOTES_AS_CONFIRMED(peer), voters[self].confirmed_votes = voters[self].confirmed_votes | BIT(peer));
  WITH_STAMPS(merge_response_stamps(self, peer))
}

#ifdef MAJORITY_RECOVERY
#define IS_UNANIMOUS(self) IS_QUORUM(voters[self].votes)
#elif defined(SECOND_PROCESS) && !defined(RECOVER_WITHOUT_STAMPS)
#define IS_UNANIMOUS(self) (voters[self].votes == ALL_VOTERS && (voters[self].is_restamping || \
                            IS_QUORUM(voters[self].confirmed_votes) && CONTAINS(voters[self].confirmed_votes, BIT(TWIN))))
#elif defined(COUNT_REBUILDING_VOTES)
#define IS_UNANIMOUS(self) (voters[self].votes == ALL_VOTERS)
#else
#define IS_UNANIMOUS(self) (voters[self].votes == ALL_VOTERS && IS_QUORUM(ALL_VOTERS - voters[self].rebuilding_votes))
#endif
#define HAS_CONFIRMED_QUORUM(self) (VOTES_AS_CONFIRMED(self) && IS_QUORUM(voters[self].confirmed_votes))
inline become_leader(self) {
  REQUIRE(one_leader_per_term, !CONTAINS(led_terms, BIT(voters[self].term)));
  led_terms = led_terms | BIT(voters[self].term);
  voters[self].role = leader;
  voters[self].log = voters[self].log | NO_OP(voters[self].term);
  confirm_voter(self);
  for (loop_index : 0 .. VOTER_COUNT - 1) {
    WHEN(IS_UNANIMOUS(self) && loop_index != self && CONTAINS(voters[self].votes, BIT(loop_index)),
         voters[self].heard = voters[self].heard | BIT(loop_index);
         voters[self].confirmation[loop_index] = voters[self].log)
  };
#ifndef RECOVER_WITHOUT_STAMPS
  WITH_STAMPS(WHEN(voters[self].issued_stamp == 0, voters[self].heard = voters[self].heard & ~BIT(TWIN)));
#endif
  voters[self].confirmable = voters[self].heard;
  voters[self].votes = 0; voters[self].confirmed_votes = 0; voters[self].rebuilding_votes = 0
}

#ifdef CONFIRM_BEFORE_CATCH_UP
#define IS_CAUGHT_UP(self, peer) true
#else
#define IS_CAUGHT_UP(self, peer) CONTAINS(sent_log, voters[self].confirmation[peer])
#endif
#ifdef SECOND_PROCESS
#define HAS_ISSUED_STAMP(self, peer) (peer != TWIN || voters[self].issued_stamp == voters[peer].known_stamp)
#else
#define HAS_ISSUED_STAMP(self, peer) true
#endif
/* Sends the log, without its last entry if `is_partial`. */
inline append_entries(self, peer, is_partial) {
  find_last_entry(voters[self].log);
  sent_log = voters[self].log - is_partial * last_entry;
  enter_term(peer, voters[self].term);
  WITH_CLEAN_STOP(WHEN(peer == TWIN, can_resume = false));
  WHEN(!CONTAINS(voters[peer].log, sent_log), voters[peer].log = sent_log);
  WITH_STAMPS(merge_stamp(peer, voters[self].known_stamp));
  WHEN(CONTAINS(voters[self].confirmable, BIT(peer)) && IS_CAUGHT_UP(self, peer) && HAS_ISSUED_STAMP(self, peer),
       confirm_voter(peer))
}

inline issue_stamp(self) {
  voters[self].known_stamp = MAX(voters[self].known_stamp, FIRST_STAMP(voters[self].term)) + 1;
  voters[self].issued_stamp = voters[self].known_stamp;
  voters[self].confirmable = voters[self].confirmable & ~BIT(TWIN);
  voters[self].confirmation[TWIN] = voters[self].log
}

inline handle_response(self, peer) {
  voters[self].match[peer] = MAX(sent_log, (CONTAINS(voters[self].heard, BIT(peer)) -> voters[self].match[peer] : 0));
  WHEN(!CONTAINS(voters[self].heard, BIT(peer)), voters[self].confirmation[peer] = voters[self].log);
  voters[self].confirmed = voters[self].confirmed & ~BIT(peer) | voters[peer].is_confirmed * BIT(peer);
  WITH_STAMPS(merge_response_stamps(self, peer));
  WHEN(CONTAINS(voters[self].confirmed, BIT(peer)), voters[self].confirmable = voters[self].heard);
  WHEN(voters[self].role == leader, voters[self].heard = voters[self].heard | BIT(peer));
  WITH_STAMPS(WHEN(peer == TWIN && !voters[peer].is_confirmed &&
                   (voters[self].issued_stamp == 0 || voters[self].issued_stamp != voters[self].known_stamp),
                   issue_stamp(self)));
#ifdef CONFIRM_WITHOUT_QUORUM
  voters[self].confirmable = voters[self].heard
#endif
}

/* A leader does not learn of a new incarnation at once, but what it noted for the old one cannot confirm it. */
inline forget_incarnation(self) {
  for (observer : 0 .. VOTER_COUNT - 1) {
    voters[observer].heard = voters[observer].heard & ~BIT(self);
    voters[observer].confirmable = voters[observer].confirmable & ~BIT(self);
    voters[observer].confirmation[self] = 0;
    WITH_STAMPS(WHEN(self == TWIN, voters[observer].issued_stamp = 0))
  };
  skip
}

/* The start wait outlasts every ballot that has received a vote. */
inline restart_voter(self) {
  restart_count++;
  WITH_CLEAN_STOP(token_holders = token_holders & ~BIT(self));
  enter_term(self, voters[self].term);
  voters[self].is_confirmed = false;
  WITH_STAMPS(voters[self].stamp = 0; voters[self].known_stamp = 0);
#ifndef NO_START_WAIT
  for (observer : 0 .. VOTER_COUNT - 1) {
    WHEN(IS_QUORUM(voters[observer].votes), enter_term(observer, voters[observer].term))
  };
#endif
  forget_incarnation(self)
}

/* Rolls the disk back by one entry, to the term of the entry before it. */
inline roll_back_disk(self) {
  find_last_entry(voters[self].log);
  voters[self].log = voters[self].log - last_entry;
  voters[self].term = (voters[self].log >= NO_OP(3) -> 3 : (voters[self].log >= NO_OP(2) -> 2 : (voters[self].log > 0)))
}

inline replace_disk(self) { bad_disk = self; voters[self].is_rebuilding = false }
inline erase_disk(self) { voters[self].log = 0; voters[self].term = 0 }

#ifdef SECOND_PROCESS
/* The process of TWIN that does not run. It resumes as a follower. */
byte paused_term, paused_log, paused_stamp, paused_known_stamp, swap_count;
bool is_paused_confirmed, has_second_process;
hidden byte swapped;
#define SWAP(left, right) swapped = left; left = right; right = swapped
inline swap_processes() {
  enter_term(TWIN, voters[TWIN].term);
  SWAP(paused_term, voters[TWIN].term); SWAP(paused_log, voters[TWIN].log);
  SWAP(paused_stamp, voters[TWIN].stamp); SWAP(paused_known_stamp, voters[TWIN].known_stamp);
  SWAP(is_paused_confirmed, voters[TWIN].is_confirmed);
  forget_incarnation(TWIN)
}
#endif

#ifdef CLEAN_STOP
/* The disk of TWIN at its stop, with the stop record. The sets are of voters. */
byte image_term, image_log, image_stamp, witnesses, restore_count;
byte granting_witnesses;

inline start_from_image() {
  restart_voter(TWIN);
  voters[TWIN].term = image_term; voters[TWIN].log = image_log;
  granting_witnesses = 0; can_resume = true
}

inline stop_cleanly(witness_set) {
  has_second_process = true;
  image_term = voters[TWIN].term; image_log = voters[TWIN].log; image_stamp = voters[TWIN].stamp;
  witnesses = witness_set; token_holders = witness_set;
#ifndef ACKNOWLEDGE_AFTER_RECORD
  start_from_image()
#endif
}

#ifdef REUSE_TOKEN
#define USE_TOKEN(witness) skip
#else
#define USE_TOKEN(witness) token_holders = token_holders & ~BIT(witness)
#endif
#ifdef RESUME_WITH_ANY_WITNESS
#define HAS_ENOUGH_GRANTS (granting_witnesses != 0)
#else
#define HAS_ENOUGH_GRANTS (granting_witnesses == witnesses)  /* The majority of one or two. */
#endif
#define GRANT_STEP(witness) \
  :: d_step { can_resume && CONTAINS(token_holders, BIT(witness)) -> \
       USE_TOKEN(witness); granting_witnesses = granting_witnesses | BIT(witness) }
#endif

#ifdef COUNT_UNCONFIRMED_ACKNOWLEDGEMENTS
#define COUNTS_TOWARD_COMMIT(self, peer) true
#else
#define COUNTS_TOWARD_COMMIT(self, peer) CONTAINS(voters[self].confirmed, BIT(peer))
#endif
#define CAN_APPEND(self, peer) (voters[self].role == leader && voters[peer].term <= voters[self].term)
/* Any number of disks may be corrupt, which their voters detect. An old or empty disk is the only bad one. */
#ifdef SECOND_PROCESS
#define CAN_CORRUPT(self) false
#define CAN_RESTART(self) (restart_count < MAX_RESTART_COUNT && has_second_process && self != TWIN)
#else
#define CAN_RESTART(self) (restart_count < MAX_RESTART_COUNT)
#define CAN_CORRUPT(self) (restart_count < MAX_RESTART_COUNT && (bad_disk == NOBODY || bad_disk == self))
#endif
#define CAN_DAMAGE(self) (CAN_CORRUPT(self) && !voters[(self + 1) % VOTER_COUNT].is_rebuilding && \
                          !voters[(self + 2) % VOTER_COUNT].is_rebuilding)

#define PAIR_STEPS(self, peer) \
  :: d_step { voters[self].role == candidate && voters[peer].term < voters[self].term && \
              voters[peer].log <= voters[self].log -> enter_term(peer, voters[self].term); count_vote(self, peer) } \
  :: d_step { CAN_APPEND(self, peer) -> append_entries(self, peer, 0) } \
  :: d_step { CAN_APPEND(self, peer) -> append_entries(self, peer, 0); handle_response(self, peer) } \
  :: d_step { CAN_APPEND(self, peer) -> append_entries(self, peer, 1); handle_response(self, peer) } \
  :: d_step { voters[self].role == leader && COUNTS_TOWARD_COMMIT(self, peer) && \
              voters[self].match[peer] >= NO_OP(voters[self].term) -> \
       REQUIRE(committed_entries_survive, CONTAINS(voters[self].match[peer], committed_log) || \
                                          CONTAINS(committed_log, voters[self].match[peer])); \
       committed_log = committed_log | voters[self].match[peer] }
#define START_ELECTION(self, restamps) \
  :: d_step { voters[self].term < MAX_TERM -> enter_term(self, voters[self].term + 1); voters[self].role = candidate; \
       WITH_STAMPS(voters[self].is_restamping = restamps); count_vote(self, self) }
#define VOTER_STEPS(self) \
  PAIR_STEPS(self, (self + 1) % VOTER_COUNT) \
  PAIR_STEPS(self, (self + 2) % VOTER_COUNT) \
  START_ELECTION(self, false) \
  :: d_step { voters[self].role == candidate && (HAS_CONFIRMED_QUORUM(self) || IS_UNANIMOUS(self)) -> \
       become_leader(self) } \
  :: d_step { voters[self].role == leader && voters[self].term == 1 -> \
       voters[self].log = voters[self].log | 2 * NO_OP(1) } \
  :: d_step { CAN_RESTART(self) -> restart_voter(self) } \
  :: d_step { CAN_DAMAGE(self) -> replace_disk(self); restart_voter(self); roll_back_disk(self) } \
  :: d_step { CAN_DAMAGE(self) -> replace_disk(self); restart_voter(self); erase_disk(self) } \
  :: d_step { CAN_CORRUPT(self) -> voters[self].is_rebuilding = true; restart_voter(self); erase_disk(self) }

active proctype system() {
  voters[0].role = leader;
end:
  do
  VOTER_STEPS(0)
  VOTER_STEPS(1)
  VOTER_STEPS(2)
#ifdef SECOND_PROCESS
#ifndef RECOVER_WITHOUT_STAMPS
  START_ELECTION(0, true)
  START_ELECTION(1, true)
  START_ELECTION(2, true)
#endif
#ifdef CLEAN_STOP
  :: d_step { !has_second_process && voters[TWIN].is_confirmed -> stop_cleanly(BIT(0)) }
  :: d_step { !has_second_process && voters[TWIN].is_confirmed -> stop_cleanly(BIT(1)) }
  :: d_step { !has_second_process && voters[TWIN].is_confirmed -> stop_cleanly(BIT(0) | BIT(1)) }
  :: d_step { has_second_process && restore_count == 0 -> restore_count++; start_from_image() }
  GRANT_STEP(0)
  GRANT_STEP(1)
  :: d_step { can_resume && HAS_ENOUGH_GRANTS && voters[TWIN].known_stamp <= image_stamp ->
       can_resume = false; voters[TWIN].known_stamp = image_stamp; confirm_voter(TWIN) }
#else
  :: d_step { !has_second_process -> has_second_process = true; swap_processes(); restart_voter(TWIN) }
  :: d_step { has_second_process && swap_count < MAX_SWAP_COUNT -> swap_count++; swap_processes() }
#endif
#endif
  od
}
