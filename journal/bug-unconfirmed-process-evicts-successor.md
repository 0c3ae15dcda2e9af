# A process that hung during its start ends its successor

State: open. Found by an independent test of the confirmation stamps, by a model; that fix caused it. `unconfirmed_process_evicts_successor` is an expected failure.

A process hung before its first confirmation, and a second one with its id became `up`. When the first resumed, it was confirmed, and the second exited with code 3.
Only one of them counts at any time, so no change is lost, which makes this the lesser bug.

Stamps order confirmations, not starts. To a leader, the resumed process looks like a restart of the other. No fix was tried. A leader could withhold the stamp while it still
hears the confirmed process, but the two take each other's connections, so it may not hear both.
