# Faulty consensus nodes could make a node ready

**Found by** an independent model tester. A model, while fixing it, confirmed the case of the stall.

**How it showed.** Two faulty consensus nodes of seven reported that nobody was absent. An executor's `/readyz` then answered 200 in
a tenth of the polls, although f other executors were down. During an ordering stall, no consensus node reported absences, so a
verifier was ready however many others were down.

**Cause.** The majority of three random consensus nodes decided. Two of three are faulty in a fixed share of the samples, and an operator
polls until the answer is 200.

**Fix.** `/readyz` [asks the peers themselves](ready-while-a-peer-catches-up.md), on connections that their keys authenticate. A faulty node can
lie only about itself. Convictions still come from the consensus nodes: the node waits for a quorum of reports, and believes what
more than f say. The periodic diagnosis, which `remint_ready` follows, now asks all consensus nodes and uses the same threshold.

**Tests.** `outage.TestFaultyConsensusNodesNeitherHideNorInventAnAbsence` and `TestVerifierSeesAbsencesDuringAnOrderingStall`.

**Cost.** While any member is absent, a periodic check asks every consensus node instead of three. In the reference network that is up to
30 queries per second for each consensus node (computed). A healthy network sends no further query.
