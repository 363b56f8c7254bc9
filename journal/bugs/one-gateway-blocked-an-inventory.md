# One gateway blocked an inventory for good

**Found by** a model tester.

**Symptom.** A gateway omitted a row from the first page and rejected the later ones. Every attempt at the list failed, although another gateway was honest.

**Cause.** Only the last page reveals the omission. The client blamed the honest gateway that served it, and so began each attempt with the dishonest one.

**Fix.** A wrong count on a later page counts against no gateway by itself. Both clients remember the source of the first page, and avoid it when a later page fails everywhere.
Both also ask that source first for the later pages. Each dishonest gateway thus costs one attempt for as long as it is avoided, which is 30 s in Go and 60 s in the SDK.
If no gateway has shown a wrong count, the source is avoided only briefly, because an honest gateway also refuses a height after too many losses.

**Failed attempt.** At first only Go asked the source first. A model tester's gateway rejected the first page and omitted a row from a middle one, so the SDK blamed the honest source in every attempt.

**Test.** The scenario "omitted item", against both clients, the inventory in `read-isolation.test.ts`, and `TestRejectedLaterPageBansNoSourceWithoutACountMismatch`.

**Cost.** A client remembers 4,096 sources. A new process, such as another run of the wallet, does not know them.
