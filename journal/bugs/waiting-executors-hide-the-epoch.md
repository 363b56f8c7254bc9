# Executors that wait for a binary hid the current epoch

Suspected by a model while fixing the poll for an epoch, and reproduced in a package test.

**How it showed.** A restored verifier stayed in its old epoch for good, if more than f of that epoch's executors still ran without
the binary for a later one.

**Cause.** Links to more than f executors replace an idle verifier's poll, because an honest one answers its reports with the next
transition. A node that waited for a binary dropped every message instead, also those of earlier epochs.

**Fix.** A waiting node answers as every other node does. It keeps the transition that it cannot enter in memory, and sends that too.
Polling regardless of the links was rejected earlier, because idle verifiers then connect to every node.

**Test.** `TestExecutorThatWaitsForABinaryAnswersALateNode`.

**Cost.** None.
