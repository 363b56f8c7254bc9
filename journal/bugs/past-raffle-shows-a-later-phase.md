# The explorer showed a past raffle in a later phase

**Found by** an independent model tester.

**Symptom.** At a height before its end time, a raffle was shown as verified and "Waiting for the draw" once that time had passed.

**Cause.** The page took the time from the answer's seal. A past value is proven under a later seal.

**Fix.** For an undrawn raffle, the page fetches the seal of the answer's own height, as `getKeys` does for a recovery key.

**Test.** "a raffle at a past height has the phase of that height" in `sdk/test/explorer-drop-day.test.ts`.

**Cost.** One more request for a past view of an undrawn raffle.
