# A gateway with a wrong clock served no new client

**Found by** a model, by reading, while it fixed the start of a gateway with a slow clock. Real processes reproduced it, with a build whose `time.Now` adds an offset.

**How it showed.** A gateway whose clock was off by 5 s, or slow by an hour, was serving and answered submissions. `ProveTime` failed there after 2 s, so a new
client could read no latest value through it. The released version needed no time proof, and its clients could.

**Cause.** The gateway proposed the time that the consensus nodes sign, from its own clock. They refuse a time that is more than 2 s from theirs.

**Fix.** Each consensus node answers a request with its clock too. If the median of a quorum is more than 500 ms from the gateway's clock, the gateway asks once more
with that median, which lies between two honest clocks. Both requests stay open, so a false report cannot cancel the first. What a node signs is unchanged.

Rejected, by reasoning: the time of the latest block is too old after a pause of ordering, or with a block interval over 2 s. Leaving the rotation would stop the
submissions and reads that work. Keeping the offset between batches would let one misleading median affect later proofs.

**Test.** `timestamp.TestProofDoesNotDependOnTheClockOfTheGateway`, with a consensus node that is down or reports a false time.

**Cost.** One further small message per request and node. With a wrong clock, a proof takes 0.12 s instead of 0.02 s on loopback, and two signatures per node.
A gateway whose clock is over 20 s fast still takes every block as too old and is not serving, as in the released version.
