# A response with status 101 escaped every timeout

**Found by** a model tester.

**Symptom.** One gateway that answered `101 Switching Protocols` and kept the connection open hung the Go client, the wallet and the indexer, although other gateways worked.

**Cause.** For that status, `net/http` hands over the raw connection as the body, and stops watching the request's context. Connect then read the body of the error without end.

**Fix.** `httpguard.RejectUpgrades` turns the status into an error and closes the connection. The Go client has it, and thus `audit`, `export`, `load` and `membership`.
So have the S3 client and the client of the monitor addresses, which had the same defect. The connections of `load --players` close with their context.

**Test.** `TestCallersRejectAnUpgrade`.

**Cost.** None.
