# A linked directory counted as lost

**Found by** a model tester.

**Cause.** Go's directory walks follow no symbolic link, and a link without a target gives the same error as an absent file.

**Fix.** `fileio.WalkFiles` follows links, and `fileio.CheckLinks` tells a broken link from an absence. A broken link is an outage in an archive, and stops the start of a node.
A link to an empty mount point still looks like an empty directory. The metrics of free space cover only the volume of `data/`.
