# Former holders of a key hid its account behind a timeout

**Found by** an independent model tester.

**How it showed.** 8,192 strangers added and removed the key of an account that the state's list of holders lacks. With an honest gateway at a round trip of 100 ms and
one that omitted every row, the SDK opened a second account.

**Cause.** One timeout covered the whole list of each gateway. The honest list ran out of time among the former holders, and the empty one was accepted. Go had the same limit at 8.8 s.

**Fix.** Each gateway has its own timer, which restarts after a page with a proven holder, once for each 256 of those. A first version restarted it for every
further holder, and a second model tester then failed every sign-up with 40 holders and a gateway that listed one per page. Go now also skips the accounts that it has checked, as the SDK did, so that a gateway cannot use up the time by delaying their proofs.

Former holders from before rules version 5 are in no proven list. An honest list of many cannot be told from a false one, so they can still use up the time.

**Still open.** A third model tester showed the same with later holders: a dishonest preferred gateway replays a holder count from a second ago, and delays the proofs of an honest list's first page
until its timer has expired. Stopping the timer during the proofs of up to 64 pages fixed that script in the SDK. But one backup gateway with endless false pages then made 9 of 10 sign-ups
of new keys time out, at only five concurrent calls, so it was not kept. "delayed proofs hide no account on a later page" is expected to fail.

That tester also showed that Go accepted the empty list when the caller's context ended during the honest one. The wallet then saved a transaction that
opened a second account at its next run. The check now fails with the context's error. A third tester showed that the gateway could report the caller's deadline first, in 5% of
the calls that timed out, so the requests now carry only the timeout of their page (`TestKeyCheckFailsIfTheHonestGatewayReportsItsDeadlineFirst`).

**Tests.** `TestSlowListOfFormerHoldersHidesNoAccountOfEarlierRules`, `TestOneHolderPerPageDoesNotProlongAKeyCheck`, `TestKeyCheckThatEndsBeforeTheHonestListFails`,
and "proven holders extend the wait for a list only by the pages that they fill" in `sdk/test/key-accounts.test.ts`.

**Cost.** A dishonest gateway can add one timeout for each 256 former holders, and so make the sign-up of a key with thousands time out. One stranger who holds the key can make it fail anyway.
