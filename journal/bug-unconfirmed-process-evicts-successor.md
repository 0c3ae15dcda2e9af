# A process that hung during its start ended its successor

Found by an independent test of the confirmation stamps, by a model; that fix caused it. A process hung before its first confirmation, and a second one with its id
became `up`. When the first resumed, it was confirmed, and the second exited with code 3. No change was lost.

Stamps order confirmations, not starts, so to a leader the resumed process looked like a restart of the other.

A follower now reports its uptime while it is unconfirmed or receives stamps. The send time of the request gives the leader a lower bound of a confirmed process's start, and the arrival of the response
an upper bound of an unconfirmed one's. If the unconfirmed one is certainly earlier, it gets no stamp and is told to exit. No delay of a dead process's message can end a live one this way.
It costs two bytes in each append and its response.

`unconfirmed_process_evicts_successor` and `DurabilityTest.ProcessThatHungBeforeItsConfirmationExitsInsteadOfItsSuccessor` show it.

The earlier process can still be the one that stays if no leader has heard the later one. [A later fix](bug-long-hung-process-evicts-successor.md) covers starts that differ by less than the clock drift since then.
