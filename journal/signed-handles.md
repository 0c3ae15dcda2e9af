# Signed handles

## Problem

A handle is an inode number, and numbers ascend. The servers checked the ancestors of a handle only for a single user, and only of a file with one link.
`guessed_handle_bypasses_ancestors` read an xattr beneath a directory of mode 700 from a compute node. The same check was too strict for open files:
`closed_ancestor_discards_mapped_stores` lost stores when an ancestor was closed. The content store also needs a descriptor that outlives a chmod, and has no
data directory whose id could stand for that trust.

## Options

These were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Check the ancestors for compute nodes too | Every call by handle would read the inode's link group at its authority, and take grants that each rename must recall. It also solves neither links nor open files |
| A table of looked-up inodes in the session server | It does not survive a move of the session or a crash, and has no bound |
| Make the handle a struct with its MAC | It changes every caller in four languages, and `batch`. Handles could no longer pass between processes |
| Require a signature, with no fallback | A bounded table in the library would then give `EACCES` after each eviction |
| Signatures in the envelope of calls and results, with the check of the ancestors as the fallback | Chosen. No request changes, an eviction costs only time for a file with one link, and an admin pays one byte for each message |

A single user's handles keep the stricter rule that they had, unless the file is open. Its tests and the history checker's rules stay as they were.
A history shows no signatures, so the simulator signs that user's handles. `SignedHandleTest` covers the unsigned ones.

## The key

No secret was common to the servers: each has its own TLS key, and clients learn the seed of the name hash and the namespace's ids. The authority's generator is
`mt19937_64`, whose outputs are those ids, so the key comes from `getentropy`. It is created at the first restricted call, so that the seeded simulations without one
are not changed by it.

The inode and the serial number are exactly one AES block, so the cipher alone is the MAC. That needed one key for each access mask.

## A hole in the first design

The session server signs the inode in the result of a create. But a resend gets the stored result of its sequence, whatever its operation, and an unlock is exempt
from the check of ancestors and returned its inode. An unlock of a guessed handle, resent as a create on the same shard, would have got a signature for reading and
writing. This was found by reading, before the first build. `MutationResult` is nested in stored rows and cannot grow, so other results now name no inode.
`TheStoredResultOfAnUnlockYieldsNoSignature` covers it.

A path with `..` from a signed directory would also have looped until its timeout: the parent had no signature, was refused, and the library resolves the path again
after such a refusal. So a read of a searchable directory signs its parent.

## Not changed

A session with the data directory's id can still resize any written file. The recovery of a dead writer by a reader needs that, and the id already proves access to all contents.

## The signatures in detail

A signature is a 63-bit MAC of the inode, the certificate's serial number and an access mask. The MAC is one block of AES-128, with one key for each mask. The root's
shard creates the keys at their first use and stores them in a row, and each session loop reads them once. So a signature is valid on every server, and survives
failovers and restarts. No backup has the keys, so a restore ends all signatures.

| A result with | Signs | With the access |
|---|---|---|
| A lookup or a read | The inode, and the parent of a searchable directory | Read and write, as far as the role could open it now |
| A create | The new inode | Read and write |
| A listing with the `link` group | Files with several links | None |

The library keeps the signatures for all sessions of a `Cluster`, and adds them to its calls. It keeps those of open files (`Client::retain_handle`), and at least
131,072 others that were used last.

A resend finds its stored result by its sequence number, whatever its operation. Only the results of creations and locks therefore name an inode, and a lock's token
tells the two apart. Otherwise an unlock of a guessed handle, resent as a create, would get a signature.
