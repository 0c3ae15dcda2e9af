# A server's only process exited as superseded

Found by an independent test of the confirmation stamps, by a model; that fix caused it. A sole voter lost its data, and was restarted with empty shards
as the manual says. At the next `add-server`, it exited with code 3, and half the shards stopped.

The emptied group's terms started again. A former member had kept a stamp of the old terms, and reported it when it joined again, so the
leader took it for that of a later process.

A server now forgets a group's stamps and its confirmation at the second version in which it is no member. At the first, a leader of the joint phase may still
need it. The cost is that a resumed server is confirmed again. `only_process_exits_as_superseded` shows it.
