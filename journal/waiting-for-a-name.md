# Waiting for a name

## Problem

Pipelines polled with `stat`. Each poll can take a grant on the absent name, and then a paused poller delays the creator by a lease.

## Options

| Option | Problem |
|---|---|
| Wait for the revoke of the absent name's grant | The creator waits for every waiter. Such grants also stop above 32 changes a second, as in any output directory |
| A call `(directory, name)` that waits at the authority | The library must find each missing ancestor with two round trips. The call follows its directory through renames, so after `mv out out.old` it reports `out.old/done` as `out/done` |
| An ordinary lookup of the whole path, which the session server repeats when any name on it changes | Chosen |

The chosen call needs no second path resolver, and checks permissions again at each repetition. The request to the authority says "answer when this name is no longer bound to this inode". That is a level, not an edge,
so any number of waiters can join it at any time, and a resend after a split or a failover loses nothing. Its answer proves nothing either, so a plan can send it before its commit, and the second lookup overlaps with the commit.

I first wanted the waiting calls to count as ordinary ones. They would have filled the admission window and the slow-operation log, so they have a limit of their own, beyond which clients poll with their backoff.

## Result

With three servers on one loaded machine, 200 waits ended a median of 0.04 ms before their creators got their replies, and 20 ms after them at the 99th percentile. The median create took 1.8 ms.
A wait for 25 s sends three or four calls.

## Not done

A path through a symlink or `..` takes several lookups, and only the last is watched. The library repeats the whole walk every 10 s.
