# A payment that was killed after its success paid again

**Found by** a model tester, and [listed as impossible to fix](../idempotency-keys.md).

**Symptom.** A wallet payment without an idempotency key was killed between printing its success and exiting. The script saw a failure, retried, and paid twice.

**Cause.** The wallet removed its record, and then needed milliseconds to exit.

**Attempts.** Each variant paid on a development network on a busy machine, and got SIGKILL after its output. The table counts the runs that were killed and had no record left. Each row was measured in turns with the old wallet.

| Variant | Kill at once | Kill within 3 ms | The old wallet |
|---|---|---|---|
| Exit directly after the `unlink` | 90 of 150 | 29 of 150 | 114 and 78 |
| End the record by a store into a shared mapping, and exit | 0 of 150 | 0 of 150 | 99 and 71 |

The `unlink` is itself most of the window, because a signal that arrives during a system call takes effect after it.

**Fix.** The second variant. The next command that opens a record removes those that have ended.

**What stays.** A kill can still fall between the store and `exit_group`. The test, which aims at that moment, hit it in 4 of 750 kills, and a raw system call did no better.
A caller can also lose an exit code of 0, as `timeout` or a broken SSH connection does.

**Why no fix exists without a key.** Assume that a command which exits with 0 has paid, and that the same command after it pays again, as a script of two equal payments requires.

1. In run A, the wallet pays and exits with 0. The caller repeats the command for a second payment, which must pay.
2. In run B, the wallet executes the same instructions, and is killed after the last one before `exit_group`. The caller repeats the command as a retry, which must not pay.
3. `exit_group` changes no file and nothing on the ledger. The second command thus has the same arguments, files and ledger in both runs, and does the same. It is wrong in one.

Moving the end of the record does not change step 3. A second process that outlives the wallet and records its exit status would, but a kill of all processes of the job ends it too.
It also cannot see run C, in which the wallet exits with 0 and the caller never learns that. C equals A in everything outside the caller, so only the caller can supply the difference, and that is an idempotency key.
Dropping the assumption means that every equal payment fails until the caller acknowledges the first, which breaks each script that pays the same amount twice.

**Tests.** `TestRecordOfAPaymentLastsUntilTheExit`, and `TestKillAfterThePrintedSuccessPaysOnce`, which is allowed to fail.

**Cost.** The files of the latest payment stay in the configuration directory until the next command.
