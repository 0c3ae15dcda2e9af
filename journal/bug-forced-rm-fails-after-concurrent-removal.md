# Bug: `rm -rf` fails if another client removes its operand

State: fixed. Script and test: `forced_rm_fails_after_concurrent_removal`. Found by an independent test of the operator's tools, by a model that wrote none of the code.

- **Symptom.** Of two concurrent `fieldlock rm -rf` on one tree, one exited with 1 and `ENOENT`.
- **Cause.** `-f` covered only the first stat of the operand, not its listing or its removal.
- **Fix.** With `-f`, the operand is treated like the entries below it. It costs nothing.
