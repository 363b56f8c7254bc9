# A threshold of passkeys locked its account

**Found by:** An independent model tester.

**How it showed:** One signature set a threshold of 4 passkeys. Their four assertions had 1,071 bytes, so no transaction could ever meet it.

**Cause:** `set_threshold` counted keys, and the size of an assertion depends on the authenticator.

**Fix:** Under rules version 5, a threshold that needs two or more passkeys must be signed by that many keys, which shows that they fit. One passkey and three Ed25519 keys always fit without a sponsor.
Requiring all signatures for every threshold was rejected, because it would break programs whose accounts cannot be locked in this way.

**Test:** `market.TestThresholdOfSeveralPasskeysNeedsTheirSignatures`.

**Cost:** Earlier rules keep the weakness until a network activates version 5.
