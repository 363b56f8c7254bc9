# The capacity of 900 nodes

## Question

[Longer chunks](longer-chunks.md), [forwarded reports](forwarded-reports.md), [vote combiners](vote-combiners.md) and the bound on spare checks all need hundreds of verifiers or 64 consensus nodes on separate machines
to take effect. On network H:

- What are the waits at 3,000 and 25,000 tx/s, and T10's costs?
- At which rate does the p99 pass 1 s, what bounds it, and how should the cores be divided?
