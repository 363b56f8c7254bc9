# Two addresses excluded the large requests and responses of all others (K39)

**Found by** a model tester.

**Symptom.** Two addresses that did not read their responses made a gateway refuse every response over 1 MiB, such as a large block. Likewise, two addresses with open requests
left another only its reserved share: 53 queries or 24 KiB at 6 GiB.

At an executor, two addresses took all bytes and all loads that gateways may fetch.

**Cause.** An address may hold half of a quota, and only a third is reserved. Whoever came first kept what it held.

**Fix.** A response that does not fit evicts responses of an address that holds more than its own would, so each of n addresses can have an nth. The evicted write fails at once. If
it has not ended after 250 ms, as with HTTP/2 on a socket that is not read, its connection closes. Half of the reserves for queries and request bytes now admits one request of any legal size
from an address that holds little.
At an executor, an address may use the last quarter of the gateways' bucket only at a quarter of a peer's rate, so emptying it takes 12. Eight further loads are for addresses that have none.

**Option that was only reasoned about.** Giving each address half of what the others leave needs only about six addresses, and lowers the stated limit of one.

**Test.** `TestLargeResponseEvictsThoseOfAHeavierAddress`, `TestAbortEndsAWriteThatTheClientDoesNotRead`, `TestTwoAddressesDoNotExcludeTheLargestRequest`,
`TestFewAddressesLeaveAReserveOfBytes`, `TestFewAddressesLeaveAReserveOfLoads`.

**Cost.** Evicted responses may take up to half of the quota again until they end. The guaranteed share of queries and request bytes is half as large. A node may load 8 more objects of each kind at once.

**What remains.** Open requests are not evicted, because they may hold submissions. At 6 GiB, about 6 addresses with the largest uploads, or 15 with 1,024 queries each, still limit others to that share.
