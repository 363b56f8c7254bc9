# A collector could not leave the only cluster without `--cluster-size`

**Found by** an independent model tester.

**How it showed.** With one cluster of 5, `remint membership propose --leave` for a collector failed with `cluster_size=5, expected 1 to the 4 collectors`.
The operator had given no such setting, and the error did not name the flag.

**Cause.** The default was the size of the smallest current cluster, however many collectors remained.

**Fix.** The default is at most the number of collectors of the next epoch, after the convicted ones have left too. They then form one cluster, which is the
largest possible. The summary of the proposal states that size.

**Test.** `ceremony.TestDefaultClusterSizeFitsTheRemainingCollectors`.

**Cost.** None.
