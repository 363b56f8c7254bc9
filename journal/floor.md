# Buying the floor

**Problem.** Of 1,000 simultaneous buyers of the cheapest listing, 1 succeeded and 999 paid a fee. The goal is 95%, at two fees each,
close to the floor, and also when the affordable listings barely outnumber the buyers.

| Option | Result |
|---|---|
| Two random choices among the affordable listings | Reasoned: 90% with 1,100 listings, and a lone buyer pays the median price |
| The floor, then a random listing after a random delay | Reasoned: the retry must succeed in 95%, so a window of 256 listings allows about 25 in flight. That is 20 s for 1,000 buyers, and depends on their latency. |
| An operation that takes the first of four serials | Reasoned: over 99% in two attempts. It needs a sale whose item is known only after the run, in every history, proof and model. |
| A gateway reserves listings in memory | Reasoned: gateways disagree, and a reservation is free, so anybody can raise everybody's price |
| Each client ranks the failures in the event stream | Reasoned: 500,000 events for 1,000 buyers, and the same algorithm in two languages |
| **Gateways rank the failures** | Chosen, and measured below |

The failed first attempt is the coordination that the buyers lack: the ledger orders the failures, and each has paid a fee.
`AssignListing` pairs the failures that are not yet retried at a height with the listings at that height, by index. Both are sealed, so gateways agree
without messages. A buyer that takes its listing leaves both lists, so the pairs of successive heights agree too. The answer is only advice:
the client proves the listing, and signs its price. Each attempt has a permanent nonce, and the second is signed only after the proven failure of the first.

One run each, with 1,000 buyers and 100,000 listings at distinct prices, on one machine whose 32 cores had a load of 150 to 400
(`go test ./test -run 'TestFloor$' -v -season-items 100000`, and `sdk/benchmark/season.ts`):

| Buyers | Bought | Time | Mean distance from the best assignment, in listings |
|---|---|---|---|
| `buy_item` | 1 | 0.6 s | |
| Go, all listings affordable | 999 | 1.9 s | 0.8 |
| Go, 1,020 affordable | 999 | 2.0 s | 0.9 |
| Go, arriving at 200 a second | 990 | 5.5 s | 0.0 |
| SDK, all of 95,730 listings affordable | 1,000 | 22 s | 0 |
| SDK, a limit of 2,020 after the first 1,000 were sold | 1,000 | 22 s | 0 |

The SDK's buyers share one thread. The overloaded network refused 4,270 of that run's listings.

**Limits.** A newcomer tries the floor, which may be the listing of the queue's head. Failures of buyers who never retry shift the queue for 10 s, so later losers pay more, within their limit.
While floor purchases fail, a gateway decodes each height once more. That cost was not measured on a busy ledger.
