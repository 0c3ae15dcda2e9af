# Bug: Sessions stay on a server that cannot send

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `session_stays_on_mute_server`

A session stays on a server that can receive from its peers but not send, long after the election.

- Trigger: one server of 3 receives from its peers, but its bytes to them are held back.
- Observed: `the session of server 0 took 0.41 s, and those of server 2 2.42 s, 2.41 s, 2.37 s`.
- Repeated: 3 of 3 at the default lease. Control (the server is killed): PASS, 0.37 s for all. With LEASE_MS=4000 the excess was 1.4 s, under the script's limit.
- Cause (read): src/server/session/session_channel.cc:12 counts peers that it hears, not peers that hear it (`hears_self` in peer_directory.cc has that).
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.

Commit ec1529d has [a fix that is not applied](bug-resend-refused-after-idle-restart.md#a-fix-that-is-not-applied).
