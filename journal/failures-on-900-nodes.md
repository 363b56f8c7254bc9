# Failures at the peak on 900 nodes

## Question

The scheduler, the forwarded reports and the vote combiners have not met a failure on separate machines. A network on 32 cores is too small to use the last two. On network H, at commit e072ed50:

- Which waits follow each other at the onset of an outage, and at the return?
- What do copies, an overload and f Byzantine nodes in every role cost?
- With `--work 1`, what bounds the rate now?
