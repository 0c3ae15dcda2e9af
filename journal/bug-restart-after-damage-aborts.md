# Bug: A server that finds damage during its start can abort instead of restarting

State: fixed. Found by an independent test of the store's repair, by a model. The script is `restart_after_damage_aborts`; it is a race, and there is no deterministic test.

- **Symptom.** After "restarting", the process ended with an uncaught `std::system_error` for `EAGAIN`. Without a supervisor it stayed down.
- **Cause** (by reading). One thread called `execl` while others were still creating threads, which Linux then refuses.
- **Fix.** Before the exec, a terminate handler is installed that waits for it. With 150 starts in each run, 2 of 3 runs failed before, and 0 of 6 after.
