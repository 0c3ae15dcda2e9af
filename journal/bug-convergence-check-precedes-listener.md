# The convergence check of the replication tests ran too early

Seed 1192 of `RandomFaultsTest.KeepsGuaranteesForListenerOnAnotherLoop` failed, in a long run by a model. The fault was the test's.

Its only server had stored 433 keys, and the expected history had 430. The history is written by the listener, whose loop is up to 150 ms behind: it had proposed index 438,
and had seen the commit of 435. `has_converged` now also waits until the listener has seen its last entry committed. The comparison itself is unchanged.
