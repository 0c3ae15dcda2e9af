# Figures of 0.1.0: operations, mounts and Python

The manual of 0.1.0 published these, from several commits. "This machine" and page names refer to that manual.
[The current figures](../docs/performance.md) replace them.

## Operation times

These are from one run on the 16 servers of performance.md, **while other work kept the machine about 90%
utilized**, and 97% from `large-xattr` on. Differences below a factor of two are noise. The table omits some rows of the
unusual inputs. `small` is a directory of 10 entries, and `large` one of 1,000,000.

- A latency is the median of 24 calls (3 for the command) with one outstanding. A row for a subcommand is one run of it.
- A throughput is that of 2,048 calls (256 for listings and the xattr inputs) from 128 sessions with one call outstanding
  each, so latency limits it. performance.md has the capacity of a cluster.
- A library latency below 0.01 ms is a cache hit.
- A `list` call returns up to 1,000 entries. In `small`, the timed calls add their own names while they run.

| Input | Operation | Library, ms | `batch`, ms | Command, ms | Library, 1,000/s | `batch`, 1,000/s |
|---|---|--:|--:|--:|--:|--:|
| `small` / `large` | create | 1.6 / 2.3 | 2.2 / 2.3 | 35 / 28 | 13 / 22 | 10 / 15 |
| | chmod | 1.5 / 2.3 | 2 / 2.7 | 34 / 30 | 11 / 20 | 10 / 24 |
| | stat | 0.33 / 0.47 | 0.53 / 0.94 | 41 / 37 | 18 / 52 | 17 / 47 |
| | stat, repeated | 0.0002 / 0.0003 | 0.094 / 0.029 | 28 / 40 | 318 / 720 | 94 / 101 |
| | set_xattr | 2.3 / 2.4 | 3.1 / 2.8 | 48 / 29 | 13 / 14 | 6.5 / 13 |
| | get_xattr | 0.32 / 0.39 | 0.58 / 0.56 | 38 / 29 | 19 / 60 | 13 / 53 |
| | list_xattr, after get_xattr | 0.0008 / 0.0007 | 0.096 / 0.028 | 43 / 35 | 76 / 959 | 89 / 116 |
| | remove_xattr | 2.4 / 2.4 | 2.8 / 2.5 | 36 / 50 | 8.3 / 12 | 8.4 / 15 |
| | chown | 2.4 / 2.3 | 2.5 / 2.3 | 32 / 31 | 8.1 / 14 | 5.9 / 16 |
| | set_size | 2.2 / 2.6 | 3 / 2.7 | 41 / 31 | 8.6 / 13 | 5.6 / 15 |
| | set_times | 2.1 / 2.4 | 2.2 / 2.5 | 38 / 30 | 11 / 23 | 8.7 / 21 |
| | access | 0.24 / 0.45 | 0.4 / 0.57 | 40 / 32 | 25 / 44 | 22 / 38 |
| | lock | 1.9 / 2.4 | 2.4 / 2.5 | 38 / 31 | 16 / 22 | 9.6 / 20 |
| | unlock | 2 / 2.2 | 2.5 / 2.6 | 49 / 30 | 17 / 20 | 8.1 / 16 |
| | link | 2.2 / 5 | 2.8 / 5.8 | 35 / 34 | 7.3 / 9.1 | 4.8 / 8.7 |
| | unlink second link | 1.5 / 3.5 | 2.5 / 4.2 | 34 / 36 | 8.7 / 14 | 7.8 / 11 |
| | stat absent name | 0.27 / 0.42 | 0.8 / 0.84 | 39 / 25 | 19 / 53 | 19 / 34 |
| | symlink | 2 / 2 | 2.4 / 2.6 | 40 / 26 | 11 / 18 | 10 / 22 |
| | readlink | 0.23 / 0.55 | 0.91 / 0.63 | 43 / 33 | 24 / 110 | 16 / 49 |
| | rename | 2.4 / 4.5 | 3 / 4.5 | 39 / 35 | 5.3 / 11 | 4.8 / 9.1 |
| | unlink | 2.4 / 4.4 | 2.8 / 5.3 | 46 / 30 | 6.6 / 8.1 | 4 / 10 |
| | mkdir | 3.6 / 3.8 | 4.3 / 4.8 | 52 / 30 | 4.8 / 12 | 4.6 / 9.9 |
| | rename directory | 3.8 / 3.6 | 4.5 / 4.5 | 51 / 25 | 4.8 / 11 | 6.2 / 11 |
| | move directory | 5 / 4.7 | 5.9 / 4.9 | 49 / 22 | 3.8 / 9.3 | 5.9 / 9.4 |
| | rmdir | 3.9 / 3.6 | 5.5 / 3.9 | 37 / 24 | 7.6 / 15 | 5.5 / 10 |
| | stat directory | 0.35 / 0.81 | 0.73 / 1.2 | 58 / 24 | 18 / 30 | 14 / 24 |
| | totals | 0.24 / 0.086 | 0.61 / 0.45 | 28 / 23 | 28 / 46 | 18 / 39 |
| | locate | 0.17 / 0.043 | 0.63 / 0.6 | 40 / 26 | 16 / 65 | 18 / 49 |
| | list | 0.56 / 1.4 | 0.8 / 2.6 | 35 / 24 | 3.5 / 3.2 | 2.4 / 1.9 |
| | list with attributes | 0.66 / 6.3 | 1.4 / 7.1 | 29 / 30 | 2.5 / 0.6 | 1.7 / 0.5 |
| | `ls` | | | 45 / 2,407 | | |
| | `ls -l` | | | 49 / 4,476 | | |
| `deep`: depth 200 | create | 3.6 | 3.4 | 80 | 12 | 16 |
| | stat | 0.78 | 1.5 | 50 | 15 | 11 |
| | move directory | 7.1 | 9 | 70 | 1 | 0.8 |
| `long-names`: 255 bytes | create | 1.9 | 2.5 | 30 | 24 | 35 |
| | stat | 0.56 | 0.69 | 28 | 70 | 63 |
| `groups`: 1,024 groups | create | 1.5 | 2.1 | 35 | 24 | 9.2 |
| | stat | 0.39 | 1 | 34 | 70 | 5.7 |
| `symlinks`: a chain of 40 | create | 1.9 | 2.2 | 38 | 18 | 16 |
| | stat | 0.4 | 0.68 | 38 | 68 | 32 |
| `large-xattr`: 64 KiB | set_xattr | 3.2 | 4.1 | 32 | 1.9 | 1.4 |
| | get_xattr | 0.72 | 1.2 | 40 | 4.9 | 2.8 |
| `many-xattrs`: 3,000 on one inode | set_xattr | 3 | 3.6 | 41 | 2.2 | 2.5 |
| | get_xattr | 0.0006 | 1.5 | 35 | 1.5 | 2.1 |
| `links`: 10,000 to one inode | link | 4.5 | 5 | 42 | 7.3 | 9 |
| | rename | 5.2 | 5 | 38 | 11 | 8.6 |
| | unlink | 4 | 4.3 | 37 | 16 | 11 |
| `subdirectories`: 100,000 | mkdir | 10 | 4.8 | 49 | 1 | 4.3 |
| | rmdir | 12 | 4.7 | 65 | 5.8 | 2.6 |
| | list with attributes | 7.7 | 12 | 440 | 0.9 | 0.3 |
| | `ls -R` | | | 4,850 | | |
| | `du` | | | 4,061 | | |
| | `rm -r` | | | 24,990 | | |
| `tree`: 100,000 files in 1,000 directories | `ls -lR` | | | 363 | | |
| | `du` | | | 107 | | |
| | `chmod -R 750` | | | 3,190 | | |
| | `rm -r` | | | 3,764 | | |
| `start` | `batch` with 2,048 sessions | | | 2,626 | | |

## The mount

These are calls per second of 64 processes that each make one blocking call at a time: the median of three runs, with
the worst in parentheses. They shared an otherwise idle 32-core AMD EPYC virtual machine with the 16 servers. 0.1.0 sent one
request for each path component; a cached stat of 0.2.0 takes about twice as long.

| Operation | Mount | Python | C++ |
|---|---|---|---|
| Create, one directory per process | 15,478 (13,642) | 19,234 (17,360) | 20,758 (18,180) |
| Create, one shared directory | 337 (333) | 21,141 (20,041) | 21,970 (20,926) |
| Stat, 100 files per process (cached) | 83,388 (78,084) | 6.6 (6.5) million | 90 (89) million |
| Stat, new absent names in one directory | 54,089 (50,299) | 73,847 (69,724) | 74,439 (68,790) |

While the host took 2.2 of the machine's cores, the first row was 8,878 (4,679), 10,471 (9,874) and 9,506 (9,060).

```
cmake --preset release -DFIELDLOCK_PYTHON=ON && cmake --build --preset release --target all rate_worker
export PATH=$PWD/build/release/bin:$PATH PYTHONPATH=$PWD/build/release/python
tests/cluster/mount/measure-rates CLIENT_TOML MOUNTPOINT --duration 1       # as root
```

## Python

Calls per second of one thread in one directory: the median of three runs, with the worst in parentheses. The three
servers ran on the same otherwise idle 32-core AMD EPYC virtual machine. mount.md has the rates of 64 processes.

| Call | C++, blocking | Python, blocking | C++, 1,024 in flight | Python, batch |
|---|---|---|---|---|
| Create | 710 (530) | 710 (580) | 104,000 (88,000) | 116,000 (93,000) |
| Stat, uncached | 1,500 (1,100) | 2,000 (1,700) | 92,000 (74,000) | 126,000 (71,000) |
| Stat, cached | 4.0 (3.1) million | 331,000 (325,000) | 3.0 (2.6) million | 554,000 (347,000) |

```
cmake --preset release -DFIELDLOCK_PYTHON=ON
cmake --build --preset release --target client_throughput fieldlock_python
build/release/bin/client_throughput demo/client.toml
PYTHONPATH=build/release/python /usr/bin/python3 experiments/client_throughput/measure.py demo/client.toml
```

## Monitoring

Monitoring costs a server's event loop 22 ns per call. During a sample it costs 58 ns, or 174 ns if every call
addresses another inode. These are the worst of three runs of `call_monitoring` (`ninja -C build/release
call_monitoring`), in thread processor time on the loaded machine of performance.md.
