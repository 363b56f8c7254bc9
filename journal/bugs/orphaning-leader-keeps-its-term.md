# A leader that sent only orphans kept its term

**Found by** a model tester, in the simulator.

**How it showed.** Under a backlog, a leader sent an optimistic proposal of an unknown parent for each view. With 31 nodes, nothing was ordered
for the rest of its period, 5.7 s.

**Cause.** Each reason to blame a leader had exceptions, and this case met all of them: an orphan blames nobody, its view ends before a timeout,
and a leader need not order a batch while others fill the window.

**Fix.** One rule has no exception: a node rejects a leader under which no block is finalized for two view timeouts. The pause is now 0.9 s.
Writing the argument in the documentation of `simplex` showed four more gaps, all found by reading:

| Gap | Fix |
|---|---|
| Faulty nodes could move a node to the next term and back, which erased its request. | The rejection lasts until a finalization. |
| They could complete finalizations at only one honest node, whose request the others needed. | A finalization does not count while f+1 nodes request a successor, and a node requests an overdue one. |
| Their claims of health could pass the lead among them for up to n terms. | Once a finalization is overdue, the nodes lead in turn. |
| A leader could raise a node's latency estimate by 75% in each view, without a limit, by sending it proposals early. | The limit of a sample no longer depends on the estimate. |

**Alternatives,** only reasoned about. A count of views would let a slow leader take 24 view timeouts. A fixed rotation during a stall has the
published proof, but old and new nodes would disagree on its leaders during an upgrade.

**Tests.** `consensus.TestLeaderThatSendsOnlyOrphansIsReplacedUnderABacklog`, and those in `simplex/progress_test.go`.

**Cost.** One timer is reset for each finalization.
