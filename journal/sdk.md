# The TypeScript SDK and the explorer

## Refusals

A refusal is unproven, and the `gateway:lie` behaviour orders a transaction and then answers `cannot_pay_fee`. A
storefront that believes it and signs again buys twice. The options were reasoned about, not measured:

| Option | Drawback |
|---|---|
| Report a refusal once every reachable gateway gave it | `fetch` does not say whether a failed request was sent, so one dead gateway would leave every refusal in doubt. |
| Require all gateways to refuse | With one dead gateway, an unfunded account waits for the timeout. With one gateway, its claim is trusted. |
| Read the account, then the nonce, with proofs | Two more round trips, only for refused transactions. |

The SDK does the last. The order matters: a nonce that is unused at the later height shows that the transaction did not
itself cause the state of the account, as a key rotation would. Skipped receipts take the same path, so a submission
returns only an executed receipt.

A balance of 0 first counted as proof of `cannot_pay_fee` if the genesis had a fee, which is wrong once an epoch sets the fee to 0. Following the
transitions would not help, because a seal does not name its epoch and a gateway can withhold the last one (reasoned). So every balance now needs a skipped
receipt above its first read. That costs a second skipped copy, and an empty account gets a `TimeoutError` while no gateway orders one.

## The cost of a seal

Medians with Node.js 20 on a shared AMD EPYC machine: signing 0.99 ms, a receipt under a new seal 35 ms, under a cached
seal 0.05 ms. With the machine's load average at 70, the same were 1.3, 49 and 0.07 ms. The pairing dominates, and a
block interval is 50 ms.

Both G2 points of the check are fixed, so their Miller loop coefficients can be precomputed. Three alternating runs of 40
verifications gave 33.4, 27.3 and 28.1 ms for the library's `verify`, and 35.3, 22.0 and 21.8 ms precomputed. That saves a
fifth at best and moves the point checks out of the library, so it was not adopted. Checking several seals with one
pairing would gain more for event streams. It is not built.

## Event cursors

A receipt's Merkle paths prove the chunk index and the transaction index, so the SDK derives each event's cursor instead
of copying it. The cursor of a response, which also advances over filtered events, is only a claim. Always resuming from
the last proven event would rescan everything since then for a rare filter. The SDK resumes from the claim after a
disconnection, and from the last proven event after a forgery, a rejection or a stall.

## The explorer

It uses the DOM directly, with one function that turns strings into text nodes. That lets the Content-Security-Policy
require Trusted Types with no policy, so the browser itself rejects markup from drop metadata. The bundle has about 265 kB.

Two wrong guesses showed in the browser. A test expected a `wrong_key` refusal on the pipeline page, but a gateway orders
such a transaction, because an unsealed rotation may fix it. And the first rates were false: the gateway measures between
polls, so its first window is empty or spans the idle time. The page now omits those samples.
