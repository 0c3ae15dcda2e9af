# Bug: a process that hung for long ends its successor

State: open; it remains of `unconfirmed_process_evicts_successor`. Script: `long_hung_process_evicts_successor`. Found by an independent test of the fixes, by a model that wrote none of the code.

- **Symptom.** A process resumed after 90 s, and the healthy one that had started 0.3 s after it exited with code 3.
- **Cause (read).** `Leader::update_stamps` bounds a start time by the uptime less the clock drift, so the order of two starts is lost once the hang exceeds 100 times their distance.
- **Untried.** Keep the bound from the first contact with a process, when its uptime was short.
