# Bug: `batch` hangs with a closed standard input

State: fixed. Script and test: `batch_hangs_without_standard_input`. Found by an independent test of the clients, by a model that wrote none of the code.

- **Symptom.** `fieldlock batch <&-` was still running after 40 s.
- **Cause.** An eventfd got descriptor 0, and the command waited on it for requests. Output could likewise have gone to a socket.
- **Fix.** Every command first fills a closed standard descriptor with `/dev/null`, opened in the other direction so that its use still fails. It costs nothing.
