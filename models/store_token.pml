/* A cluster and a copy of it, which have the same epoch, rotate the store token. The copy is made at any step, of the files or,
 * with BLOCK_COPY, of the block devices. Each cluster's leader may fail over at any step.
 * Follows src/server/shard/collection/store_guard.cc. */
#include "common.pml"

hidden byte one_cluster_deletes, file_copy_never_deletes;

#define MAX_SEQUENCE 4
byte tokens[MAX_SEQUENCE + 1];  /* The nonce of each token in the store, or 0. */
byte highest_sequence;

mtype = { unborn, writing, listing, verified };
typedef Cluster {
  mtype step = unborn;
  byte sequence, nonce;   /* Journaled before the token is written. */
  bool is_drawn_in_term;
  byte permitted_sequence /* Of the latest token that permitted deletions since the copy was made. */
};
Cluster clusters[2];
#define C clusters[index]

inline write_token(index) {
#ifdef OVERWRITE_TOKEN
  tokens[C.sequence] = C.nonce;
#else
  WHEN(tokens[C.sequence] == 0, tokens[C.sequence] = C.nonce);
#endif
  highest_sequence = MAX(highest_sequence, C.sequence);
  WHEN(tokens[C.sequence] == C.nonce, C.step = listing)
}

#ifdef SKIP_LISTING
#define IS_NEWEST(index) true
#else
#define IS_NEWEST(index) (highest_sequence == clusters[index].sequence)
#endif
#ifdef PERMIT_BY_INHERITED_TOKEN
#define MAY_PERMIT(index) true
#else
#define MAY_PERMIT(index) clusters[index].is_drawn_in_term
#endif
#if defined(BLOCK_COPY) || defined(IGNORE_LOCATION)
#define HAS_KNOWN_LOCATION(index) true
#else
#define HAS_KNOWN_LOCATION(index) (index == 0)
#endif

inline permit_deletions(index) {
#ifndef BLOCK_COPY
  REQUIRE(file_copy_never_deletes, index == 0);
#endif
  C.permitted_sequence = C.sequence;
  /* The token that both inherit cannot tell them apart, but a later one must. */
  REQUIRE(one_cluster_deletes, clusters[0].permitted_sequence <= copied_sequence || clusters[1].permitted_sequence == 0)
}
byte copied_sequence = MAX_SEQUENCE;

#define CLUSTER_STEPS(index) \
  :: d_step { clusters[index].step == writing -> write_token(index) } \
  :: d_step { clusters[index].step == listing && IS_NEWEST(index) -> clusters[index].step = verified } \
  :: d_step { clusters[index].step == verified && clusters[index].sequence > 1 -> tokens[clusters[index].sequence - 1] = 0 } \
  :: d_step { clusters[index].step == verified && MAY_PERMIT(index) && HAS_KNOWN_LOCATION(index) -> permit_deletions(index) } \
  :: d_step { clusters[index].step == verified && clusters[index].sequence < MAX_SEQUENCE && HAS_KNOWN_LOCATION(index) -> \
       clusters[index].sequence++; clusters[index].nonce = 1 + index; clusters[index].is_drawn_in_term = true; \
       clusters[index].step = writing } \
  :: d_step { clusters[index].step != unborn -> clusters[index].step = writing; clusters[index].is_drawn_in_term = false }

active proctype system() {
  d_step { clusters[0].step = writing; clusters[0].sequence = 1; clusters[0].nonce = 1; clusters[0].is_drawn_in_term = true };
  do
  CLUSTER_STEPS(0)
  CLUSTER_STEPS(1)
  :: d_step { clusters[1].step == unborn -> clusters[1].step = writing; copied_sequence = clusters[0].sequence;
       clusters[1].sequence = copied_sequence; clusters[1].nonce = 1 }
  od
}
