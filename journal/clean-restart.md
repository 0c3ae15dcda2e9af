# Clean restarts

## Problem

Every start counted as a possible rollback. With one of three copies down, a SIGTERM and restart of another left 38 of 64 files writable until an operator ran `declare-lost`.

## Options

| Option | Verdict |
|---|---|
| A marker on the disk | A copy of the stopped disk has it too |
| A token that any peer confirms | Wrong. A returns through B and they commit X. A's image returns through C, and they elect a leader without X. `RESUME_WITH_ANY_WITNESS` in `models/restart.pml` finds a violation |
| Every witness must grant | Safe, but one witness that fails meanwhile blocks the restart |
| Most witnesses must grant (chosen) | Two majorities share a witness, which grants once, and forgets its token when it restarts |
| The stopping server picks the token | A delayed notice could arm a witness again after the grant. Each witness therefore picks its own |
| Write the record into the journal and the store | A separate file suffices if it names each group's last position, because equal positions imply equal logs. No stored format changes |

The resumed process is equivalent to the old one after a pause, so the stamps already cover an image that resumes after another process was confirmed in the normal way. One rule differs: such a process
must not exit as superseded, because the other one may be long gone.

A crash beside a dead server still needs `declare-lost`. A timeout that declares servers lost would trade acknowledged data for availability without an operator's decision.

## Results

The model has 11.3 million states with three restarts and no violation. Each of its three broken variants elects two leaders in one term.
`restart_beside_dead_server` passes with real servers.

## Not built then: recovery after the loss of a majority

An earlier prototype continued from the surviving copies. It reused inode numbers, let the generations of write leases and so object names repeat, and left names without inodes, because each shard lost a different suffix.
A safe command must rebuild links, counts and layouts from the surviving rows, and load them under a new epoch. [majority-loss.md](majority-loss.md) has that command.
