/* Three transactions repeat forever on locks of different shards. Each tries first, and after a conflict
 * acquires in the global order through FIFO queues.
 * Follows src/txn/transaction.cc and src/lock/lock_table.cc. */
#include "common.pml"

#define TRANSACTION_COUNT 3
#define FREE TRANSACTION_COUNT
/* With three keys the transactions form a cycle; with two, all of them share each queue. */
#ifndef KEY_COUNT
#define KEY_COUNT 3
#endif
#define MAX_FAILOVER_COUNT 2
/* The transaction whose commits count as progress. */
#ifndef OBSERVED
#define OBSERVED 0
#endif

hidden byte commit_holds_its_locks;

byte holder[KEY_COUNT] = FREE;
bool is_prepared[KEY_COUNT];  /* A prepared lock survives the failover of its shard. */
chan waiters[KEY_COUNT] = [TRANSACTION_COUNT] of { byte, byte };  /* Priority and transaction. */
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

inline admit_waiter(key) {
  is_prepared[key] = false;
  if
  :: nempty(waiters[key]) -> waiters[key] ? _, holder[key]
  :: empty(waiters[key]) -> holder[key] = FREE
  fi
}
inline release_lock(released_key) { atomic { WHEN(holder[released_key] == _pid, admit_waiter(released_key)) } }

/* The router resends the request if a failover has dropped it from the queue. */
inline acquire_in_order(key) {
  do
  :: atomic { holder[key] == _pid -> break }
  :: atomic { holder[key] == FREE -> holder[key] = _pid; break }
  :: atomic { holder[key] != _pid && holder[key] != FREE && !(waiters[key] ?? [_, eval(_pid)]) ->
#ifdef UNFAIR_QUEUE
       waiters[key] !! TRANSACTION_COUNT - _pid, _pid
#else
       waiters[key] ! 0, _pid
#endif
     }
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
     :: atomic { has_lost_coordinator[_pid] -> has_lost_coordinator[_pid] = false; is_ordered = false }
     :: atomic { !has_lost_coordinator[_pid] && has_conflict ->
#ifdef TRY_FOREVER
          skip
#else
          is_ordered = true
#endif
        }
     :: atomic { !has_lost_coordinator[_pid] && !has_conflict ->
          REQUIRE(commit_holds_its_locks, holder[SOURCE] == _pid && holder[DESTINATION] == _pid);
          is_ordered = false };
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

inline fail_participant(key) {
  do
  :: nempty(waiters[key]) -> waiters[key] ? _, _
  :: empty(waiters[key]) -> break
  od;
  WHEN(!is_prepared[key], holder[key] = FREE)
}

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
