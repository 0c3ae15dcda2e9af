# Stored results

## Problem

A shard stores each mutation's result so that a resend returns it. In 0.1.0 ordinary use of that table took the
cluster down:

| Use | Cause |
|---|---|
| A program keeps one `unknown` error | The session's floor stopped, so each shard kept its next 65,536 results |
| A restart after that | Rows were restored in slot order into a sorted vector, which is quadratic, without yielding. The leader lost its quorum meanwhile, and so did each successor |
| Many short sessions | A session's last burst stayed for 15 minutes, and nothing bounded the sum |
| Leadership that keeps changing | Expiry first ran after 60 s of a term |
| A split, merge or `rmdir` | It copied the directory's results in one message, which could exceed the frame limit. A split or merge added the floor of every session |

## Where a result lives

| Option | Cost of a move | Verdict |
|---|---|---|
| Copy the results in chunks, before and under the locks | Linear, with a scan of the table or an index by directory on the hot path | Rejected on paper. Also, the session server would not know which shards hold the copies, so it could not release them |
| Read results from the store on demand | The same | Rejected on paper. It removes the restore, but a scan must see uncheckpointed rows, which would then have to pass through the row cache |
| **Leave results where they were made; pass on the list of those shards** | One triple for each shard | Chosen |

The new owner of a name asks the listed shards before it executes a resend. The answer cannot change while it owns the
name, and a version number detects that the name has left and returned meanwhile.

The first sketch asked only for resends. That is wrong: a *first* copy can wait in a paused session server while its
resend executes elsewhere. Asking for every first copy would double the cost of a hot directory just after it splits. So
each source carries two request epochs: the latest of any result, and the latest of a result that a resent copy made. A
first copy asks only if its epoch is at most the second. The epoch went from 60 s to 1 s, because sessions are redirected,
and so resend, exactly when a directory becomes hot: with the old epoch the lookups would last a minute.

`rmdir` reads the list as a fact, which must be equal at the prepare. The epoch changes each second, so it is rounded up to 64.

## When a result goes

- **Retained ranges.** The floor passes an `unknown` mutation, and each later mutation names it in a list of ranges. The
  shard intersects the sets that it hears, so their order does not matter. Merging ranges to bound the list was
  rejected: a released sequence would return, and a delayed copy would apply again. At 128 ranges the floor stops instead.
- **Release.** A session sends its window after a burst and when it closes. Its server batches that to the shards that
  answered it.
- **No row after a close.** A floor must normally stay to bar delayed copies. But a mutation with several copies is
  answered only by a resent one. So if every mutation was answered and no resend asked this shard, no copy is left.
- **Row limit.** Evicting the least recently used session would hit exactly the session that waits to resend. The shard
  instead trims idle sessions to an equal share, longest idle first, and at twice the limit refuses those above their share.
- **Slots are reused lazily.** A mutation overwrites one released row; the sweep erases the rest. Before, the first
  mutation after a burst erased the whole burst, and the next ones inserted it again.

The row format is unchanged, so rows of 0.1.0 restore as they are.

## Measurements

All on one 32-core machine with a load average of 40 to 100 from other work.

CPU time for one lookup and record, including the log entry of 64 results; a throwaway loop of 3 million mutations
against `ResultTable`, old and new alternately:

| Sessions × concurrent calls | 0.1.0, ns | Now, ns | Log bytes, before and now |
|---|---|---|---|
| 40,000 × 1 | 576, 796, 736 | 634, 535, 644 | 17.5, 17.4 |
| 2,000 × 8 | 285, 320, 274 | 237, 212, 242 | 11.7, 11.6 |
| 16 × 1,000 | 291, 307, 296 | 256, 270, 260 | 12.4, 11.4 |

At 40,000 sessions the gain is within the noise. Dropping the directory from the row was expected to save 6 bytes, and
saved none: entries are compressed.

Three servers, one run each:

| Case | Result |
|---|---|
| Restart after 1.1 million calls behind a retained error, or after 1,600 sessions of 1,000 calls | No failed write in 15 probes |
| Split after 3,200 such sessions | No failed create or probe |
| 250,000 creates in 100 splitting directories, before and after 40,000 sessions | 7.5 s, 7.7 s |
| Data of 0.1.0, killed while stuck in a split with 3.2 million results on one shard | All shards serve 3.6 s after the start |

## What the tests found

- With short retentions, the simulator found a router that repeated an expired resend every 10 ms until the caller's
  timeout. The authority now answers `unknown`, which the router passes on.
- Reading that path showed that a session's first mutation after 15 idle minutes carried an expired epoch, so it could
  never be resent. The library now refreshes an epoch that is older than 2 minutes first.
- A test on real servers made no remote lookup at all. After a restart no server has a layout, so the resend went to the
  home shard, which had the result. For the same reason, the first test of a delayed first copy passed with that lookup
  removed; it takes a merge to reach it.

| Planted bug | Failing directed tests | Failing seeds of 391 |
|---|---|---|
| No lookup on former owners | 2 | 5 |
| No lookup for first copies | 1 | not run |
| A close erases the floor after a resend | 1 | not run |
| Recovery yields only between pages of the store | 1 | not run |

## The protocol in detail

A client that gets no reply cannot know whether its mutation applied, so it sends it again. Each mutation carries (client, sequence), and
its result is journaled with its change. A resend finds that result and returns it.

To bound the stored results, each mutation names the sequences that its client still needs, and so does a session that becomes idle or closes.
A shard drops a client's remaining results after 15 idle minutes, and then answers its old requests with `unknown`.

A result stays on the shard that executed it, although the name may move. So a split, a merge or an `rmdir` gives the next owner of the names a list of
those shards, which it asks before it executes a mutation that may have had an earlier copy. The **request epoch**, a
cluster-wide count of seconds that all copies of a mutation share, tells which mutations are too recent for that.

Each shard stores the epoch every 30 s, also when idle, and only the leader of a shard that can commit advances it. So a restart of all
servers takes it back by at most 40 s, and a shard keeps its results through an outage. The epochs that clients send never advance it.
A server that has neither led a shard nor seen the epoch advance for 30 s sends none. Its clients keep their last epoch for 2 minutes, and
then hold their mutations back.
