# Bounding the memory of replies

## Problem

10,000 concurrent reads of a 1-byte xattr took servers past 5 GiB, because the inode also had 15 xattrs of 64 KiB and
each read moved all of them. Admission control counted the bytes of calls and not of replies. A listing could take 5 MB,
and each connection could hold 64 MiB of unread output, with no total.

## Xattrs

| Option | Verdict |
|---|---|
| One stored row for each xattr | Not built. It changes the stored format, and does nothing for listings |
| Always send only the requested xattr | Not built. Small sets would lose their replicas, and each absent name would cost a round trip |
| Send sets of up to 2 KiB whole, and otherwise one value or the names | Chosen. The library merges the parts under one grant, so large values stay cached |

The authority decodes the row into views, so a read no longer copies 1 MiB either.

## Budget

The size of a reply is known only after the read, so a call reserves an upper bound first. Done for every call, that
would allow 16 concurrent `listxattr` calls or 6 listings with the largest limit, although nearly all are tiny. So a
read first runs without a reservation, and the authority omits a large value. That costs large values one more round trip. A
listing that finds the budget used up first tries 256 entries. It discards that page if the directory is longer, because
growing a reservation while holding it can deadlock.

Unread output needs feedback. The queue length of the socket belongs to another thread and misses the kernel's buffers,
and the simulator has no such queue. A receipt in the protocol has none of these problems, and costs two bytes for each 16 KiB.
A client that sends receipts without reading meets only the limit of its connection.

A queued call is refused after 1 s. Only a running library resends it, which removes the calls of stopped clients from
the queue before their replies are built. The budget is 32 MiB because a link between servers drops frames above that.

## Measurements

3 local servers on 32 cores with a load average of about 70 from other work, one run each. Memory is the highest peak of
any server since the start of the run, which was 157 MiB before the reads. Names have 240 bytes or more.

| Load | Before | After |
|---|---|---|
| 100 reads of the 1-byte xattr | 0.9 s | under 0.1 s |
| 1,000 | stopped at 2 GiB | 0.1 s |
| 10,000 | | 0.2 s |
| 10,000 reads of 64 KiB in one session | | 2.5 s, 305 MiB |
| 30 such reads in each of 300 sessions | | 4.8 s, 610 MiB |
| 500 listings of 10,000 entries in one session; in 500 sessions | | 18.9 s; 20.4 s, no new peak |
| 300 sessions start 10 such listings each and are stopped | | no new peak; another client's listing took 1.5 s, and 0.1 s four seconds later |

## Not bounded in bytes

The first pass of a read has up to 2 KiB of xattrs or 4 KiB of link target, and only the limits on calls bound it.

## A burst that did not reach the budget

`ListingsBeyondTheBudgetOfASessionWaitAndSucceed` sometimes read a count of 0 queued replies under ThreadSanitizer, because admission control had
queued the listings first; see [bug-tests-fail-on-slow-hosts.md](bug-tests-fail-on-slow-hosts.md).
aa205a5 repeated the burst until one was queued. That was reverted, because reservations that leak across bursts could then satisfy the test.
