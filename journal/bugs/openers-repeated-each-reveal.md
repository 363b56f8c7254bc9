# Concurrent openers paid for the same reveals

**Found by** a model tester.

**Symptom.** Behind 60 abandoned rounds, 60 players paid 411 to 1,527 fees, because many of them revealed all of those rounds.

**Cause.** Each opener took over after the same one to two seconds without progress, and a repeated reveal succeeds and pays.

**Fix.** Before it takes over, an opener in either client looks at the opening before its round. If that round is revealed, a player presumably waits there, so it waits again and then looks
twice as far back. The first player behind the abandoned rounds thus acts first. The same 60 players paid 205 fees, in one run. A free repetition would need new rules, because a repeated reveal also draws further rounds.

**What stays.** That first player pays one fee for each abandoned round. Several players can still repeat a reveal, if absent ones lie between them or a step takes over a second.

**Test.** `opener.test.ts`.

**Cost.** Behind N openings whose players revealed them and left, the takeover needs log2(N) more waits.
