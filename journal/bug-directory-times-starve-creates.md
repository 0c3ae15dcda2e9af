# A backlog of a directory's set_times starves its creates

**Found by** an independent test of overload, by a model that wrote none of the code. Script: `directory_times_starve_creates`.

**How it showed.** One user sent 30,000 `set_times` calls on a split directory. Another user's create there waited for its whole timeout.

**Cause.** Each call locks every part exclusively, and the queue of a lock is ordered by age, so the create waited for the whole backlog.

**Fix.** At most 8 mutations of one user and one target acquire their locks in order at a time. One that has waited for that counts its age from then. A first attempt subtracted only that wait from the age. The calls had
also spent seconds in their first tries, so they kept overtaking the create, which took 3.3 s.

**Test.** `ManyWaitersTest.ACreatePassesTheBacklogOfItsDirectorysTimes` in the simulator.

**Cost.** The calls of the backlog are no faster than before, and most still time out.
