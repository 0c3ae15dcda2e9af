# The leader's rows, and the CPU of a request

## Problem

At 45,000 files/s the eight hot event loops were full, and 79% of their time was in user space: 135 µs for a file. The
profile was flat, and its top entries were lookups. A pointer chase over 256 MiB takes 180 ns a step here with huge
pages and 360 ns without. A cached row cost five such steps (control bytes, slot, row, key, value), and three frees of
cold memory at its eviction.

## Changes

Shares are of the hot loops' samples, from one profile each; latencies are single runs on a busy machine.

| Change | Before | After |
|---|---|---|
| Rows in append-only logs under one index; results, prepared work and decisions bypass the cache; rows are ordered only when a scan needs them | Lookup 5.6%, ordering 2.6%, eviction 1.1%, `memcmp` 1.9%; create p50 82 ms at 45,000 files/s | Lookup 3.6%, `memcmp` 0.9%, the others under 0.3%; create p50 15 ms |
| Encoding through a pointer, futures without atomics, intrusive task lists, a separate frame for a mutation's execution, a hashed result table | create p50 15 ms | 12.5 ms, without the directory's chmod; not separable from noise |

The cache is now bounded in bytes. A bound in rows had allowed 131,072 rows of up to 1 MiB.

## Compiler options

Noise between runs exceeds these effects, so even and odd servers of one cluster ran different builds, and the profile
counted the samples of the project's own code on the hot loops.

| Build | Samples, plain against changed | Of a whole loop |
|---|---|---|
| ThinLTO and `-O3` | 3,844 against 3,452 | 5% |
| The executable's text on huge pages (`MADV_COLLAPSE`) | 2,998 against 2,824 | 3%, within the spread between servers |

## What is left

At 40,000 files/s a hot loop spends 37% in the kernel's TCP path, 8% in TLS, 9% in RocksDB lookups, 7% as a session
server, and at most 6% in any other component.

## A filter of absent names

A create probes every sorted run of the store for its new name, and one profile had put store lookups at 26% of a hot
loop. The commit "Try a Bloom filter of the names of a shard's busiest directory" answers those probes from memory, and
the next commit reverts it. In a paired run with 2 million files, RocksDB had 370 samples without it and 286 with it, of
about 6,300 in all: checkpoints had meanwhile got unpartitioned filters, which took most of that cost away. One percent
does not pay for a second structure whose mistake would let a name be created twice. [store-bursts.md](store-bursts.md)
has a second attempt, inside the store.
