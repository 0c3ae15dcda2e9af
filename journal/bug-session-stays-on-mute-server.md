# Bug: Sessions stay on a server that cannot send

State: fixed. Found by an independent test of the servers' recorded and suspected faults, by a model. Script: `session_stays_on_mute_server`.

- **Symptom.** One server of 3 received from its peers, but its bytes to them were held back. Its sessions needed 2.4 s for their creates, and another server's 0.4 s.
- **Cause.** `is_connected_to_quorum` counted the peers that the server heard, not those that heard it. The sessions left only on the later advice for stuck calls.
- **Fix.** Each peer's status already says whether it hears the receiver. The replicator publishes `is_mute` when fewer than F of the peers that it hears do,
  and the lease updates then report an isolated server. In one run of the script the sessions took 1.0 to 1.2 s: 0.6 s until the peers report the silence, and one renewal interval.
- **Test.** `MuteServerTest` in `simulation_test`. The script asserts a real time, so it is run by hand.
- **Cost.** None measured. No message changes.
