# Changes through the running nodes

## Problem

A change went through a shared directory. Replacing one of 64 consensus nodes took 63 registrations, four rounds of 65
contributions and a `close`, then a `join` and an `approve` for each node: about 440 commands, in a fixed order, by 65 operators. `join`
also reported success to a consensus node that it had given no share.

## Options for the resharing (reasoned; the last was built)

The threshold is n-f. So with f faulty dealers every honest deal is needed, and every honest holder must end with a share.

| Option | Assessment |
|---|---|
| The four rounds, closed by timers | Nodes must agree on each round's messages. That needs a leader or new block contents, and a slow honest dealer is disqualified, after which too few remain |
| The dealer reveals the values of holders that do not acknowledge | Needs no timing, but the share of a node that is merely down becomes public for the epoch |
| Publicly verifiable encryption | The only option without an assumption. It needs range proofs or cut-and-choose for 4,096 ciphertexts, all of it this project's own cryptography |
| **Verifiable accusations** | Chosen. One signed deal per dealer. A wrong value is proven by disclosing its Diffie-Hellman secret, so no dealer has to answer |

What is known about a dealer only advances: nothing, a deal, a proof of a fault. Gossip therefore converges without a leader, and the
existing `EndEpoch` vote picks one outcome if several got votes. Deals are derived from the node key and the proposal, so a restart cannot
equivocate and nothing is stored before sending.

## Every holder confirms

Faulty dealers can give f silent honest holders wrong values, confirm in their place, and later fall silent, which loses the key. The first
design waited 20 s for the holders beyond a quorum. With a victim that is cut off for a minute, the first seed of
`TestResharingSurvivesFaultyDealersAndRestarts` left it without a share, so a timeout decided whether the key survives (I2).

| Option (reasoned) | Assessment |
|---|---|
| Require some count between n-f and n | f confirmations may be false, and a seal needs n-f shares. Each missing holder lowers the tolerated faults by one |
| A flag that accepts absent holders | An operator cannot know whether a dealer is faulty, and the loss is permanent |
| **Require all n** | Chosen. One holder can block a resharing, but `show` names it, and it can leave in the next proposal. Changes without a resharing still need only a quorum |

The price is that a consensus node which is down during a resharing must be repaired first, or return with new keys.

## Details that were not obvious

- **Values are encrypted to the node key.** The old encryption keys were not in the genesis, which is why every node had to register again.
- **A disclosure is a decryption oracle** unless the dealer proves that it owns its ephemeral key. It also needs a subgroup check: a secret
  with a point of order 2 passes the proof for every even challenge, and would convict a correct dealer.
- **Nodes that did not approve must take part.** Otherwise they could not confirm. They join at f+1 approvals, which faulty nodes cannot reach alone.
- **The encrypted shares are not in the transition,** which every one of 900 nodes receives and keeps. Consensus nodes keep them (180 KB) and serve them.
  A resharing of `198a0f1` left none, so a share that is lost before the next one needs a backup or `--reshare`.
- **The proposal's ID omits the registrations.** The first version hashed everything, and the operators after the quorum would have got "no such
  proposal". Now the ID follows from the transition. The price is that a faulty node can serve bad registrations, so the command tries the next node.
- **Commands ask consensus nodes directly.** Through gateways, the same unproven counts would need a cache, a poll and an API.

## Measured

On a shared 32-core machine with a load average of 20 to 200.

| Figure, with 64 consensus nodes | Before | Now |
|---|---|---|
| CPU time of one node for one resharing | 11.1 s, with kyber's points | 0.54 s of one core, with blst's (`BenchmarkResharing`) |
| One deal | | 6.3 KB |
| From the proposal to the new epoch, 85 processes, emulated 80 ms | | 13.9 s and 16.7 s, with no refusal and seal gaps of 0.74 s |

The outcome was first recomputed for every deal of a lower index. It now waits for a tick without new deals. The second of those runs has
that change, but the machine was too unevenly loaded to compare them, so its gain is not measured.

## The switch with 900 members

| Step | Time |
|---|---|
| Constructing any role | At most 3 ms |
| Checking a change, whose loops are quadratic | 5 ms |
| Verifying a transition of 13 KB with 64 share keys | 11 to 15 ms |

Each consensus node gets up to 63 copies of the transition and each verifier 10, and verified all that arrived during the first check. Equal copies are now
verified once, and an executor encodes its 546 copies once. The state's size does not enter: a restarted executor keeps its cache, and
writes only the pages that were waiting for a seal, at most 64 MiB (read from the code, not measured).
