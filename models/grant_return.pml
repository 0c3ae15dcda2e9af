/* One cache and its issuer: a client and its session server, or that server and an authority. The cache reads one key and
 * returns it at any time, while other caches write it. The issuer queues reads, and answers them in any order. A return may be lost.
 * Follows src/common/protocol/returned_keys.h, src/client/grant_cache.cc and src/server/locking/{holder,issuer}. */
#include "common.pml"

hidden byte no_stale_cache;

mtype = { read, key_return, acknowledgement, grant, recall };
#define READ_COUNT 3
#define WRITE_COUNT 2

/* A message has the number of its read, and a value. */
chan to_issuer = [4] of { mtype, byte };
chan to_cache = [4] of { mtype, byte, byte };

/* The cache. A position is the count of returns before a read. */
bool is_cached;
byte cached_value, read_count, return_count, positions[READ_COUNT];

/* The issuer. */
bool is_granted, is_recalled, is_return_queued, is_queued[READ_COUNT];
byte value;

#ifdef ACCEPT_EARLY_GRANT
#define PERMITS_GRANT(number) true
#else
#define PERMITS_GRANT(number) (positions[number] == return_count)
#endif
#ifdef QUEUE_RETURN
#define ACCEPT_RETURN is_return_queued = true
#else
#define ACCEPT_RETURN is_granted = is_granted && is_recalled
#endif
#define ANSWER(number) \
  d_step { is_queued[number] && !is_recalled && nfull(to_cache) -> \
    is_queued[number] = false; is_granted = true; to_cache!grant, number, value }

active proctype system() {
  byte number, sent_value;
end:
  do
  :: d_step { read_count < READ_COUNT && nfull(to_issuer) ->
       positions[read_count] = return_count; to_issuer!read, read_count; read_count++ }
  :: d_step { is_cached && nfull(to_issuer) -> is_cached = false; return_count++; to_issuer!key_return, 0 }
  :: d_step { is_cached -> is_cached = false; return_count++ }
  :: d_step { to_cache?[grant, _, _] -> to_cache?grant, number, sent_value;
       WHEN(PERMITS_GRANT(number), is_cached = true; cached_value = sent_value); number = 0; sent_value = 0 }
  :: d_step { to_cache?[recall, _, _] && nfull(to_issuer) -> to_cache?_, _, _; is_cached = false; to_issuer!acknowledgement, 0 }

  :: d_step { to_issuer?[read, _] -> to_issuer?read, number; is_queued[number] = true; number = 0 }
  :: d_step { to_issuer?[key_return, _] -> to_issuer?_, _; ACCEPT_RETURN }
  :: d_step { is_return_queued -> is_return_queued = false; is_granted = is_granted && is_recalled }
  :: d_step { to_issuer?[acknowledgement, _] -> to_issuer?_, _; is_granted = false; is_recalled = false }
  :: ANSWER(0)
  :: ANSWER(1)
  :: ANSWER(2)
  :: d_step { is_granted && !is_recalled && value < WRITE_COUNT && nfull(to_cache) -> is_recalled = true; to_cache!recall, 0, 0 }
  :: d_step { !is_granted && value < WRITE_COUNT -> value++ }

  :: d_step { is_cached -> REQUIRE(no_stale_cache, cached_value == value) }
  od
}
