# A quota's refusal lacked `Remint-Progress`

**Found by** an independent model tester, by reading.

**How it showed.** The manual says that every response of a gateway has this header. A request that exceeded a limit of its address was
refused without it, so a client could not tell a busy gateway from a stale one.

**Cause.** The handler that sets the header ran inside the one that applies the quotas.

**Fix.** It now runs outside.

**Test.** `gateway.TestRefusalOfAQuotaHasTheProgress`.

**Cost.** One formatted header for each refusal, and for each file of the explorer.
