# Resending without a timer per request

## Problem

About 300,000 requests per second pass through the routers. Frames can be lost and leaders change, but a request
may also wait a whole lease for a lock, so slowness proves nothing.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A timeout per request | A timer insertion and removal each, and every request behind a paused client is resent. |
| Acknowledgements and retransmission in the mesh | Duplicates TCP, and does not cover a change of leader. |
| Resend on evidence | Chosen. The evidence is a new term, or a gap that the mesh reports. |

One 10 ms tick looks at the oldest request of each shard. After 100 ms it sends a probe with term 0 to the leader
and to the next voter. The probe's frames expose a lost final frame in either direction, and its `NotLeader`
reply names the leader. Without a serving leader, requests are parked and only probes travel: at most 200 per
second and shard, however many requests wait. A forwarded mutation costs 1.1 to 1.4 us, test fixture included
(see `nested-client-leases.md`).

## Which replies count

- Accepting a reply to any copy is wrong. The error of a first copy is not journaled, so a resent copy can still
  apply after the client was told `EEXIST`.
- Accepting only the latest copy's reply can starve a slow request under steady loss.
- So each copy has its own id, and a reply counts unless `is_resent` or the shard has changed since that copy.
  `NotLeader`, `WrongShard` and a refusal after an ambiguous copy count only for the latest one.

## Layouts

A name without a cached layout goes to its directory's home shard. Most directories have one fragment, which is
there, so they need neither a fetch nor a cache entry. A fragmented directory pays one `WrongShard` per server.

## A resend after an old loss

On a healthy cluster, a rename through a mount kept the kernel's lock for a whole lease in 3 of 10 runs. Its copy was marked as resent, so
it could not give up early. The router read the mesh's loss count only in its tick, which does not run without requests. The first request
after a pause was therefore blamed for every loss since the previous one, such as those of the start. The first guess, an incomplete
plan in the recall, was wrong; the counter `router.resent_after_loss` showed the cause. The router now also reads the count before each copy.
