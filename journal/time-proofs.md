# Proving the time to a client

## Problem

[Clients bounded the time by seals](client-freshness.md), and took advancing old seals as evidence of a fast local clock. Gateways that
replay history in order look the same, so a new client could accept old values as the latest.

## Options

All were only reasoned about, and the chosen one has tests but no measurements.

| Option | Verdict |
|---|---|
| Infer a fast clock from advancing seals | The earlier design. Nothing in a seal distinguishes a replay. |
| Always trust the local clock | A fast clock fails every read. It remains as `TrustLocalClock`. |
| Consensus signs each client's challenge | A proof, but at one threshold signature per client |
| **Consensus signs the Merkle root of a batch of challenges** | Chosen. The load does not depend on the number of clients. |

## Decision

A client asks only if its clock and a seal disagree, and asks all gateways, because any may be the one that replays. A gateway has one
batch of at most 16,384 challenges in flight, and waits 100 ms between batches. A consensus node signs the root and the gateway's
time with its share of the seal key, if its own clock is within 2 s. No proof involves the chain, so proofs continue while sealing is halted.

## What remains

A client with a wrong clock needs a consensus quorum, and a gateway with a right clock. A slow clock that agreed with replayed seals
caused no challenge, so [every new client now asks](bugs/unproven-local-time.md).
