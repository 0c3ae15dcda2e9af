# Where the time goes

## Question for separate machines

On one machine, servers, generators and the store share 32 cores and have no round trip, so a run there cannot say what the main job waits for at its
full size. The question is: with 16 servers of 8 cores, 2,000 writer sessions and 2 million files, how do the machines divide their time, and who finishes last?
The same machines also run a sixth of the mounts, with one S3 server, to see whether files that one machine writes are read back on another, and what a mount waits for.
