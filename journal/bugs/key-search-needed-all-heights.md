# The explorer found no key on a gateway without old heights

**Found by** an independent model tester.

**Symptom.** A search for a linked Ed25519 key gave "Request rejected" on a gateway with `retained_heights` that had started with an empty disk.

**Cause.** 64 digits are a transaction ID or a key. The search tried the key only after `not_found`, but such a gateway answers `failed_precondition` for an unknown ID.

**Fix.** It also tries the key after a rejection, and shows that rejection if the key finds no account.

**Test.** "a public key is found although the gateway lacks old heights" in `sdk/test/explorer-drop-day.test.ts`.

**Cost.** One more read after a rejection.
