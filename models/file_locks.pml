/* One session acquires and releases up to two file locks on one shard, in numbered batches under a lock lease. It repeats
 * a batch until it is answered, and any copy can arrive at any later time. The authority fails over once, and its deposed
 * leader keeps answering. Every expiry is a count of remaining ticks.
 * Follows src/client/lock_lease.cc and src/server/locking/issuer/file_lock_service.cc. */
#include "common.pml"

hidden byte confirmed_locks_are_held;

#define LEASE_TICKS 2
#define MAX_SEQUENCE 3
#define MAX_LEASE_ID 3
#define RENEWAL 3  /* In place of a lock count: the batch has no change. */

mtype = { idle, sent, executed, answered, lost };

/* The authority. Lease id 0 is no lease. */
typedef Row { byte id, sequence, lock_count };
Row latest, committed;
byte remaining_ticks, allocated_id;
bool has_failed_over;

/* The session. A batch states all locks that its owner should hold. */
typedef Batch { byte lease_id, sequence, requested_count };
Batch current, delayed;
byte own_id, last_sequence, confirmed_count, own_ticks;
mtype attempt = idle;
byte attempt_ticks, answered_id;

inline copy_row(to, from) { to.id = from.id; to.sequence = from.sequence; to.lock_count = from.lock_count }
inline end_lease() { latest.id = 0; latest.sequence = 0; latest.lock_count = 0 }

#ifdef REPLACE_AT_OLD_BATCH
#define IS_REPLACING(batch) (batch.lease_id == 0 && batch.sequence != latest.sequence)
#else
#define IS_REPLACING(batch) (batch.lease_id == 0 && batch.sequence > latest.sequence)
#endif
#ifdef RENEW_ANY_LEASE
#define HAS_LEASE(batch) (latest.id != 0)
#else
#define HAS_LEASE(batch) (latest.id != 0 && (batch.lease_id == 0 || batch.lease_id == latest.id))
#endif
#ifdef APPLY_OLD_BATCH
#define IS_NEW(batch) true
#else
#define IS_NEW(batch) (batch.sequence > latest.sequence)
#endif

inline handle_batch(batch) {
  WHEN(IS_REPLACING(batch), end_lease());
  WHEN(batch.lease_id == 0 && latest.id == 0, allocated_id++; latest.id = allocated_id);
  WHEN(HAS_LEASE(batch), remaining_ticks = LEASE_TICKS);
  WHEN(HAS_LEASE(batch) && batch.requested_count != RENEWAL && IS_NEW(batch),
       latest.sequence = batch.sequence; latest.lock_count = batch.requested_count)
}

inline start_attempt() { attempt = sent; attempt_ticks = LEASE_TICKS }

inline start_batch(count) {
  last_sequence++;
  current.lease_id = own_id; current.sequence = last_sequence; current.requested_count = count;
  confirmed_count = MIN(confirmed_count, count);
  start_attempt()
}

#define MAY_START (attempt == idle && last_sequence < MAX_SEQUENCE)
#define MAY_EXECUTE (allocated_id < MAX_LEASE_ID)
#ifdef ANSWER_BEFORE_COMMIT
#define IS_COMMITTED true
#else
#define IS_COMMITTED (latest.id == committed.id && latest.sequence == committed.sequence)
#endif
#ifdef COUNT_FROM_RECEIPT
#define CONFIRMED_TICKS LEASE_TICKS
#else
#define CONFIRMED_TICKS attempt_ticks
#endif
#ifdef NO_WAIT_AFTER_FAILOVER
#define FAILOVER_TICKS 0
#else
#define FAILOVER_TICKS LEASE_TICKS
#endif
#define COUNT_DOWN(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

active proctype system() {
  do
  :: d_step { MAY_START && confirmed_count != 0 -> start_batch(0) }
  :: d_step { MAY_START && confirmed_count != 1 -> start_batch(1) }
  :: d_step { MAY_START && confirmed_count != 2 -> start_batch(2) }
  :: d_step { MAY_START && confirmed_count != 0 -> start_batch(RENEWAL) }
  :: d_step { attempt != idle -> start_attempt() }
  :: d_step { attempt != idle ->
       delayed.lease_id = current.lease_id; delayed.sequence = current.sequence; delayed.requested_count = current.requested_count }
  :: d_step { attempt == answered -> attempt = idle; own_id = answered_id; own_ticks = CONFIRMED_TICKS;
       WHEN(current.requested_count != RENEWAL, confirmed_count = current.requested_count) }
  :: d_step { attempt == lost -> attempt = idle; confirmed_count = 0; own_id = 0 }
  :: d_step { attempt == idle && confirmed_count == 0 -> own_id = 0 }

  :: d_step { attempt == sent && MAY_EXECUTE -> handle_batch(current);
       answered_id = latest.id; attempt = (HAS_LEASE(current) -> executed : lost) }
  :: d_step { attempt == executed && IS_COMMITTED -> attempt = answered }
  :: d_step { delayed.sequence != 0 && MAY_EXECUTE -> handle_batch(delayed) }
#ifdef ANSWER_WITHOUT_READ_LEASE
  :: d_step { attempt == sent && has_failed_over && current.requested_count == RENEWAL -> attempt = answered }
#endif
  :: d_step { copy_row(committed, latest) }
  /* A conflict can end an overdue lease at any time. Until then it can be renewed. */
  :: d_step { remaining_ticks == 0 -> end_lease() }
  :: d_step { !has_failed_over -> has_failed_over = true; copy_row(latest, committed); remaining_ticks = FAILOVER_TICKS;
       WHEN(attempt == executed, attempt = sent) }

  :: d_step { COUNT_DOWN(remaining_ticks); COUNT_DOWN(own_ticks); COUNT_DOWN(attempt_ticks) }
  /* The authority may give a lock that it does not record to another session. */
  :: d_step { own_ticks > 0 -> REQUIRE(confirmed_locks_are_held, latest.lock_count >= confirmed_count) }
  od
}
