# Consensus nodes answered each other's seal statuses without end

**Found by** a model, in 2 of 20,000 simulator seeds. Commit eabed06 has the same code. It was not shown with real processes.

**How it showed.** Seeds 6003970 and 6009828 never ended, and each process grew to about 50 GB. Nearly all messages were `sealStatus`, between a twinned consensus node and its peers.

**Cause.** A node answered every status below its own sealed height, also one that was itself an answer. While seals are more frequent than the delay of a link, each answer is
outdated on arrival, so the exchange never ends. Both twins get each message, which doubled it in every round trip.

**Fix.** An answer has the field `IsReply`, and gets no answer. A node that is behind still learns that from the answers to its own broadcast.

**Test.** `sealing.TestAnswerToASealStatusIsNotAnswered` fails without the fix. Both seeds now pass.

**Cost.** One byte in that message, in peer protocol 5.
