# Bug: unread small replies exhaust a server's memory

State: fixed. Script: `unread_small_replies_fill_memory`, which is also its test. Recorded as a limit of the design; a model reproduced it on 0.3.0.

- **Symptom.** 20 connections of one user sent 100,000 small reads each, and read nothing. The server grew by 985 MiB, and more with each further connection.
- **Cause.** The reply budget counts only replies of over 512 bytes, and trusts receipts. The other limit, 64 MiB, is for each connection.
- **Fix.** Every 100 ms, a session loop adds up the unsent output of the connections that have over 64 KiB. Beyond 256 MiB it closes the newest such connection of the certificate with the most.
  That is above the 160 MiB which the reply budget permits.
- **Wrong guess.** With a value of 450 bytes the replies were counted, and the reply budget closed the connections.
- **Cost.** A comparison for each frame. **Remains.** The first pass of a read has up to 4 KiB, which only the limit of 262,144 calls bounds. No exhaustion by that was seen.
