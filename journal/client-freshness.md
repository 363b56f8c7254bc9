# Clients: the ledger's time, and stale gateways

## Problem

Three scripts failed against `198a0f1`. With the SDK's clock 45 s fast every read was stale, and 6 minutes slow every
transaction expired. The Go event stream stayed on a gateway that had lost its peers. The SDK never resent through one
balanced URL. Reading showed the kind: each call had its own loop and its own idea of stale. Lists retried the same gateway,
a lagging gateway's `not_found` or `cannot_pay_fee` was believed, and the SDK resumed events from an unproven cursor.

## Time

The options were reasoned about. Only the chosen one was built.

| Option | Verdict |
|---|---|
| The HTTP `Date` header, or any time that a gateway states | A gateway could move the expiry into the future, and make any old seal fresh. |
| A status request before signing | Two requests for every player. The wallet does it, because it prints the ID before sending. |
| Only seals and the monotonic clock | A new client accepts the first seal, however old. |
| Consensus signs a client's nonce | The only real proof of freshness, at a threshold signature per client. |
| **Seals give a lower bound, and the local clock is an upper bound until advancing seals contradict it** | Chosen. |

A lying gateway cannot raise the lower bound, so it cannot lengthen a transaction's life. If every reachable gateway replays
history in order, a new client takes that for a fast clock. This is weaker than before and cannot be avoided, because both
cases look alike. `TrustLocalClock` restores the old rule. The highest seal must rise twice, since a balancer's step between
two stopped gateways is one rise. Three stopped gateways in ascending order that all claim to be ready would still pass.

A transaction is signed again only after the proof that it expired unexecuted, and with the same nonce. One from a fast clock
is never signed again: it is valid, and a gateway may hold it.

## Stale gateways

The first plan was a seal in every response. It proves nothing useful there: a gateway can attach a fresh seal to a false
`not_found`. It would also cost the SDK a pairing of 35 ms each time. So the report is an unproven height and time, which counts
only against its sender. A separate status request would not do, because a balancer sends it elsewhere.

A gateway lags if it lacks a height that the client verified `HedgeDelay` ago. Comparing block times was rejected by reasoning:
after a stall they jump, so every message in flight would look late at the worst moment for copies.

One table, `internal/testing/ledgertest/scenario/scenarios.json`, runs against both clients. It found these mistakes:

- A round-robin balancer resonates with a client that alternates a submission and a probe, so each submission reaches the same
  bad gateway. Such Go rows took about 8 s until a stream could fail on its first message. One SDK row had not ended when its
  run was stopped, and passes since a stale refusal no longer prompts reads.
- `GetStatus` returned a stale gateway's status although the same call had verified a higher seal behind that URL.

The audit's tests then timed out: each status of their frozen ledger waited for a synchronization of 2.4 s. A failed
synchronization is now remembered until a later seal appears.

## Copies

The Go client hedged a whole request when a later submission overtook it, or another gateway bypassed it, after a delay that
followed the average wait. A busy machine produces that evidence by itself. Those rules are deleted. A request now moves if its
gateway lags, fails or is silent, or 2 s after a trial copy succeeded. The price: 300 submissions left a censoring gateway
in 6.6 s instead of 2.6 s. The SDK keeps its earlier rule against censorship, since it serves few transactions at once.

Measured with bursts of 20,000 transactions in 1 s, on the `small` profile with `--work 100`. The network and the load shared
4 cores of a busy machine. Both clients ran alternately against the new gateways. Each figure is the excess over 20,000.

| Network | Client | Received by gateways | Ordered |
|---|---|---|---|
| One for all runs; the first run found it cold | `198a0f1` | 9,301, 34, 33 | 10,309, 33, 32 |
| | New | 0, 0, 3 | 0, 768, 3 |
| New for each run | `198a0f1` | 428, 24, 139 | 2,755, 1,229, 1,475 |
| | New | 0, 512, 27 | 654, 3,647, 6,337 |

The old client's avalanche appeared in one run of six. "Received" includes retries after a refusal, which are no copies. In six
more cold runs with logging, the new client failed no stream and sent 0 to 13 trial copies. Yet 0 to 4,160 extra transactions
were ordered, and `remint_gateway_rerouted_total` rose by 1,152 to 16,954. The guess that the client makes all copies was wrong:
on a cold network most arise in the gateway, and this change does not reduce those.

## HTTP/1.1

Using HTTP/1.1 for every `http` URL would take a connection per open request, thousands in a stall. So the client sends the
HTTP/2 preface and falls back if the answer begins with `HTTP/1`. Only that answer shows that the request was not processed.
Through one nginx with a default `proxy_pass` over two gateways, 2,500 of 2,500 transactions sealed, 500 of 500 reads were
answered, and an event stream delivered.
