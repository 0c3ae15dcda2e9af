# Bug: incomplete frames exhaust a server's memory

State: fixed. Script: `revoked_certificate_memory`. Found by an independent test of access control and limits, by a model that wrote none of the code.

- **Symptom.** With a revoked certificate, 240 connections that each sent all but one byte of a frame of 8 MiB took over 3 GiB. A valid certificate could do the same.
- **Cause.** Revocation was checked only at `Hello`. No timeout covered the first frame, and no limit the incomplete frames of all connections.
- **Fix.** A revoked certificate is refused right after the handshake. The first frame that is not empty must arrive within 30 s. `PartialFrameBudget` bounds the incomplete frames
  of a session loop at 256 MiB, before and after `Hello`, and closes the newest connection of the certificate that has the most.
- **Rejected.** A small limit for the first frame: administrative calls travel in it, and one `Hello` would lift the limit. Closing the oldest connection: under a real flood no frame would complete.
- **Tests.** The script, `PartialFrameBudget.*` and `ConnectionTest.ClosesAPeerThatSendsNoFirstFrame`. **Cost.** A map update for each read that leaves over 16 KiB of a frame.
