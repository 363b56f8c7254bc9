# A build for processors without ADX

The released binary died with SIGILL under `qemu-x86_64 -cpu qemu64`, because blst's Go binding compiles for ADX.

| Option | Result |
|---|---|
| Make every build portable | A package cannot set the C flags of a dependency, so this needs a fork of blst (reasoned) |
| Check the processor in Go | Too late: a C constructor of blst executes ADX instructions before any Go code |
| **A release script with `__BLST_PORTABLE__`, and an earlier C constructor in plain builds** | Under that CPU model the release build signs and verifies, and the plain one names the cause (measured) |

The portable build selects its code at run time. These are the user CPU seconds of all benchmarks of package `bls` with `-benchtime 60x`, run alternately on a
shared AMD EPYC machine with ADX:

| Build | Runs | Median |
|---|---|---|
| Plain | 6.04, 6.19, 5.68, 5.84, 6.33 | 6.04 |
| Portable | 6.47, 6.36, 5.70, 6.11, 6.48 | 6.36 |

The pairs differ by 0.3% to 7%, and by 3% in the median. The speed on a real processor without ADX was not measured.
