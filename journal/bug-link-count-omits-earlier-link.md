# Bug: a stat returns a link count that the file never had

State: fixed. Script: `link_count_omits_earlier_link`. Found by an independent test of hard links, by a model.

- **Symptom.** One writer alternated `link` and `unlink` between 16 and 17 links, while others renamed other links of that file. A stat or a listing gave 15, without any fault.
- **Cause.** A read waits only for the transactions that were prepared when it arrived, and evaluates the row afterwards. That is right for exclusive locks. But changes of links share their lock, so during the wait a link could
  be prepared and acknowledged, and the unlink after it be applied.
- **Fix.** A read of the link group that still finds a prepared change then queues for that lock in shared mode, and evaluates the row when it gets it.
- **Rejected on paper.** Waiting until no change is prepared starves the read beside several writers. Letting every change wait for the prepared ones, as a new link does, can deadlock: two replacing renames may each be prepared on one inode's shard and wait on the other's.
- **Tests.** The script, also with `--list`, and both variants of `LinkCountTest.AnUnlinkCountsOnlyWithTheLinkThatReturnedBeforeIt`, which saw 15 before.
- **Cost.** While such a read is queued, further changes of that file's links wait for the ones in progress, and acquire their locks in order. Other reads only look the lock up once more.
  With 8 sessions that change the links of three files and 6 that read them, one run of 35 s on a loaded host made 70,001 changes and 37,191 reads, beside 82,562 and 48,894 in release 0.4.0.
  With server kills, it made 50,239 and 52,578, beside 52,524 and 83,527. The longest calls took about as long as before.
