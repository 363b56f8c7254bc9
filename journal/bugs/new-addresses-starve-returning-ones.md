# New addresses starved every address that a gateway had served before

**Found by** a model tester, on the fix of [B105](past-reads-take-all-time.md), which caused it. No release had it.

**Symptom.** With 32 reads open at a time, each from another address, one balance read of a returning address waited until the load ended (24.6 s), and its event stream stood still (17.8 s).

**Cause.** A new address starts at the pool's virtual time, which rose only to the start of a granted slice. So it stood still while new addresses waited, and any earlier slice put an address behind all future ones.
The spare slot had the same fault: its slices added to an address's debt without advancing the pool, so the debt of a long stream had no bound.

**Fix.** A slice that has overtaken a waiter advances the pool's time by the part of its duration that exceeds its own debt, divided by the number of addresses. The comment of `slotPool` derives the bound on a wait.
Slices on the spare slot no longer add up. Among equal start times, the smaller debt goes first. The longest waits in the same runs are now 0.5 s and 1.4 s. The other addresses wait up to 0.4 s, as before, and the stream reports as many cursors as beside 32 fixed addresses.

**Options.** Tried: advancing after every slice, also one that overtook nobody. The pool's time then ran ahead of a flood's queue, and `TestShortWorkWaitsForOneSliceOfLongWork` failed.
Only reasoned about: giving every second turn to the oldest waiter bounds the wait too, but shares turns instead of time, which was B105.

**Test.** `TestEveryWaitingSliceIsGrantedWithinBoundedTurns` counts turns for 200 seeded mixes of new and known addresses, durations, cancellations and spare slices. `TestUseOfTheSpareSlotDoesNotAccumulateDebt`.
`TestShortWorkWaitsForOneSliceOfLongWork` often took a regular slot where it meant to take the spare one, and failed in about 1% of runs with up to 8 cores. It now always excludes the spare slot, and has four slots on every machine.

**Cost.** One list element for each waiter. On a saturated gateway, a returning address still waits behind the new ones that arrived before it.
