# Deleting objects from the content store

## Problem

Contents became immutable objects. Something must delete them, and a wrong DELETE is the one operation of the new design that loses confirmed data silently.
Other file systems protect unfinished uploads with a timeout of an hour. Fieldlock's safety depends on no clock, so the first design used names that contain their fence, and pins for backups.
A review by a model found counterexamples in it, and independent tests by models found four losses in an earlier prototype. This file records what was chosen for each.

## Models first

Three SPIN models (`models/collection.pml`, `backup_markers.pml`, `store_token.pml`) have 29 broken variants, each with a counterexample. All 35 searches take about a minute of CPU time, nearly all of it in `gcc`.

## Releasing a backup beside a restore

| Option | Result |
|---|---|
| Delete the backup's marker, look for dependents, erase the pins | A refused release has destroyed the marker, so the backup can no longer be restored |
| The same, and a refused release writes the marker again (the review's rule) | Two releases at once: one finds no dependent and erases the pins, the other finds the marker of a restore that is being refused, and writes the backup's marker again. A later restore accepts a backup without contents. `REWRITE_MARKER` finds it in 8 steps |
| **Each release writes a marker of its own**, and the backup's marker goes only after the pins | No marker is ever written again. A killed release blocks restores until it is repeated, which loses nothing |

A release that was killed just as a restore overtook it could not be repeated, because the backup now had a dependent, so its marker stayed for ever. Deleting such markers in a refused release is unsafe: their command may only be
paused (`WITHDRAW_WITHOUT_VERDICT`). A second marker that the release writes and then checks the first would only narrow the window. So the release and whoever withdraws it both claim one verdict exclusively.

The design wrote the backup's marker before the pins. But a leader must stop at a marker for which it has no pin, so every backup would have paused the collection. The marker now follows the pins.

## A clone of a clone

The earlier prototype lost objects here. Cluster B is restored from A's backup, and C from B's. C adopts B and releases B's backup, the operator removes B from the dependents of A's backup, and A releases it.
C still refers to A's objects. Now a restored cluster and each of its backups register with every backup of their lineage.

## A copy of a cluster

| Option | Result |
|---|---|
| One rotating token, and a new leader waits 30 s before it rotates | The earlier prototype. A copy that was started while the original was stopped took the token after the wait, and deleted |
| A token for each shard | The same fault, with 4 requests and a commit for each shard and pass |
| Bind the token to the servers' addresses | Misses a copy that is started on the same ports, which is how people test one |
| **The token also records the inode number and birth time of each server's data directory** | A copy of the files never deletes. One unchanged server vouches for the others, so servers can be rebuilt or moved one at a time. A move of all at once needs `store adopt`, and only leaks until then |
| **And the identities of the disk and of the machine** | A copy of the block devices is on another disk or another machine, so it never deletes either. Without a network card the boot id stands in, so a doubt leaks and never loses |
| Require a confirmation after every stop of all servers | It would cover perfect clones too, but each power cut would stop all deletions until somebody typed a command, which operators would put into the start script, and so into the clone |

A clone of virtual machines with the same MAC addresses and serial numbers remains, and has no fix: if the original stays stopped, every input of the clone equals that of the restarted original, which must delete. The original
cannot return wrong bytes then. Neither cluster can overwrite an object, and the clone deletes only names that it will never write, so a name that the original refers to has its bytes or none.
A stopped source is likewise indistinguishable from a destroyed one, so `store adopt` demands `--destroy-other-cluster`.

The first version examined the `data_directory` of `server.toml`, which is relative to that file, and ignored the error, so every server had the same location. The simulator could not show that; a test that copies a real directory did.

After a rollback, objects of the lost future stay until their names are closed again: blocks until their inode numbers are used, packs until the next term. That only leaks.

A wrong first guess: a failed PUT of the token should stop deletions. A full store would then never be freed. Deletions now continue under the last token while the store answers "no space".

## Adoption beside a running source

The earlier prototype took the token's rotation for the source's heartbeat, and looked once. A source does not rotate after a failover, or while it is taken for a copy. The heartbeat is now a marker of its own, which every leader
of the root's shard writes unconditionally. The adopter deletes the existing ones and requires that none appears, which needs no comparison of clocks. It looks again before every permit.

`store adopt` takes the epoch as an argument. Without one, repeating an interrupted command would have adopted the next older source.

## The epoch of a restored cluster

A restore used to draw a new epoch. With a store, it keeps the epoch that the new cluster drew at its first start, and refuses a cluster that has ever issued an inode number. The epoch is then the same in each attempt of an
interrupted restore, so the attempts share one dependent marker, and no server or client has cached another.

## Pinned objects in the index of dead ones

Leaving them there costs a scan of all pinned objects in every pass. They move to an index of retained objects, at the cost of one more write of three rows each.

## The migration

The design had a `data-directory collect` command for dead bases, and pins on all shards for earlier backups. The servers need access to the directory anyway, so the collector deletes bases like objects. The migration's pin is
only a marker: while it exists, the permit excludes bases. So `freeze` needs no store on the servers, and `backups release` needs no special case.

## Verifying objects

`scrub --objects` could have read the objects of its cut, but the collector deletes some of them meanwhile, and a pin for a scrub would outlive a killed command. The leaders instead verify their current rows, with the
code of the relocation, and read the row again before they report a missing object.

## Details as built

[The manual](../docs/design/collection.md) has the overview.

### Passes

Each shard makes a pass over its dead objects every 10 s, or every fifth of `content_retention_ms` if that is shorter, with 32 DELETEs in flight. Objects that are pinned or inherited move to another
index, which is read only after a release, an adoption or a change of leader.

The [bases](../docs/guide/data-directory.md#migrating-to-a-content-store) of a frozen data directory are deleted in the same way. They belong to the epoch that froze it, and count as born before every pin.

### Closed names

A name is **closed** when no later commit can refer to it. Only then may its object be deleted. `ShardStore::is_closed` decides it:

| Object | Closed when |
|---|---|
| Block | Its publication has committed, its lease has ended, or its inode is erased |
| Pack | Every plan that can name it has ended, or a later term has begun |

### Relocation

An object is **sparse** when less than half of its bytes are live. The leader reads it, verifies its checksums, and writes the live bytes of several such objects as one pack.
It then replaces each extent that still names the source, which so dies. No byte of a file changes, so nothing is recalled: a reader that finds the old object gone reads the map again.

A shard reads at most 1 MiB/s for this, and counts each object as at least 256 KiB. Pinned objects are relocated too, because overlapping backups would otherwise keep them for ever. Inherited ones are not.

### Pins and markers

Each shard has a **pin clock**, which stamps the birth and death of every object. A backup advances it on all shards before its cut (`begin`) and at its
end (`end`). The pin keeps an object if `birth < end` and `death >= begin`, so a file that lives only between two backups is freed at once.

Clusters that share a store coordinate by **markers**, which `src/contents/markers/markers.h` lists. Each command writes its own marker before it looks for the other's.

| Command | Steps |
|---|---|
| `backup` | Begins the pins. Registers as a dependent of each backup that its cluster inherits from. Writes the backup's marker. Copies the cut. Ends the pins |
| `restore` | Registers the new cluster as a dependent of the backup, and of each backup that this inherits from. Requires no release marker, and then the backup's marker |
| `backups release` | Writes a release marker, and requires no dependent. Claims that marker's **verdict** exclusively. Erases the pins. Deletes the backup's marker, and then its own. If it is refused, it claims the verdicts of other releases instead, and deletes their markers |

A restored cluster has its own epoch. It writes only under that, and keeps the rows of inherited objects that die, so that an adoption can delete them.

### Permits

| Check | Stops |
|---|---|
| The newest token in the store is one that this leader drew. At each pass it journals the next token, creates it exclusively, and lists the tokens | A cluster that was rolled back, and one of two copies |
| Some server has the **location** that the token records for it: its data directory's inode number and birth time, the disk's serial or device number, and the addresses of the machine's network cards, or else its boot id | A copy of the files or of the block devices, even while the original is stopped |
| Before its first token, the leader has seen no other cluster's heartbeat for three passes | Any copy while the original runs |
| Each backup marker of the epoch has a pin | A cluster that has lost a pin |
| The epoch has no successor | A source that was adopted |

So deletions pause for about 30 s after the root's shard changes its leader. While the store is full and takes no token, they continue under the last one.

### Steps of an adoption

1. It deletes the source's heartbeats, and requires that none appears for 45 s.
2. It requires that each of the source's backups is the restored one, or had ended before that cut. The cluster has no row for the objects of a later one.
3. It creates the epoch's successor marker exclusively, and journals the adoption.
