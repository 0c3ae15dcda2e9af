# Link-time and profile-guided optimization

## Link-time optimization had never been on

The release build compiled fat objects and linked with `-flto=thin -ffat-lto-objects`. Adding the same options to the shared
library gave an identical file, in half a second. `clang++ -###` showed why: with `-fuse-ld=lld-19`, the driver does not pass
`--fat-lto-objects`, so the linker took the machine code and ignored the bitcode. The executables of ef3157b were built so.
The option is now explicit, and `Packaging.link_time_optimization` looks for ThinLTO's symbols in `fieldlockd`: there were 0, and are about 700.

## Measurement

Three builds of 9df21e9 in turn, on a quiet 32-core machine. The profile came from `hot-directory:30000:4` on the same commit.

    FIELDLOCK_BIN=... RUNS=1 PRELOAD=300000 scripts/measure-headline hot-directory:150000:6

| Build | Files/s | CPU for each file, µs |
|---|---|---|
| `-O2` | 99,800; 108,400; 109,100 | 271; 237; 231 |
| ThinLTO | 111,400; 119,600; 121,000 | 231; 218; 212 |
| ThinLTO and the profile | 120,400; 132,400; 129,500 | 216; 197; 198 |

Linking both executables takes 8 s there, and about 4 CPU minutes.

A run on an oversubscribed machine had nearly led to the wrong decision. With three small clusters side by side, the profile saved
7% to 10% of a loop's user time, and ThinLTO 2% on top of it, which seemed too little for either.

In the shared library, ThinLTO took the best batch of cached stats from 62 to 61 ns by handle and from 100 to 96 ns by path, and the
file from 14.6 to 10.1 MB, with the same exported symbols, for 31 CPU seconds. It is on. The `fieldlock` command and the
Python module were not tried: a mount spends 84 µs in FUSE for a call whose library part takes under 1 µs.

## Where the profile comes from

| Option | Cost | Chosen |
|---|---|---|
| Train in `scripts/build` | Two builds and a cluster of 16 servers before the first start; binaries differ from build to build | No |
| Train on the simulator | Deterministic, but still two builds, and it runs no socket, TLS or RocksDB code | No |
| Commit the profile | 2 MB in the repository for each update, about 0.3 MB compressed; it ages | Yes |

The compiler ignores the counts of a function whose control flow has changed, so an old profile costs speed only. Local functions
are identified by their file's name without its directory; otherwise the profile would fit only one checkout. The command, the mount and the
tests are compiled without it, because the training does not run them.

The first committed profile comes from `scripts/update-profile hot-directory:10000:10` on a busy machine. In another directory, it
matched without a mismatch in the two files that were checked, and added 7% and 12% to the compile time of two files. With it, the
server's time for a create in [`fieldlock-call-cost`](call-cost.md) was 2.6 µs, against 3.6 µs half an hour earlier under a higher load.

## The time of `.ci/run`

`.ci/run` had reached 1,142 s and then 1,302 s, against a limit of 20 minutes. CPU seconds for one file, beside other work:

| File | `-O2` | `-O0` | Parsing only | clang-tidy 19 | clang-tidy 22 |
|---|---|---|---|---|---|
| `transaction/coordinator.cc` | 10.4 | 9.9 | 7.9 | 25.8; 19.5 | 6.4 |
| `mount_fixture.cc` | 5.6 | 4.6 | 3.1 | 22.1; 15.0 | 5.2 |
| `session/admission_test.cc` | 39.3 | 26.8 | 17.4 | 48.1 | |

Unoptimized tests were the first guess, but parsing and template instantiation are most of a compilation. The largest stage was clang-tidy, whose version 19 matches its
checks against every system header of every file. Version 22 skips them, and checks all files in 73 CPU minutes. Every check of version 19 stays on; four of
the 19 new ones are off, because they reject fixed seeds, static strings, libfuse's flags and the upgrade's shell command. ThreadSanitizer also no longer builds the single-threaded
suites, which were about a third of the tests' compile time.
