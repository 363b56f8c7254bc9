# Convicted verifiers leave the samples

## Problem

With f Byzantine nodes in every role, [network H refused 30%](failures-on-900-nodes.md#third-question). The 90 convicted and 91 silent verifiers used up the f demotions, so no slow one could rest.
The stages also assumed all 181 faulty verifiers among the other 365, although 90 of them were known.

## Options

The figures are calculated, for 90 convicted and 91 silent verifiers of 546.

| The stages assume | Faulty of the active | First stage | With 3 absent | Free demotions |
|---|---|---|---|---|
| f, as before | 181 of 365 | 29 | 42 | 0 |
| A third of the unconvicted, as after their removal by a change of epoch | 151 of 365 | 23 | 33 | 60 |
| f minus the convicted | 91 of 365 | 15 | 21 | 90 |
| **The same, but at least half of f** | **91 of 365** | **15** | **21** | **90** |

The third row meets the bound, but fails abruptly beyond it. An adversary with 182 verifiers has 181 convicted, and the last one then approves one draw in 365 alone. The limit prevents that:

| Faulty verifiers, and the risk of the first seven stages | 182 | 200 | 273 |
|---|---|---|---|
| Nobody is convicted | 2^-30.1 | 2^-26.9 | 2^-15.9 |
| The adversary has 90 convicted | 2^-30.0 | 2^-25.9 | 2^-13.5 |

So beyond f, convictions can help an adversary by a few bits. Only the second row would avoid that.

## Why it is safe

- **No honest verifier is convicted.** Both convictions need its signature on a false statement of this epoch, and a quorum that has checked it.
- **The set precedes the draw.** It follows from the block's chain state. The result header repeats it, and the draw signs that header. It shares the bitmap of the demoted set, so no encoding changes, and needs at most 2,048 verifiers.
- **An excluded verifier's approval counts in no stage,** the last one included.
- **A change of epoch removes convicted nodes.** One that is convicted in the last block stays convicted, and is excluded from the next epoch's first block with batches.
- **More than f convictions disprove the assumption,** and restore the former stages.
- **A starting consensus node asks all but f verifiers for their latest draw,** which relies on the same bound. The excluded ones could have supplied 90 of those answers, so they no longer count.
  The node learns the set from the answers. A conviction later than every answer still counts among the f.

`TestStagesOf546VerifiersMeetTheBoundForEveryPopulation` checks all 33,124 pairs of an excluded and a demoted count with exact fractions.
A model tester recomputed 6,214 tables of 1 to 2,048 verifiers with a separate program, at 20 and 30 bits, and none exceeded its bound.

## Result in the model

Network H ran 25,000 tx/s for 8 s with 90 `approve-all` and 91 `silent` verifiers, **once**. The model's machines are equal and were not overloaded by either version.

| | Before | After |
|---|---|---|
| Checks of a transaction | 31.8 | 19.5 |
| Busy cores of the verifiers | About 200 | About 128 |
| p50 / p99 (ms) | 406 / 473 | 385 / 444 |

## Silent verifiers

Silence proves nothing, and the adversary can delay honest verifiers until they look silent. The stages must therefore assume that every faulty one is active, and 181 silent verifiers still cost 29 checks.
More than f demotions would not help: 60 further ones raise that to 38. The remedy is a [change of epoch](../docs/membership.md) that removes or replaces them. All of this is only reasoned.
