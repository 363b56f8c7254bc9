# The limits behind the verifiers

## Question

The verifiers' cores bound network H [at about 36,000 tx/s](weights-on-900-nodes.md). Commit d3b75baa stopped at 45,000 even without contract work, so cheaper checks alone cannot double the capacity.
One executor holds 100,000 tx/s on loopback, so only many machines show that second limit. On H with `--work 1`:

- At which rate does the p99 pass 1 s, and which stage grows first?
- Which machine, link or goroutine is saturated there?
