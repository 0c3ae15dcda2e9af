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

## The resulting rules in detail

A revocation is a version of the replicated membership, so it needs a quorum of the membership group, also during
a change of servers, and survives restarts. `revoke` returns when every server that answers enforces it. Another one fetches it as soon as it hears from
its peers, and closes the holder's sessions before it has stored it. Until that fetch it refuses the reads of all sessions and advises them to move, and the shards refuse the holder's mutations and file locks. The holder's connections close, and its later calls fail with `EACCES`. It is treated like any cut-off
client: a conflicting write waits for its lease, and a mutation that was in flight may still apply. A revocation is
permanent. A cluster holds up to 65,536.

The servers enforce the following even against a client that does not run the library.

- The session server restricts the credentials of every call to the role. Mutations, lookups and listings check
  them each time, also when a cached value answers.
- A client id is a SHA-256 hash of the certificate's serial number and the session's random id. Explicit locks and
  stored results belong to that id, and grants to the connection. Sessions under one certificate are separated only
  by their 64-bit random ids.
- An xattr value that no credentials of the certificate may read is not sent, and neither is a `trusted.` name.
- `is_open_for_writing`, like `is_open` of a file lock, a read or a listing, replaces the permission check only on a file whose owner the certificate can act as,
  or on an open file that the certificate could open with that access before.
- Inode numbers can be guessed. A call by handle therefore needs search permission on all ancestors, or a signature from an earlier lookup,
  which the library adds by itself. A compute node's handle, and that of an open file, then act as descriptors. Any other handle of a single user
  stops working when an ancestor is closed to that user. That includes cached answers. A
  call by path is resolved again if its inode has moved out of reach, and a resend still gets its first result.
  A listing of several pages then continues if its path leads to the same directory again. Otherwise it gives the path's error, or `ESTALE` if the path names another directory.
- A single user can link only an own file, or a regular file that it may read and write and that is neither setuid nor executable and setgid.
  Other links give `EPERM`, as under `fs.protected_hardlinks`.
- A client that withholds acknowledgements or locks delays a write by one lease.
