# A drain dropped a distant client, and could fail the process

**Found by** a model tester: the first on real processes, the second by reading. Both came with [the drain](players-lost-their-connections.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A quiet gateway that got SIGTERM closed a TLS connection with a round trip of 350 ms | The drain counted only requests, and allowed a handshake 250 ms | It also waits for open connections without a request, until 3 s after the last one was accepted | `TestDrainAnswersADistantClientInItsHandshake` |
| An activation of a staged binary during a drain would end it with exit code 1 | The drain had closed the listener that the switch exports | A stopping gateway does not switch. Its next start does | `TestAStoppingGatewayNeitherSwitchesNorFailsBeforeItsEnd` |

**Cost.** A silent connection can extend a stop to 3 s. The bound of 5 s is unchanged.
