# The SDK's speed

Storefronts waited for the SDK and not for the ledger: 3,000 sign-ups stalled the event loop for 7 to 9 s, a third of 10,000
failed, and 100,000 rows took 20 to 30 s of CPU time.

## Results

`npm run benchmark -- --baseline DIRECTORY` ran the sources of `b649b97e` and the new ones alternately, each sample in a new
process, against a development network. The 32-core AMD EPYC machine had a load average of 40 to 280, so **wall times are
inflated and vary threefold**. Node.js 20's CPU time includes its compiler and collector threads. Chromium's is that of the main thread.
A range covers three runs, and a single figure is one run. Times are in seconds, with the CPU time in brackets.

| Job | Platform | Before | After | Target |
|---|---|---|---|---|
| 200 purchases at 200 heights | Node.js | 0.29 to 0.56 (0.47 to 0.54) | 0.17 to 0.30 (0.35 to 0.40) | 0.3 |
| | Chromium | 0.17 to 0.22 (0.15) | 0.13 to 0.18 (0.10) | |
| | Chromium, a quarter of the speed | 0.76 to 0.87 | 0.47 to 0.51 | |
| The import, which precedes that | Node.js | 0.10 to 0.14 | 0.16 to 0.40 | |
| | Chromium | 0.10 to 0.15 | 0.21 to 0.29 | |
| | Chromium, a quarter of the speed | 0.45 to 0.58 | 0.76 to 0.90 | |
| New seals per CPU second, one by one | Node.js; Chromium | 36; 91 to 95 | 135 to 148; 161 to 168 | 300 |
| The same with `verifyReceipts` | Node.js; Chromium | | 528; 873 | 300 |
| 3,000 sign-ups | Node.js | 9.1 to 21 (10.9 to 12.8) | 4.9 to 12 (5.1 to 7.2) | 4 |
| | Chromium | 4.2 to 4.6 (4.0) | 2.3 to 2.5 (2.1) | |
| Their longest pause | Node.js; Chromium | 6.7 to 9.2; 1.2 to 1.3 | 0.07 to 0.15; 0.04 to 0.06 | 0.1 |
| 10,000 sign-ups | Node.js | 3,072 failed | None failed; 20 (15) | None |
| An inventory of 100,000 | Node.js | 21 to 26 (20 to 23) | 6.7 to 14 (5.9 to 7.5) | 5 |
| A history of 100,000 | Node.js | 31 to 42 (30) | 11 to 18 (10.0 to 11.5) | 10 |
| An airdrop to 20,000 | Node.js | 91 (38) | 33 (17) | |
| The benchmark's bundle, with gzip | | 130 kB | 471 kB | |

The two long lists took 5.3 and 8.7 s of CPU time in Chromium, and 13 and 17 s of wall time in the wallet at a load average of
about 200. At a load average of 37, 3,000 sign-ups took 3.4 s in Node.js.

**The cost is the cold start.** The import grows by as much as the first page gains, so a page that reads one list and ends is no faster,
and downloads 340 kB more. Each later seal and signature is faster.

## Cryptography

| CPU time in Node.js | `@noble/curves` | WebAssembly |
|---|---|---|
| A seal, warm | About 27 ms | 5.0 ms in `mcl-wasm`: 4.2 for the pairings, 0.46 for the hash, 0.38 for the point |
| An Ed25519 signature | 753 µs | 43 µs in libsodium |
| The order of a new key | 749 µs | 74 µs |
| SHA-256 of 65 bytes | 1.1 µs | 1.0 µs in `hash-wasm`, and 1.9 µs in `node:crypto`, so neither was adopted |

- The Web Crypto API was only reasoned about. It has no pairing, no check of a key's order, and no synchronous signature.
- libsodium rejects some signatures that ZIP 215 accepts, and accepts none that it rejects. So only its acceptance is final.
- The first version loaded both libraries with a top-level `await`, and dropped the pairing in JavaScript. That broke the test that bundles the
  SDK as a classic script, and would break each page whose policy forbids WebAssembly. So the JavaScript stays for the time before the
  compilation and for such pages, and `test/webassembly.test.ts` compares the two on hostile encodings.
- The main module of `mcl-wasm` is one global instance. After an application's own `mcl.init`, the SDK rejected every seal. It now creates an instance from
  the package's `mcl_c.js`, which is no public interface, so `package.json` pins the version.
- No single check reaches 300 a second. `verifyReceipts` checks a randomly weighted sum of 64 signatures instead.

## Proofs

Cryptography was the smaller part of a long list. These are single profiled runs of 20,000 to 30,000 rows, in µs of wall time for each row.
Each step has several changes, which were not measured apart.

| Step | Inventory | History |
|---|---|---|
| Before | 210 to 260 | 310 to 420 |
| WebAssembly, a cache of inner hashes, and reuse of the previous seal | 105 | 290 |
| Trie keys as bytes instead of `BigInt`, a scratch buffer for hashes, and eight recent seals | 84 | 221 |
| No object spread that adds members, and one check of a drop's repeated proof | 81 | 118 |

One recent seal did nothing for purchases, whose receipts alternate with the proof of their drop. About a sixth of the rest is the wait for
the next page, which only a prefetch would hide. It is not built, because most callers want one page.

## Bursts

`yieldIfBusy` used to wake all waiters at once. Each saw an empty time slice before any had worked, so it paced only a single loop.
The scheduler now resumes one waiter for each microtask, and starts a new call only when no running one has work. The default timeout starts then.
A limit on the number of calls was rejected by reasoning: passkey prompts would hold its slots, and in an outage each batch would wait for its own timeout.

A timer ended each time slice at first. A model's test showed that Node.js 20 can run such timers one after another without polling for I/O: 1,500 calls of
1 ms each blocked I/O for 1.6 s, while the pauses above, which an interval measures, stayed short. Two consecutive messages of a `MessageChannel` now end
a slice, and that burst blocks I/O for 15 ms (one run). With one message, the next slice could start before any timer had run.

## A second pass

[The manual](../sdk/README.md#speed) has the resulting figures and the machine. Without other load, 3c97040c already met most targets. The three versions ran
alternately, three times each, in Node.js. The middle one is a551b422 without the one change that its row names. Chromium was not timed again.

| Seconds | 3c97040c | Without the change | a551b422 | The change |
|---|---|---|---|---|
| 3,000 sign-ups | 3.4 to 3.9 | 3.2 to 3.5 | 2.5 to 2.8 | A burst waits up to 0.2 s to fill a request |
| An inventory of 100,000 | 4.7 to 5.6 | 4.3 to 5.0 | 3.9 to 4.9 | A state proof is hashed only where it differs from the previous one |
| A history of 100,000 | 8.7 to 10.0 | 8.7 to 9.3 | 8.3 to 8.9 | A repeated chunk is compared, not hashed |
| 200 receipts, one by one | 1.3 to 1.4 | | 1.2 | None |

Only the first gain exceeds the ranges. The inventory was faster with its change in each pair, by 2 to 17%, and the history in two of three. The remainder comes from
varints without `bigint`, shared buffers for restored proofs, and one wait for each time slice instead of each row, which were not measured apart.

A burst used to send a request after each time slice, and each answer had a new seal. A slower processor thus had fewer calls to share those costs. At a load average
of about 250, 3,000 sign-ups took 24 and 39 s of CPU time before, and 8 and 11 s after.

By a count of its hashes, a row needs about 2 µs in an inventory and 6 µs in a history. It takes 40 and 85 µs, of which a fifth is the wait for the next page.
In the profile, no function has over 6% of the rest.

**Single receipts still miss 300 a second.** A check needs roughly 17,500 multiplications in the base field, by a count of its formulas. One takes 209 ns in `mcl-wasm`, so they
alone allow about 270 checks a second. A throwaway Montgomery multiplication in generated WebAssembly, with 14 limbs of 28 bits, took 159 ns, which allows 360 before
any addition. A pairing of our own might thus just reach the target, as unaudited code that every client trusts, so it was not built.

**The JavaScript cryptography stays, and a browser now starts with it.** The two libraries are 332 of the bundle's 466 kB, but save a browser only 5 ms for each seal and
under 1 ms for each signature. It imports each once the JavaScript has lost about the time of the compilation: after 16 seals, or 128 uses of an Ed25519 key. Those
numbers are reasoned from the tables above. No call waits for the download. The explorer's first script shrank to 153 kB.

**Ended listings** counted toward the limit of a page of listings or orders. The gateway now repeats a short read with twice as many rows of its index, up to 1,024 beyond
the limit. Appending a second read would be cheaper, but a page has one height, and the absence of a deleted offer can be proven only at the latest.

## Lists for a storefront

A drop's sales use one posting for each chunk and drop, from rules version 6 on, because the archived indexes of earlier heights must not change.
A counter of sales would prove the list complete, but would add a write to each sale of the hottest key. An inventory by drop is a range of the whole
one, whose count says nothing about it. Both are therefore claims. Neither alternative was measured.
