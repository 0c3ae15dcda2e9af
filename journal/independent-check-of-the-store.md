# Independent checks of the content store

Two models that wrote none of the contents code tested a release build of 056af196, each on a directory store and on MinIO, with 3 servers. Neither found a loss or a wrong answer.

| Check | Extent |
|---|---|
| pjdfstest | 8,798 of 8,798 on each store |
| Tools across two mounts, without faults | `cp`, `tar -S`, `rsync`, `git`, SQLite in both journal modes, appends, and 19,076 random operations |
| A record of acknowledged closes and syncs from three mounts, compared through a new mount | 12 runs with 31,186 changes and 359 faults: killed and paused mounts and servers, and a paused store. A control that took errors for acknowledgements gave 24 finds |

In the record, 21 calls failed with `EIO`, all in runs with paused mounts. After all files were removed, the store had no content object within 90 s in 11 runs, of which 7 needed `store sweep` for failed uploads.
The twelfth had no sweep, and kept 3 packs. Three markers always stay. Nothing tested mappings, file locks or `O_DIRECT` under faults, power loss, partitions or other kernels.

## Found by reading

Each part was also read by a model that had not written it.

| Find | State |
|---|---|
| The release of a lease, resent as a create, obtained a signed handle of any file | Fixed |
| A repeated publication yielded the version of another client's truncation, so old bytes could stay cached | Fixed |
| Adjacent punches over a base ended in `EFBIG` | Fixed |
| `SEEK_DATA` hung beside a lost lease | Fixed |
| An upload that was denied for 60 s discarded its buffer | Fixed |
| A `stat` of a closed file shows the discarded size during the recall of a lost lease | Fixed: it used the local state without showing it the servers' size group. A refresh during a doomed commit had the same fault |
| A write to another user's setuid file can fail after it has applied, and the next append can then overwrite it | Fixed: the publication that clears the bit now precedes the write |
| A killed `backups release` can leave a marker that blocks restores of that backup | Fixed by [verdicts](collection.md#releasing-a-backup-beside-a-restore) |
| The simulator's handle key is a constant, so no test notices a key that a failover loses | Open |

## An earlier prototype

A first implementation of this design lost a mapped store that followed a whole-page write, in 1 of 8 loaded runs, and was discarded. [page-cache.md](page-cache.md) has the cause and the rule that prevents it.
