# Event streams and passkey prompts blocked payments in a browser

**Found by** a model tester.

**Cause.** A browser has six HTTP/1.1 connections to a host, and each stream kept one. It also shows one WebAuthn prompt at a time, and the SDK neither closed nor queued its prompts.

**Fix.** A page's streams take turns on two connections, until the page sees HTTP/2. A turn ends 0.5 s after its first progress, and the next continues from the same gateway's cursor.
The alternatives were only reasoned about: refusing a third stream breaks working pages, and one unfiltered stream would verify every event of the ledger.
Tabs do not share their turns. A prompt gets the abort signal of its call, and waits for earlier prompts.
