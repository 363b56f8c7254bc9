# A node switched to a binary with too late a peer protocol

**Found by:** An independent model tester.

**How it showed:** A node had staged the release after the one that the network activated. It executed that binary, every peer refused it, and staging the right one had no effect.

**Cause:** The switch accepted any peer protocol from the required one on, although a binary speaks only one.

**Fix:** The switch requires exactly that protocol. The node then names the versions and waits, as without a staged binary.
A further model tester showed that this stranded a node which had missed two activations and staged the binary that the network runs.
A waiting node therefore asks the consensus nodes, and requires a later protocol that f+1 of them speak.

**Test:** `upgrade.TestBinaryWithAnotherPeerProtocolIsNotExecuted`, `launch.TestLaterPeerProtocolNeedsAnHonestReporter`.

**Cost:** A node that waits for a binary queries each consensus node every 5 s.
