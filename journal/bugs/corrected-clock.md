# A client's time was ahead after its slow clock had been corrected

**Found by** an independent model tester.

**Symptom.** A client obtained a time proof while its clock was a day slow. The clock was then set right, as NTP does after a boot. `Now` and
`getTime` were a day ahead until the next read, so default transactions stayed valid for a day.

**Cause.** The estimate was the upper bound of the ledger's time. That bound counts every forward step of the wall clock as elapsed time,
because the monotonic clock stands still during a suspension.

**Fix.** The estimate is the local time, limited to the interval between the proof plus the monotonic time and the proof plus the wall time. A
corrected clock lies in that interval, and so does a nearly right one after a suspension. Using only the monotonic time was rejected, because a
clock that is off by seconds would then be off by the whole suspension.

**Tests.** `TestCorrectionOfASlowClockIsNoElapsedTime` and `sdk/test/clock.test.ts`.

**Cost.** After a suspension, a client whose clock is still slow underestimates the time until its next seal. Its first transaction may expire
and be signed again.
