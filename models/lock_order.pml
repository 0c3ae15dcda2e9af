/* Three transactions repeat forever on locks of different shards. Each tries first, and after a conflict
 * acquires in the global order through queues that admit the oldest operation.
 * Follows src/server/transaction/transaction.cc and src/server/locking/lock_table.cc. */
#include "common.pml"

#define TRANSACTION_COUNT 3
#define FREE TRANSACTION_COUNT
/* With three keys the transactions form a cycle; with two, all of them share each queue. */
#ifndef KEY_COUNT
#define KEY_COUNT 3
#endif
#define MAX_FAILOVER_COUNT 1
/* The transaction whose commits count as progress. */
#ifndef OBSERVED
#define OBSERVED 0
#endif

hidden byte commit_holds_its_locks;

byte holder[KEY_COUNT] = FREE;
bool is_prepared[KEY_COUNT];  /* A prepared lock survives the failover of its shard. */
byte waiters[KEY_COUNT];  /* A bit for each transaction. */
byte by_age[TRANSACTION_COUNT] = { 0, 1, 2 };  /* The transactions, oldest first. */
bool has_lost_coordinator[TRANSACTION_COUNT];

/* Transaction i renames from key i to key i + 1. */
#define SOURCE (_pid % KEY_COUNT)
#define DESTINATION ((_pid + 1) % KEY_COUNT)
#ifdef WRONG_ORDER
#define FIRST_KEY SOURCE
#define SECOND_KEY DESTINATION
#else
#define FIRST_KEY MIN(SOURCE, DESTINATION)
#define SECOND_KEY MAX(SOURCE, DESTINATION)
#endif

#define IS_WAITING(key, transaction) ((waiters[key] >> (transaction)) & 1)
#define FIRST_WAITER(key, first, second, third) \
  (IS_WAITING(key, first) -> first : (IS_WAITING(key, second) -> second : (IS_WAITING(key, third) -> third : FREE)))
inline admit_waiter(key) {
  is_prepared[key] = false;
#ifdef UNFAIR_QUEUE
  holder[key] = FIRST_WAITER(key, 2, 1, 0);
#else
  holder[key] = FIRST_WAITER(key, by_age[0], by_age[1], by_age[2]);
#endif
  waiters[key] = waiters[key] & ~(1 << holder[key])
}
inline release_lock(released_key) { atomic { WHEN(holder[released_key] == _pid, admit_waiter(released_key)) } }

/* The router resends the request if a failover has dropped it from the queue. */
inline acquire_in_order(key) {
  do
  :: atomic { holder[key] == _pid -> break }
  :: atomic { holder[key] == FREE -> holder[key] = _pid; break }
  :: atomic { holder[key] != _pid && holder[key] != FREE && !IS_WAITING(key, _pid) ->
       waiters[key] = waiters[key] | (1 << _pid) }
  od
}

/* A prepare takes the lock without waiting, also one that a failover has taken away. */
inline prepare(key) {
  atomic {
    if
#ifdef TRUST_UNPREPARED_LOCKS
    :: is_ordered && holder[key] != _pid -> skip
#endif
    :: holder[key] == _pid || holder[key] == FREE -> holder[key] = _pid; is_prepared[key] = true
    :: else -> has_conflict = true
    fi
  }
}

inline start_operation() {
  is_ordered = false;
  WHEN(by_age[0] == _pid, by_age[0] = by_age[1]; by_age[1] = _pid);
  WHEN(by_age[1] == _pid, by_age[1] = by_age[2]; by_age[2] = _pid)
}

active [TRANSACTION_COUNT] proctype transaction() {
  byte source_key = SOURCE, destination_key = DESTINATION;
  byte first_key = FIRST_KEY, second_key = SECOND_KEY;
  bool is_ordered, has_conflict;
  do
  :: if
     :: is_ordered -> acquire_in_order(first_key); acquire_in_order(second_key)
     :: else -> skip
     fi;
     prepare(source_key);
     prepare(destination_key);
     if
     :: atomic { has_lost_coordinator[_pid] -> has_lost_coordinator[_pid] = false; start_operation() }
     :: atomic { !has_lost_coordinator[_pid] && has_conflict ->
#ifdef TRY_FOREVER
          skip
#else
          is_ordered = true
#endif
        }
     :: atomic { !has_lost_coordinator[_pid] && !has_conflict ->
          REQUIRE(commit_holds_its_locks, holder[SOURCE] == _pid && holder[DESTINATION] == _pid);
          start_operation() };
        if
        :: _pid == OBSERVED -> progress: skip
        :: else -> skip
        fi
     fi;
     has_conflict = false;
     release_lock(source_key);
     release_lock(destination_key)
  od
}

inline fail_participant(key) { waiters[key] = 0; WHEN(!is_prepared[key], holder[key] = FREE) }

active proctype failover() {
  byte failover_count, shard;
  do
  :: atomic { failover_count < MAX_FAILOVER_COUNT -> failover_count++;
       select (shard : 0 .. 2);
       if
       :: shard < KEY_COUNT -> fail_participant(shard)
       :: has_lost_coordinator[shard] = true
       fi;
       shard = 0 }
  :: break
  od
}
