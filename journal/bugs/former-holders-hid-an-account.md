# Former holders of a key hid its account behind a timeout

**Found by** an independent model tester.

**How it showed.** 8,192 strangers added and removed the key of an account that the state's list of holders lacks. With an honest gateway at a round trip of 100 ms and
one that omitted every row, the SDK opened a second account.

**Cause.** One timeout covered the whole list of each gateway. The honest list ran out of time among the former holders, and the empty one was accepted. Go had the same limit at 8.8 s.

**Fix.** Each gateway has its own timer, which restarts after a page with a proven holder that it has not listed before. Those are at most 16,384, so endless pages still
time out. Go now also skips the accounts that it has checked, as the SDK did, so that a gateway cannot use up the time by delaying their proofs.

Former holders from before rules version 5 are in no proven list. An honest list of many cannot be told from a false one, so they can still use up the time.

**Tests.** `TestSlowListOfFormerHoldersHidesNoAccountOfEarlierRules`, and "only pages with further proven holders extend the wait for a list" in `sdk/test/key-accounts.test.ts`.

**Cost.** A dishonest gateway can add one timeout for each former holder, and so make the sign-up of a key with many time out. One stranger who holds the key can make it fail anyway.
