# Bug: `batch` drops replies on a nonblocking pipe

State: fixed. Script and test: `batch_drops_replies_on_nonblocking_pipe`. Found by an independent test of the clients, by a model that wrote none of the code.

- **Symptom.** `batch` exited with 1 after 1,545 replies for 1,564 created files.
- **Cause.** The output thread took `EAGAIN` for a fatal error.
- **Fix.** It writes to the descriptor itself, and polls after `EAGAIN`; stdio cannot continue after that error. It costs nothing.
