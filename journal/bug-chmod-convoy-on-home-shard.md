# Bug: a chmod of a hot directory queues all changes on its home shard

State: fixed. Test: `DirectoryChmodTest.CreatesDoNotQueueBehindIt`.

## Symptom

On 16 machines, the saturated main job fell from 195,000 to 40,000 files/s ([where-the-time-goes.md](where-the-time-goes.md)). One shard loop was 91% busy. It had ordered
183,000 transactions against 1,000 elsewhere, delayed 471,000 plans, and delegated 27,000 renames.

## Cause

That server gathers the directory's statistics, so the gather was the first guess. It was wrong: a gather takes no lock. The count gave the cause away, because 183,000 is
about all the creates and renames of one of the directory's 16 shards.

The same shard is the directory's home. Other shards check the directory's mode against their server's cached value, but the home takes a shared lock on its `ownership`.

1. A rename to another shard holds that lock for a commit.
2. The job's one chmod a second waits for those renames, in the lock's queue.
3. A lock with a waiter refuses everybody. So each create gives up its fast path, and takes three locks in order, with a new plan and a turn of the plan admission for each. Each rename is delegated.
4. The creates then hold the lock while they wait for their next turn, and the next chmod waits for all of them. Once that takes a second, the convoy never ends.

## Options

| Option | Result |
|---|---|
| **A plan on one shard overtakes every writer of `ownership` that is not prepared** | Chosen. Such a plan takes effect at once and holds no lock, so it cannot delay the writer. An unprepared writer has committed nowhere |
| The home uses its server's cached value too | Not built. Every create in a small directory would need a grant, and a chmod a recall |
| The home reads without a lock, and the participants verify the mode | Not built. A `mkdir` on another shard would first fetch the parent's mode, which is a round trip |
| Overtaking for all shared locks | Wrong. A shared lock of a part or of a link group permits a write, and a split reads the names under its exclusive lock |

A rename to another shard must still wait, or it would starve the chmod. It is no longer delegated, because a batch only helps with a contended destination, and gives the gathers a second round.

On the same machines the first change kept the rate between 195,000 and 226,000 files/s for 12 s, in one run whose hosts took up to 3.8 cores. The home shard ordered 4,580 transactions in 10 s. It delegated all of them, and
188 of 616 gathers took a second round, which led to the second change.

In a first version of the test, 64 creators and 4 renamers run beside a loop of chmods for 0.5 simulated seconds:

| | Renames and chmods | Ordered transactions |
|---|---|---|
| Before | 342 | 1,409 |
| Local plans overtake | 377 | 339, beside 7,948 creates |
