# Certificate roles and revocation

## Problem

Every client certificate was an admin's. Reading the request path for what a client that does not run the library
could do found four holes beyond the asserted uid:

- The client chose its id, so it could unlock, or resend, as any client whose id it knew.
- The server sent all xattr values, and only the library checked read permission.
- `is_open_for_writing` skipped the permission check of `set_size` on any file.
- Only the library checked ancestors, and inode numbers are counters.

## Decisions

**The role is the common name; the operator's name is another attribute.** Peers are recognized by the common name
`server-ID`. With the operator's name there, a client called `server-3` would have been a peer.

**Administrative calls are everything but an allow-list of five.** A new call is safe if its author forgets roles.

**Client ids.** A prefix of certificate bits is exact, but leaves few random bits: with 40, the 40,000 sessions of one
certificate collide with a probability of 0.07%, and a collision returns another session's result. XOR with a mask, or
XXH3, can be inverted by the client. SHA-256 of the serial number and the claimed id keeps 63 bits, and costs one hash
for each connection.

**Revocations are in the membership.** A list file copied to each host needs a copy mechanism and can be missed. A row
in a shard needs a read before the first connection, and is unavailable without a quorum. The membership is already
committed by Raft, spread to servers that were down, and stored outside `data/`. Its cost is that each revocation is a
configuration version for all groups. One rule had assumed that a stable version follows a retiring one; it now checks.

**Squashing is done twice.** The library answers from its cache, so it applies the same function as the server.
The mount checks `open` itself, and needs the effective credentials too.

**Hidden xattr values are not granted.** A chmod revokes only the ownership group, so a cached empty value would become
a wrong answer once the file was readable.

**Handles.** Signed handles would close the hole for all roles, but change every reply and the API. Walking the
ancestors on the server needs the `link` group of each. That is done for single users. A compute node can already be
any owner but root, and carries the main job, so it does not pay for the walk. The walk's cost was not measured.
