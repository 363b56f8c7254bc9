# `devnet` printed no `ready` during an outage of a gateway's archive

Found by a model that read the [stricter readiness of gateways](gateway-ready-before-its-archive-is-listed.md), and reproduced by
another with real processes.

**How it showed.** A gateway whose index of old heights was only in its archive started while that was unavailable. `/servingz`
answered 200, but `remint devnet` printed nothing, so a script that waits for its line hung.

**Cause.** `devnet` waited for `/readyz`, which also says that emptying the gateway loses nothing. That needs a listing of the archive.

**Fix.** `devnet` and `demo` wait for `/servingz`. A benchmark still waits for `/readyz`, because a gateway's background work would
distort the measurement.

**Test.** `TestNetworkServesWhileItsGatewaysAreNotReady`.

**Cost.** On a large ledger, `ListKeyAccounts` can answer `unavailable` for some seconds after the line, as it does behind a balancer.
