# Version negotiation

## Problem

Every release so far stopped all servers and clients. The codec is positional, a build accepted one version, and followers store rows that they cannot decode.

## What the old release must contain

Little. The next release could send and store as this one does, whatever this one knows. What it cannot add afterwards is the old build's refusal to start on a
disk that may have new rows, and a handshake in which the old client names its versions. The rest is here so that a test can prove it before a release depends on it.

## Options

| Question | Options | Choice |
|---|---|---|
| How the codec learns the version | A template parameter; a thread-local variable; a member of the encoder and the decoder | A member. A template would instantiate every message once for each version, and the codec already dominates compile time: 12 of the 30 s of one client file, while two inline functions instantiated it there. A thread-local would leak into rows that a handler encodes |
| The version between servers | One for each connection; for each frame; for each message | For each message, in the unused half of its channel byte, so that no byte is added. Loops encode their messages before the peer loop frames them, and relays forward frames, so one frame can have two versions |
| When servers send the new version | From the activation; from the step before it | From the step before. Otherwise a server could restart with new rows in its journal and the old active version in its file, and have to encode a new value in the old version |
| Where the disk is marked | The store's format version; the journal's; the membership file | The membership file. It is already synced before a server reports it, is in the state directory, and has a commit protocol. The other two would each need one |
| The client's first messages | Wait for `Welcome`; retry after a refusal; start in the previous version | Start in the previous version. `status` and the maintenance commands send their call with `Hello`, and a server at its descriptor limit admits a connection by that call. The cost is that servers decode one version more |
| A new field with a value, in an old version | Drop it; abort | The field declares which. A dropped quota or ACL would be a wrong answer, so the default aborts |
| Golden encodings | Bytes of sample values; a description of each type | The description, which needs no sample for each of several hundred structs and covers new ones by itself. It misses the exchange of two fields of one type |

## Result

In one run of `tests/next_version/check`, an old and a new client published 8,052 and 7,854 files without a failed call, through four rolling restarts, three kills and the finalization. The first two
runs failed because of the test's own changes: its row had a kind that every authority reads at its start, and its refused create kept its steps.

## Not done

A connection keeps its version across a finalization, so a mount that was started before it gets the new features only after a reconnection. The check
of the next version has no mount, and no file contents.

## The handshake in detail

Each message between servers has its version in its first byte, because the loops that share a frame learn of a change at different times.

A client starts a connection in the version before its latest, and its `Hello` names both. So it can send calls without waiting. `Welcome` has the lower of the client's
latest version and the active one. The server uses that from then on, and the client after its `SelectVersion`. A connection keeps its version across a finalization.
The session server decodes and encodes every call anyway, so only it translates.
