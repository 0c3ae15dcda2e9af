# Bug: with a long lease, a quick restart delays writes by 10 s more

State: fixed. Script: `long_lease_waits_twice`. Found by an independent test of the servers' fixes, by a model that wrote none of the code.

- **Symptom.** With a lease of 20 s, the slowest chmod took 30.1 s instead of 20.1 s. It is a regression of the holder row that names its process.
- **Cause (read).** The delay before a shard returns to its preferred leader is capped at 10 s. So it returns during the interim leader's recovery, while the row still names the killed process, and the successor waits a whole lease again.
- **Fix.** The cap does not apply to a term that inherited rows, unless all their processes reasserted before the leases expired. A first start has no rows.
- **Test.** `LeaseScenario.AQuickRestartDelaysAWriteByOneLongLease`. **Cost.** With such a lease, shards return to a restarted server after 1.25 leases instead of 10 s.
