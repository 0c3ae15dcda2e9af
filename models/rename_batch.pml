/* Two renames onto one name. The shard of each source delegates its rename to the shard of that name, which commits
 * any number of batches. A delegation can arrive at any later time, any number of times. Each source may cancel its
 * request, run it alone, or fail over and receive it again. The commit itself is atomic here; two_phase_commit.pml
 * covers it. Follows src/server/shard/{rename_delegator,rename_batcher}.cc. */
#include "common.pml"

hidden byte applied_at_most_once, refused_never_applies, acknowledged_is_committed, replaced_inodes_are_removed;

mtype = { received, delegated, withdrawn, alone, answered, free, prepared, committed, aborted };

typedef Source {
  mtype request = received;
  mtype branch = free;  /* A branch holds the lock of the source name. */
  bool has_result, was_sent, is_reported_committed, is_refused, is_resent, is_member;
  byte commit_count
};
Source sources[2];
#define S sources[index]

bool is_batch_running;  /* It holds the lock of the destination name. */
/* Inodes 0 and 1 belong to the sources. */
byte bound_inode = 2, planned_inode;
bool is_removed[3];

inline commit_rename(index, replaced_inode) {
  S.commit_count++;
  REQUIRE(applied_at_most_once, S.commit_count == 1);
  REQUIRE(refused_never_applies, !S.is_refused);
  is_removed[replaced_inode] = true; bound_inode = index
}

inline check_inodes() {
  REQUIRE(replaced_inodes_are_removed, !is_removed[bound_inode] &&
          is_removed[0] + is_removed[1] + is_removed[2] == sources[0].commit_count + sources[1].commit_count)
}

inline decide_member(index, decision) {
  if
  :: S.is_member && decision == committed ->
#ifdef PLAN_MEMBERS_INDEPENDENTLY
    commit_rename(index, planned_inode);
#else
    commit_rename(index, bound_inode);
#endif
    S.is_reported_committed = true
  :: else -> skip
  fi;
  WHEN(S.is_member, S.branch = decision);
  S.is_member = false
}

inline decide_batch(decision) {
  planned_inode = bound_inode;
  decide_member(0, decision); decide_member(1, decision);
  is_batch_running = false; planned_inode = 0;
  check_inodes()
}

inline acknowledge(index) {
  REQUIRE(acknowledged_is_committed, S.commit_count == 1);
  S.request = answered
}

/* The refusal of a resent copy promises nothing about other copies. */
inline refuse(index) {
  S.is_refused = !S.is_resent; S.request = answered;
  REQUIRE(refused_never_applies, !S.is_refused || S.commit_count == 0)
}

inline prepare_member(index) {
  S.branch = prepared; S.is_member = true;
#ifdef REPORT_BEFORE_DECISION
  S.is_reported_committed = true
#endif
}

#ifdef IGNORE_WITHDRAWAL
#define IS_DELEGATED(index) true
#else
#define IS_DELEGATED(index) (sources[index].request == delegated)
#endif
#ifdef IGNORE_STORED_RESULT
#define IS_UNEXECUTED(index) true
#else
#define IS_UNEXECUTED(index) !sources[index].has_result
#endif
#ifdef WITHDRAW_WHILE_PREPARED
#define IS_SETTLED(index) true
#else
#define IS_SETTLED(index) (sources[index].branch == free)
#endif
#ifdef STORE_RESULT_AT_DESTINATION
#define STORES_RESULT(index) false
#else
#define STORES_RESULT(index) (sources[index].branch == committed)
#endif

/* The source name may be created again, so its absence does not stop a second execution. */
#define SOURCE_STEPS(index) \
  :: d_step { sources[index].request == received -> sources[index].request = delegated; sources[index].was_sent = true } \
  :: d_step { is_batch_running && sources[index].was_sent && sources[index].branch == free && \
              IS_DELEGATED(index) && IS_UNEXECUTED(index) -> prepare_member(index) } \
  :: d_step { sources[index].branch == committed || sources[index].branch == aborted -> \
       sources[index].has_result = sources[index].has_result || STORES_RESULT(index); sources[index].branch = free } \
  :: d_step { sources[index].request == delegated && sources[index].is_reported_committed -> acknowledge(index) } \
  :: d_step { sources[index].request == delegated -> sources[index].request = withdrawn } \
  :: d_step { sources[index].request == withdrawn && IS_SETTLED(index) -> sources[index].request = alone } \
  :: d_step { sources[index].request == alone && sources[index].has_result -> acknowledge(index) } \
  :: d_step { sources[index].request == alone && !sources[index].has_result -> refuse(index) } \
  :: d_step { sources[index].request == alone && !sources[index].has_result && sources[index].branch == free && \
              !is_batch_running -> commit_rename(index, bound_inode); sources[index].has_result = true; check_inodes() } \
  :: d_step { !sources[index].is_resent && !sources[index].is_refused -> \
       sources[index].is_resent = true; sources[index].request = received }

active proctype system() {
  do
  SOURCE_STEPS(0)
  SOURCE_STEPS(1)
  :: d_step { !is_batch_running -> is_batch_running = true }
  :: d_step { is_batch_running -> decide_batch(committed) }
  :: d_step { is_batch_running -> decide_batch(aborted) }
  od
}
