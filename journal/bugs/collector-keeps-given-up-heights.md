# A collector keeps given-up heights

**Status:** Open. No fix was tried and no test was written, for lack of time.

**Found by:** A model tester, with real processes, in 2 of 2 runs.

**How it showed:** A collector was offline while heights were given up, without a change of members. It returned with its data, logged nothing and was ready. The next restart of the network, whose chain was still
below those heights, waited with `a collector has proof of the sealed height 236`. Emptying the collector and restarting the consensus nodes did not resume it, because they then counted their disks as old.
A consensus node and a verifier with such heights do not exit either, although the manual said so of every node. It now names executors and gateways.

**Cause:** Only replicas run `checkOwnChain`.

**Proposed fix:** A collector fails if the confirmed tip has a later time than its sealed height, and is not above it.
