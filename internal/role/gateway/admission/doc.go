// Package admission keeps the wait of a gateway's transactions bounded, wherever the bottleneck is (I6). Its inputs are
// the gateway's own arrivals and waits, and the counts of ordered and sealed transactions that the chain shows.
//
// # Capacity
//
// All gateways measure the same rate, that of the network's seals. A gateway's part of it is its share of the recently
// ordered transactions. The clock of these measurements stops in a stall, so a stall lowers no rate (meter.go).
//
// # Excess
//
// The excess is the backlog that the arrivals would have built in a pipeline that seals the capacity without any stall. A
// stall or a late seal therefore never causes one, and a rise of the measured capacity cancels it in retrospect (overload.go).
//
//   - Without an excess, the gateway admits the load that the network has carried, at a latency of up to 5 s. The backlog
//     of a stall waits in the queue, the oldest first.
//   - From an excess of 1.25 s it is at risk. The newest requests go first, so the queue adds little to the wait of the
//     admitted ones. A false risk refuses nothing, so the decision can be early.
//   - It is overloaded if the excess remains even at the highest recent rate. It then refuses what newer requests have passed.
//
// The retries that a client cannot give up precede its other requests in three turns of four.
//
// # The pace
//
// At risk and in an overload, the gateway admits at the rate of the seals, and corrects that slowly towards a target count in
// flight. That count is the rate times the unloaded wait plus 0.7 s, which bounds the wait by Little's law. A fixed window
// would replay each burst of seals as a burst of admissions, and leave the pipeline without input in each gap (limit.go).
//
// # Fair shares
//
// Clients take turns in the queue. While a few hold more than the target count, the others may exceed it up to their share (I14).
//
// # Bounds
//
// The window bounds the transactions in flight and those in the queue. Nothing queues beyond 10 s. In an overload, the
// timeout is 0.2 s, or 0.5 s for a retry. An overload ends with spare capacity, or 10 s after the last refusal.
package admission
