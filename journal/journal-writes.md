# Journal writes

## Problem

Every acknowledgement waits for a sync on 8 of 15 servers, and on one machine 16 journals share a disk. The
disk completes about 10,000 syncs a second in total, so 100 us of CPU for each is a whole core.

## How a batch reaches the disk

The program was removed after commit f875e3d; check that commit out to run it.
`experiments/journal_sync` overwrites a prewritten 32 MiB file, 1,000 batches for each row. Sixteen copies ran
at once on a shared 32-vCPU machine (ext4, virtual disk, load average up to 50). The figures are the means of
the 16 copies in three runs.

    cmake --build --preset release --target journal_sync
    for i in $(seq 16); do build/release/bin/journal_sync file$i & done; wait

| Method | Batch | CPU per batch, us | Latency, us |
|---|---|---|---|
| Buffered write, `fdatasync` | 4 KiB | 195, 149, 134 | 1,853, 1,812, 1,518 |
| `O_DIRECT` write, `fdatasync` | 4 KiB | 88, 74, 89 | 1,740, 1,563, 1,251 |
| `O_DIRECT \| O_DSYNC` write | 4 KiB | 82, 96, 101 | 1,505, 1,477, 1,338 |
| Buffered write, `fdatasync` | 32 KiB | 142, 129, 138 | 1,859, 1,698, 1,390 |
| `O_DIRECT` write, `fdatasync` | 32 KiB | 76, 76, 103 | 1,634, 1,520, 1,520 |
| `O_DIRECT \| O_DSYNC` write | 32 KiB | 78, 83, 99 | 1,487, 1,346, 1,357 |

Direct I/O saves about 40% of the CPU, and keeps data that is never read out of the page cache. `O_DSYNC` was
expected to save more by removing a system call. It saves no CPU; its latency is about 8% lower on average, which
is less than the difference between runs. The journal uses `O_DIRECT` with `fdatasync`.

The cost does not depend on the batch size up to 32 KiB. The number of syncs is what to reduce.

## Format decisions

These were reasoned, not measured.

- **Batches are padded to 4 KiB.** Packing them would rewrite the last sector of a synced batch, which a power
  loss could tear. Padding costs 2 KiB a sync on average, or 20 MB/s at 10,000 syncs a second.
- **The checksum seed includes a random salt.** With only the generation, a client could store an xattr that
  passes for a batch after the file is recycled.
- **Recovery starts a new segment.** Overwriting a torn batch with a shorter one would leave blocks of the same
  generation behind it. A new segment costs 1 MiB of zeros at each start.
- **A batch records the trim point.** Otherwise a deleted first segment would be indistinguishable from a
  trimmed one. The price is that an idle journal frees nothing until its next batch.
- **Recycling renames the file twice.** Rewriting the header in place would make a crash at that moment look
  like damage, and cost a rebuild of the whole server.
