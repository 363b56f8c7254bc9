# A gateway was ready with the last copy of a block, and pruned it

Found by a model that compared the guarantees with the manual, and reproduced with real processes.

**How it showed.** With every executor stopped and emptied, a gateway answered `/readyz` with 200, although only gateways could
restore the history. In a package test, a gateway with `retained_heights` and no archive deleted heights that the executors were
still missing.

**Cause.** A gateway assumed that the executors hold every block. It asked for their holdings only while it lacked heights itself.

**Fix.** The holdings that a gateway sends each second now always ask for an answer. A block counts as copied if f+1 executors have
claimed it within 5 s, so that one honest claim is among them. A gateway without an archive prunes up to the first block that is
not copied. It is ready only if each block that is over 5 s old is copied or in its own archive. It keeps serving either way.

Rejected: the claim of one executor, which a faulty one can make, and the claims of other gateways, which anybody can make.

**A node that lacks heights that nobody has** may still be ready. Emptying it loses nothing more, and a rule of "never" would stop
every upgrade after such a loss. The hole in that argument was the gateway, which the executors do not wait for.

**Tests.** `TestGatewayWithTheLastCopyIsNotReady`, `TestGatewayWithoutAnArchiveKeepsTheLastCopy`, and with processes
`TestGatewayWithTheLastCopyServesButIsNotReady`.

**Cost.** One small message per second from each executor to each gateway. A gateway is not ready for about 1 s after a start or
an epoch change, and while all but f executors are down. It then does not prune.
