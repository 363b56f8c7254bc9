# Views that are notarized but never finalized

## Problem

One seed of the model of A with slow machines had a seal gap of 1,496 ms. Its trace showed 23 views in a row that were both nullified and notarized.

A node may vote Notarize after Nullify. A skipped leader's late block was therefore nullified, and still notarized a few milliseconds later. Its [optimistic child](pipelined-votes.md) arrived
in between, and was nullified as an orphan. Then the parent's notarization arrived, and the child got its Notarize votes too. Each later view repeated that. Nobody could vote Finalize until
the limit of 24 optimistic views ended the chain.

## Options

| Option | Verdict |
|---|---|
| No Notarize vote after the own Nullify vote | Reasoned. With f nodes down, one wrong skip would cost a timeout. |
| A child is no orphan while the node has voted for its parent | Reasoned. If some nodes have not, neither side reaches its threshold. |
| **A leader does not extend a pending view that it has nullified** | Chosen. It waits for one of the two certificates, and its proposal is then not optimistic. |

The rule only withholds a proposal, so it cannot affect safety. A leader that nullified wrongly proposes one round later.

## Result

In that seed of the model, the p99 fell from 2,730 to 930 ms, and the seal gap to 270 ms. An outage's seed was unchanged. The real run of 2d6e5ef had seal gaps of up to 1.1 s, but it is not known
whether this was their cause. [The second reader](release-reading.md) found and fixed a related state.
