# `declare-lost` discarded a stalled server

Found by an independent test of the servers' recorded and suspected faults, by a model.
Status reported server 2 as stalled, and `declare-lost 2` succeeded. Another server had lost its disk, so 64 acknowledged files were gone.

## Cause

The command refused only servers that answered. A server with an empty disk also counted as a full voter in the recovery.

## Fix

It refuses a server that accepts connections, with `EBUSY`. A server with an empty disk now counts as rebuilding, so a recovery without the declared server needs f + 1 voters that have their
data, or the explicit deletion of `data/rebuilding`.

## Tests

`declare_lost_accepts_stalled_server`.

## Cost

A hung process must be stopped before it can be declared lost, and so must a proxy that accepts connections for it.
