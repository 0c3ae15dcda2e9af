# Bug: damage in different shards of two servers fails a backup

State: fixed. Script: `damage_in_different_shards_fails_backup`. Found by an independent test of the servers' fixes, by a model that wrote none of the code.

- **Symptom.** With the third server down, `backup` and `scrub` exited with 1, although each shard had an intact copy.
- **Cause.** The reply that one copy is damaged removed its server from the cut for all shards.
- **Fix.** It removes only that replica. The script is the test, run by hand.
