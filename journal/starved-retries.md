# Retries that starved in an overload

## Problem

The promise check's `Storefront` had timeouts on an overloaded machine. Pinned to 2 cores, it left 90 of 14,091 transactions without an answer
for 90 s. 49 of them had executed over 20 s before their timeout, while there were periods of 10 s with a median wait of 1 to 3 s for new ones.

A transaction is *in doubt* once a gateway has failed while holding it. The client can then report no refusal, and retries. An overloaded gateway
admits each address's newest request, and a large request of retries was the newest only until the next single transaction arrived.
The receipt of an executed one needs admission too. So the gateway served those that could be refused, and starved those that could not.

## Options (reasoned; the last was built and measured)

| Option | Assessment |
|---|---|
| Read the nonce after each refusal in doubt | Helps only the executed ones, and adds reads to an overload. |
| Admit the oldest first | Every admitted transaction waits for the whole queue, and a retry is still a new request. |
| The client holds new transactions while it has retries | Other processes at its address would starve all of its transactions. |
| A turn of their own for retries | Any address could double its share (I14). |
| Prefer all retries | By default a client retries `overloaded` for 30 s, so every wait would approach that. |
| **The client states the age of those in doubt, and they go first within its address, the oldest first** | A false age reorders only the requests of that address. It is a header, because old gateways reject unknown fields. |

## Measured

`Storefront` at a load average of 70 to 120. Each pair ran at the same time on the same 3 cores. Cells are before / after.

| Seed | Transactions | Timeouts | Refused | p99 wait, s | Longest wait, s |
|---|---|---|---|---|---|
| 1 | 18,294 / 16,299 | 1,347 / 0 | 4,092 / 4,202 | over 90 / 49 | over 90 / 64 |
| 1 | 18,141 / 17,855 | 912 / 0 | 3,466 / 4,678 | over 90 / 47 | over 90 / 52 |
| 2 | 10,816 / 11,552 | 0 / 0 | 805 / 1,359 | 26 / 20 | 30 / 23 |
| 3 | 15,141 / 15,148 | 0 / 0 | 1,915 / 2,517 | 35 / 42 | 55 / 47 |

On 2 cores each, 1 of 3 runs failed before and 0 of 2 after. On 1 core the old code exceeded the scenario's own deadline, and the new one was not run.

The capacity is unchanged, so more new transactions are refused. Faults that put transactions in doubt faster than the network seals them
still cause timeouts. The SDK [sends the age too](release-reading.md#the-changes-from-4a6a023-to-1e594b3).
