# Large JSON messages were converted outside the work slots

**Found by** a model developer, with `TestCostlyRequests`.

**Symptom.** 16 addresses sent 64 JSON requests of 1,024 queries each to a gateway with 4 cores. Another address's reads took 1 to 7 s, and some failed because the gateway had not committed a height within 500 ms.
The machine was overloaded, with a load of 150 on 32 cores.

**Cause.** Connect decodes a request before the handler and encodes the response after it. Each took milliseconds, also for a request that a quota then refused, and a thousand of them competed with the loop.

**Fix.** JSON messages from 4 KiB on are converted in a class of slots of their own. A codec has no context, so `jsonSlot` takes the slot after each read and before the encoding, and releases it at the next read, handler or write.
At a load of 130, the other address's p99 was then 110 to 420 ms, without a failure.

**Test.** `TestOnlyTheConversionOfJSONHoldsASlot`.

**Cost.** JSON conversion can use only half of the cores and the spare slot. Binary messages, which both clients send, are not affected.
