# Bug: After a chmod, over 1,024 stats stall the mount

Found by an independent test of the mount's fixes, by a model. The script is `tests/reproductions/chmod_deadlocks_request_threads.py`.

Each stat held a thread while it waited for the [refresh](bug-stale-mode-after-chmod.md), whose own requests then had none. Waiting threads
no longer count towards the limit, so a burst costs two threads for each caller. The script is the only test, and is run by hand.
