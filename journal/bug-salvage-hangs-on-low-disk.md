# Copying the intact shards hung on a low disk

Found by an independent test of [the fix for bad blocks](bug-damage-in-different-shards-stops-cluster.md), by a model; that fix caused it. With a store of 202 MiB, 120 MiB
available and one flipped bit, the server never finished its start.

The copy waited for disk space like any other write, but nothing frees any during a start.

The copy now begins only with room for 9/8 of the store and 32 MiB more. Otherwise the server keeps no shard and rebuilds all, as it did before that fix. If another program fills
the disk during the copy, the server still waits, and a restart then takes that path. `salvage_hangs_on_low_disk` shows it.
