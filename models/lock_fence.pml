/* A holder's mutation changes a name on another shard than that of its lock. It carries the fence of the lock lease, and
 * can arrive at any time. The holder renews late or never, and a second client takes the lock and then reads the name.
 * Follows src/server/locking/issuer/file_lock_service.cc, lost_lock_leases.cc and MutationPlanner::check_lock_fences. */
#include "common.pml"

hidden byte no_change_after_takeover, loss_needs_conflict, released_fence_is_valid;

mtype = { unsent, staged, committed, aborted, absent, prepared, applied };

/* The lock's shard. */
bool is_live = true, has_lock = true, is_overdue, is_pinned;
bool has_lost_row, is_table_full;  /* A full table of lost leases has only higher ids. */

/* The transaction, and its participant on the name's shard. */
mtype transaction = unsent, participant = absent;
bool has_fence_vote;

bool is_released, is_requested, is_taken_over, has_read_old_name;

#ifdef FORGET_EVICTED_LEASE
#define IS_LOST (!is_live && has_lost_row)
#elif defined(REFUSE_ENDED_LEASE)
#define IS_LOST (!is_live)
#else
#define IS_LOST (!is_live && (has_lost_row || is_table_full))
#endif
#ifdef END_WITHOUT_CONFLICT
#define MAY_END is_overdue
#else
#define MAY_END (is_overdue && (is_requested || !has_lock))
#endif
#ifdef IGNORE_PIN
#define MAY_ERASE true
#else
#define MAY_ERASE (!is_pinned)
#endif
#ifdef SKIP_FENCE
#define IS_REFUSED false
#else
#define IS_REFUSED IS_LOST
#endif

active proctype system() {
  do
  :: d_step { is_live -> is_overdue = !is_overdue }
  /* The holder unlocks, while its mutation may still be buffered. */
  :: d_step { is_live && has_lock -> has_lock = false; is_released = true }
  :: d_step { is_live && MAY_END -> is_live = false; has_lost_row = has_lock;
       REQUIRE(loss_needs_conflict, !has_lock || is_requested) }
  :: d_step { !is_live && has_lock && MAY_ERASE -> has_lock = false }
  :: d_step { has_lost_row -> has_lost_row = false; is_table_full = true }

  :: d_step { is_requested = true }
  :: d_step { is_requested && !has_lock && !is_released -> is_taken_over = true }
  /* A read waits for a prepared change of its name. */
  :: d_step { is_taken_over && participant == absent -> has_read_old_name = true }

  :: d_step { transaction == unsent -> transaction = staged }
  :: d_step { transaction == staged && !has_fence_vote && !IS_REFUSED -> has_fence_vote = true; is_pinned = true }
  :: d_step { transaction == staged && !has_fence_vote && IS_REFUSED -> transaction = aborted;
       REQUIRE(released_fence_is_valid, !is_released) }
  :: d_step { transaction == staged && participant == absent -> participant = prepared }
  :: d_step { transaction == staged && has_fence_vote && participant == prepared -> transaction = committed;
       REQUIRE(no_change_after_takeover, !has_read_old_name) }
  :: d_step { transaction == staged -> transaction = aborted }
  :: d_step { transaction != staged -> is_pinned = false }
  :: d_step { participant == prepared && transaction != staged ->
       participant = (transaction == committed -> applied : absent) }
  od
}
