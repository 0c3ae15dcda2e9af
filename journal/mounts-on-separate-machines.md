# Mounts on separate machines

## Questions

The target is 100,000 files/s from 2,000 mounts, or 50 on each. One machine cannot say whether that is reached, because its 32 cores hold servers, store and mounts at once, and it has no round trip.

1. With real round trips, does a mount under `fieldlock run` publish 50 files/s within the limits, and what does a file cost in the mount, the servers and the store? 320 mounts answer that, and compare
   with the 14 files/s of [the earlier run](where-the-time-goes.md).
2. Only if they do: do 16 servers and one S3 service carry 2,000 such mounts, and what limits them first? That needs the full size.
