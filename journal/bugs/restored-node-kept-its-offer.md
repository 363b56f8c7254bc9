# An activation counted a restored node that had lost its staged binary

**Found by** an independent model tester.

**Symptom.** An executor was restored from the manual's backup, which has no staged binary. For 20 s the consensus nodes still counted it as ready for
the upgrade. With one more executor unstaged, they activated the version, and the next epoch halted until an operator staged the binary.

**Cause.** A process sent an empty offer only to retract one of its own. A new process had sent none, so the previous process's offer lived out its 20 s.

**Fix.** A process repeats an empty offer for as long as an earlier one may count, which includes the first 20 s after its start. That also repeats a
retraction that was lost.

**Test.** `TestProcessWithoutAStagedBinaryRetractsTheEarlierOffer`.

**Cost.** Four small messages to each consensus node at a member's start.
