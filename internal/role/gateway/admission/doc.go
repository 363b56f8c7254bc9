// Package admission decides how many transactions a gateway keeps in flight (I6).
//
// A Monitor polls the executors for the queue time: how long new work would wait at executors and
// verifiers. With the gateway's own backlog, it separates three cases:
//
//	step      no queue, so nothing is limited. A brief queue defers submissions, and refuses none.
//	stall     the network seals less than it has sustained. The allowed wait rises until that backlog has drained.
//	overload  the age plus the queue time exceeds the allowed wait, and so does the time to seal the backlog.
//
// The seal rate while there is a queue is the gateway's part of the capacity. The limit is that rate
// times the target wait, which by Little's law bounds the wait at any capacity, for any number of
// gateways and whichever stage is the bottleneck. Under that limit, clients get max-min fair shares.
//
// Executors also report the arrival and service rates of their queue or the verifiers'. Until the limit applies, a
// gateway refuses the share of a new load that exceeds that service rate. A reported queue time alone never
// causes a refusal, and without any report the limit applies from maxAllowedWait.
//
// In overload, free slots are released gradually, to a random part of each request. Released at once,
// they would open on all gateways at each seal, which would then order the same copies of a
// transaction, in a burst that becomes one large block and the next burst.
package admission
