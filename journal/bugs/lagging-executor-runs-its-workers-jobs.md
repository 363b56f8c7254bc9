# A lagging executor ran its worker's jobs

**Found by:** A model developer, in the profiles of 900 nodes.

**How it showed:** Two executors that lost a fifth of their CPU time lagged by a second. They spent 12 to 24% of the rest on contracts, while their workers were about 30% idle.

**Cause:** The executor measures a worker by the arrival of its results, which includes the executor's own delays. A slow executor therefore gave its worker the least window, or suspended it, and
ran the difference itself. After a false suspension, the repeated jobs also stayed at the head of the queue, which kept all new ones from the worker.

**Fix:** While its blocks wait for each other, an executor gives a worker that has recently been idle a longer window, and every worker a longer timeout. A worker that returns keeps the jobs that have not started elsewhere.
[overload-loops](../overload-loops.md) has the figures.

**Test:** `TestExecutorThatIsBehindGivesAllRunsToWorkerWithIdleTime`, `TestExecutorThatIsBehindToleratesLateResults` and `TestWorkerKeepsItsJobsAfterFalseSuspension`.

**Cost:** An executor that is behind notices a dead worker after about 100 ms instead of 20. A worker that becomes slow just then may hold 210 ms of work instead of 70.
