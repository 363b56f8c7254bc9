# A change of epoch left time challenges unanswered

**Found by** an independent model tester, as a lead: a new SDK client's read took 6.8 s across a resharing.

**Symptom.** The read was right, but late.

**Cause.** At a new epoch the gateway replaced its prover and dropped the open challenges. Their requests hung for 6 s, so the client gave up after 5 s, and waited
1 s before its next challenge. That matches the measured time, but the run was not repeated with real processes.

**Fix.** The new prover continues the open challenges. Failing them at once would work too, at the cost of a new connection for each client.

**Test.** `TestOpenChallengesContinueInTheNextEpoch`.

**Cost.** None. A batch that the consensus nodes get before they have entered the epoch still fails after 2 s, and the clients then ask again at once.
