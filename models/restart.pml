/* Three voters (f = 1) that restart with a current, old, empty or corrupt disk. Follows src/server/replication/raft.
 * A log is a bit set: the leader of term t appends bit 2t - 2, its no-op, and the first leader may append bit 1.
 * Logs therefore compare like their last positions. */
#include "common.pml"

#define VOTER_COUNT 3
#define ALL_VOTERS 7
#define MAX_TERM 3
#define MAX_RESTART_COUNT 2
#define NOBODY VOTER_COUNT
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
  byte match[VOTER_COUNT], confirmation[VOTER_COUNT]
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

inline enter_term(voter, new_term) {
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
  WHEN(bad_disk == voter, bad_disk = NOBODY)
}

#ifdef VOTE_BEFORE_CONFIRMATION
#define VOTES_AS_CONFIRMED(voter) true
#else
#define VOTES_AS_CONFIRMED(voter) voters[voter].is_confirmed
#endif
inline count_vote(self, peer) {
  voters[self].votes = voters[self].votes | BIT(peer);
  WHEN(voters[peer].is_rebuilding, voters[self].rebuilding_votes = voters[self].rebuilding_votes | BIT(peer));
  WHEN(VOTES_AS_CONFIRMED(peer), voters[self].confirmed_votes = voters[self].confirmed_votes | BIT(peer))
}

#ifdef MAJORITY_RECOVERY
#define IS_UNANIMOUS(self) IS_QUORUM(voters[self].votes)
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
  voters[self].confirmable = voters[self].heard;
  voters[self].votes = 0; voters[self].confirmed_votes = 0; voters[self].rebuilding_votes = 0
}

#ifdef CONFIRM_BEFORE_CATCH_UP
#define IS_CAUGHT_UP(self, peer) true
#else
#define IS_CAUGHT_UP(self, peer) CONTAINS(sent_log, voters[self].confirmation[peer])
#endif
/* Sends the log, without its last entry if `is_partial`. */
inline append_entries(self, peer, is_partial) {
  find_last_entry(voters[self].log);
  sent_log = voters[self].log - is_partial * last_entry;
  enter_term(peer, voters[self].term);
  WHEN(!CONTAINS(voters[peer].log, sent_log), voters[peer].log = sent_log);
  WHEN(CONTAINS(voters[self].confirmable, BIT(peer)) && IS_CAUGHT_UP(self, peer), confirm_voter(peer))
}

inline handle_response(self, peer) {
  voters[self].match[peer] = MAX(sent_log, (CONTAINS(voters[self].heard, BIT(peer)) -> voters[self].match[peer] : 0));
  WHEN(!CONTAINS(voters[self].heard, BIT(peer)), voters[self].confirmation[peer] = voters[self].log);
  voters[self].confirmed = voters[self].confirmed & ~BIT(peer) | voters[peer].is_confirmed * BIT(peer);
  WHEN(voters[peer].is_confirmed, voters[self].confirmable = voters[self].heard);
  voters[self].heard = voters[self].heard | BIT(peer);
#ifdef CONFIRM_WITHOUT_QUORUM
  voters[self].confirmable = voters[self].heard
#endif
}

/* The start wait outlasts every ballot that has received a vote. A leader does not learn of the restart, but
 * what it noted for the old incarnation cannot confirm the new one. */
inline restart_voter(self) {
  restart_count++;
  enter_term(self, voters[self].term);
  voters[self].is_confirmed = false;
  for (observer : 0 .. VOTER_COUNT - 1) {
#ifndef NO_START_WAIT
    WHEN(IS_QUORUM(voters[observer].votes), enter_term(observer, voters[observer].term));
#endif
    voters[observer].heard = voters[observer].heard & ~BIT(self);
    voters[observer].confirmable = voters[observer].confirmable & ~BIT(self);
    voters[observer].confirmation[self] = 0
  };
  skip
}

/* Rolls the disk back by one entry, to the term of the entry before it. */
inline roll_back_disk(self) {
  find_last_entry(voters[self].log);
  voters[self].log = voters[self].log - last_entry;
  voters[self].term = (voters[self].log >= NO_OP(3) -> 3 : (voters[self].log >= NO_OP(2) -> 2 : (voters[self].log > 0)))
}

inline replace_disk(self) { bad_disk = self; voters[self].is_rebuilding = false }
inline erase_disk(self) { voters[self].log = 0; voters[self].term = 0 }

#ifdef COUNT_UNCONFIRMED_ACKNOWLEDGEMENTS
#define COUNTS_TOWARD_COMMIT(self, peer) true
#else
#define COUNTS_TOWARD_COMMIT(self, peer) CONTAINS(voters[self].confirmed, BIT(peer))
#endif
#define CAN_APPEND(self, peer) (voters[self].role == leader && voters[peer].term <= voters[self].term)
/* Any number of disks may be corrupt, which their voters detect. An old or empty disk is the only bad one. */
#define CAN_CORRUPT(self) (restart_count < MAX_RESTART_COUNT && (bad_disk == NOBODY || bad_disk == self))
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
#define VOTER_STEPS(self) \
  PAIR_STEPS(self, (self + 1) % VOTER_COUNT) \
  PAIR_STEPS(self, (self + 2) % VOTER_COUNT) \
  :: d_step { voters[self].term < MAX_TERM -> \
       enter_term(self, voters[self].term + 1); voters[self].role = candidate; count_vote(self, self) } \
  :: d_step { voters[self].role == candidate && (HAS_CONFIRMED_QUORUM(self) || IS_UNANIMOUS(self)) -> \
       become_leader(self) } \
  :: d_step { voters[self].role == leader && voters[self].term == 1 -> \
       voters[self].log = voters[self].log | 2 * NO_OP(1) } \
  :: d_step { restart_count < MAX_RESTART_COUNT -> restart_voter(self) } \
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
  od
}
