# A node switched to a binary with too late a peer protocol

**Found by:** An independent model tester.

**How it showed:** A node had staged the release after the one that the network activated. It executed that binary, every peer refused it, and staging the right one had no effect.

**Cause:** The switch accepted any peer protocol from the required one on, although a binary speaks only one.

**Fix:** The switch requires exactly that protocol. The node then names the versions and waits, as without a staged binary.

**Test:** `upgrade.TestBinaryWithAnotherPeerProtocolIsNotExecuted`.

**Cost:** A node that has missed two peer protocols needs both binaries in turn, or the latest one installed.
