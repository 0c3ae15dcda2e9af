"""One flipped bit on each of two servers, in adjacent shards, stops one of these shards for good.

The steps are those of damage_in_different_shards_stops_cluster.py. Server 0 is damaged in the last file of a shard, and
server 1 in the first file of the next shard. Each row still has two intact copies.

Expected: within 40 s, all 64 xattrs can be read.
With --control, only server 0 is damaged.
"""
import itertools

from damage_in_different_shards_stops_cluster import damage_different_shards
from harness import run_reproduction

SHARD_SHIFT = 52


def select_adjacent_inodes(inodes):
    return next((first, second) for first, second in itertools.pairwise(sorted(inodes))
                if first >> SHARD_SHIFT > 0 and (second >> SHARD_SHIFT) - (first >> SHARD_SHIFT) == 1)


run_reproduction(lambda deployment: damage_different_shards(deployment, select_adjacent_inodes, mask=1))
