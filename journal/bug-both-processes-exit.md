# Bug: both processes with one server id exit

State: open, without a script. An independent test of the servers, by a model, saw it once in 30 trials with pauses, before [the fix for long hangs](bug-long-hung-process-evicts-successor.md). The server is then down until it is started again.

- **Cause (read, not traced).** Each group decides by itself. A leader that has not heard the later process confirms the earlier one, and another leader tells the earlier one to exit. The later process then learns of the accepted stamp, and exits too.
- **Untried.** Let only the order of the starts end a process, and let an accepted newer stamp merely end its confirmation. The superseded process must then also refuse to vote in a recovery election, because it would be one more old disk. That needs `models/restart.pml`.
  Sharing the start bounds among the groups of a server would only make it rarer.
