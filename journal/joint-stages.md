# Stages from the joint bound

## Problem

Every approval that a stage needs is a check of every transaction. The tables of rules 1 to 5 reserve over half of the risk for coarse stages that hardly any chunk uses, and add their probabilities.

## Options

The cells are the approvals that a stage needs, as the mean over 0 to 99 demoted of 546 verifiers. They are calculated. A row names the share of the remaining risk that each slack may take.

| Slack | 0 | 1 | 2 | 3 | 6 | 15 |
|---|---|---|---|---|---|---|
| Rules 5 | 21.6 | 24.3 | 26.5 | 28.6 | 33.7 | 46.3 |
| Half for each | 21.2 | 23.9 | 26.3 | 28.5 | 34.2 | 49.3 |
| 75%, 75%, 50%, then 25% | 20.8 | 23.8 | 26.8 | 29.6 | 35.0 | 47.9 |
| **60%, 80%, 60%, then 25%** | **21.0** | **23.6** | 26.5 | 29.7 | 35.0 | 47.9 |

I had hoped for a table that tolerates a straggler at today's cost. There is none: a factor of two in risk buys 0.7 approvals, and a straggler costs about 2.5.
Without any demoted, giving up the first stage allows 21 of 22, but a chunk then needs 21 near the capacity instead of 19.

The chosen row saves 3% at the two slacks that the [scheduler](load-and-hedges.md) plans. A chunk with three or more absent verifiers needs about one more. A table takes 0.24 ms to derive instead of 0.64.

## The bound

An independent program with exact fractions checked every demoted count from 0 to f. The worst was 2^-30.03 with 96 verifiers, and 2^-30.000000003 with 546, so the whole budget is now used.
`TestJointStagesMeetTheBoundForEveryDemotedCount` repeats that.

A Go client of d3b75baa would reject these approvals with `VerifyEvidence`. That alone was not worth 3%, but it already cannot decode the blocks of rules 6.
