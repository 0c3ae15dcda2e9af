# Bug: A revocation is refused, or bypassed

State: open. Seen on commit 05c7f69. The scripts are in `tests/reproductions/`. A cause that was only read in the code is
a suspicion, and its line numbers are those of that commit.

## `revoke_refused_during_stuck_change`

No certificate can be revoked while a change of membership is stuck after its learning phase.

- Observed: `revoke exited with 1: not every running server enforces the revocation after 60 s; it needs a quorum, so repeat the command`, although the membership
  group has one. `the user then created 21 of 32 files`.
- Repeated: 3 of 3. Control (the same two servers die after the drain): PASS, revoked at once. A change that is stuck in its learning phase (`--learning`): PASS.
- Cause (read): src/common/protocol/membership.cc:134 refuses every change, revocations included, in the joint and retiring phases. Those end only when every shard is
  settled. cli/cluster/certificates.cc, `revoke_certificates`, hides that refusal, and blames the quorum.
- Same mistake (not run): drain_with_server_down reaches that state with one failed server.
- Found by an independent test of the servers' recorded and suspected faults, by a model that wrote none of the code.

## `revoked_writes_through_resumed_server`

A server that missed a revocation forwards the holder's new mutations to peers that know of it.

- Trigger: a server is paused or stopped during `certificate revoke`. Over a second after that command has returned, the holder opens **new** sessions
  to that server with the library, from a client.toml that reaches no other server. The server then resumes.
- Observed, 3 of 3: `revoked certificates created 47 files; acknowledged in each round: [0, 16, 8, 7]` (49 and 58 files in the other runs).
  The server heard from its peers, since it relayed their acknowledgements. These were not mutations in flight at the revocation.
  With a stop and a start in place of the pause, 4 of 5 rounds applied 1 to 3 creates.
- Control (the pause begins after the revocation): PASS; 0 files.
- Cause (from the code): only the session server checks revocations (src/server/session/session_server.cc:100). It forwards calls without knowing that its
  membership is current, and acts on a new one only after it has fetched and written it (replication/membership_learner.cc). The authority, which
  knows the revocation, gets no serial number or membership version with the request.
- Same mistake (guess): a slow disk under the `membership` file would widen the window; a revoked admin's calls would pass in it too.
- Found by an independent test of access control and limits, by a model that wrote none of the code.
