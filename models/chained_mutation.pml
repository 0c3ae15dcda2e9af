/* One mutation is chained to the lookup of its directory, whose path leads to either of two shards at any time. The
 * connection fails before or after the client has learned that directory. The first copy can arrive at any later time,
 * any number of times, and its shard can fail over while it is prepared. A client that knows no directory has all shards
 * void the sequence number, and then uses a new one. The commit itself is one step here; parallel_commit.pml covers it.
 * Follows src/client/mutator.cc, src/server/session/mutation_voiding.cc and src/server/shard/mutation_service.cc. */
#include "common.pml"

hidden byte applied_at_most_once, acknowledged_is_applied;

mtype = { none, applied, voided, waiting, resending, voiding, finished };
#define NO_SHARD 2

typedef Shard {
  mtype result = none;  /* Stored for the first sequence number. */
  mtype answer = none;  /* To the void request. */
  bool is_running;      /* A copy is being executed. A failover forgets it. */
  bool is_prepared      /* A journaled transaction stores the result if it commits. */
};
Shard shards[2];
#define S shards[index]

byte path_shard, target_shard = NO_SHARD, apply_count;
bool is_target_known;
mtype client = waiting;

inline apply_mutation() { apply_count++; REQUIRE(applied_at_most_once, apply_count == 1) }
inline acknowledge() { REQUIRE(acknowledged_is_applied, apply_count == 1); client = finished }

#ifdef VOID_WHILE_RUNNING
#define IS_RUNNING(index) false
#else
#define IS_RUNNING(index) shards[index].is_running
#endif
#ifdef VOID_WHILE_PREPARED
#define IS_PREPARED(index) false
#else
#define IS_PREPARED(index) shards[index].is_prepared
#endif

inline void_sequence(index) {
  S.answer = (S.result == applied -> applied : voided);
#ifndef VOLATILE_VOID
  S.result = S.answer
#endif
}

#define SHARD_STEPS(index) \
  :: d_step { target_shard == index && shards[index].result == none && !shards[index].is_running && \
              !shards[index].is_prepared -> shards[index].is_running = true } \
  :: d_step { shards[index].is_running && !shards[index].is_prepared -> shards[index].is_prepared = true } \
  :: d_step { shards[index].is_running -> shards[index].is_running = false } \
  :: d_step { shards[index].is_prepared -> shards[index].is_prepared = false; shards[index].is_running = false } \
  :: d_step { shards[index].is_prepared -> shards[index].is_prepared = false; shards[index].is_running = false; \
              shards[index].result = applied; apply_mutation() } \
  :: d_step { client == voiding && !IS_RUNNING(index) && !IS_PREPARED(index) -> void_sequence(index) } \
  :: d_step { client == voiding && shards[index].answer == applied -> acknowledge() } \
  :: d_step { (client == waiting || client == resending) && is_target_known && target_shard == index && \
              shards[index].result == applied -> acknowledge() }

#ifdef VOID_ON_PATH_SHARD
#define IS_VOID shards[path_shard].answer == voided
#else
#define IS_VOID shards[0].answer == voided && shards[1].answer == voided
#endif

active proctype system() {
  do
  SHARD_STEPS(0)
  SHARD_STEPS(1)
  :: d_step { path_shard = 1 - path_shard }
  /* The session server finishes the lookup, also after the client has left it. */
  :: d_step { target_shard == NO_SHARD -> target_shard = path_shard }
  :: d_step { client == waiting && target_shard != NO_SHARD -> is_target_known = true }
  :: d_step { client == waiting -> client = (is_target_known -> resending : voiding) }
  :: d_step { client == voiding && IS_VOID -> apply_mutation(); acknowledge() }
  od
}
