# Weights and cheaper checks on 900 nodes

## Question

[Weights](weights.md), [cheaper checks](cheaper-checks.md), [signatures in lanes](signature-lanes.md) and [delegation](slow-nodes-delegate.md) were decided on 32 cores, where a block has one chunk.
Only many machines show whether they hold with 17 chunks and 470 checks a block, on real stolen time and mixed processors. So, on network H and beside d3b75baa on the same machines:

- What are the waits at 3,000 and 25,000 tx/s, and what does a check cost?
- At which rate does the p99 pass 1 s, and what is the bottleneck there?
