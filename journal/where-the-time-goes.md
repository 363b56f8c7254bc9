# Where the time goes on 900 nodes

## Question

One machine with 32 cores holds 151 nodes at 800 tx/s, with chunks of a few transactions. It cannot show where 900 nodes at 25,000 tx/s spend their time.
Earlier runs of commit d3b75baa on network H had an idle second network beside them, only 3 s at 3,000 tx/s, and no traces. So:

- What are its waits at 3,000 tx/s, and its capacity, when it runs alone?
- In each stage at 25,000 tx/s, when have half of the nodes finished, 90% and the last? Why are the last ones last?
- How much of their time do the machines compute, send, wait for a disk, lose to the hypervisor, or idle?

Network H is the smallest cluster with all 900 nodes that carries that rate.
