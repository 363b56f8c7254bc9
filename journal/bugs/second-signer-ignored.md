# Operations on keys read only a party's first signer

**Found by:** An independent model tester.

**How it showed:** With a threshold of 2, the second signer removed itself, which locked the account. `set_threshold` failed if the primary key signed second.

**Cause:** A step runs as a transaction of its own, whose encoding has one key.

**Fix:** Under rules version 5, the run of an operation on keys gets the whole transaction, and considers every signer. The step's ID is unchanged, so earlier work digests are too.
`rotate_key` with several signers fails, because only their order could select the key. It and `create_account` also reject bytes that are no curve point, as the manual already said.
For earlier rules, both clients refuse to sign the removal of a later signer.

**Test:** `execution.TestRules5CorrectsOutcomesAndRules4KeepsThem`, and `audit.TestKeyTrafficMatchesTheModel` under rules 3 to 5.

**Cost:** An account with a threshold replaces a key in two transactions.
