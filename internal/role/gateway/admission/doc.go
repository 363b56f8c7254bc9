// Package admission keeps the wait of a gateway's transactions bounded, wherever the bottleneck is (I6). Its inputs are
// the gateway's own waits, and the counts of ordered and sealed transactions that the chain shows to every gateway.
//
// # The limit
//
// The limit on transactions in flight is the rate at which this gateway gets them sealed, times a target wait. By
// Little's law, that bounds the wait at any capacity. The target is well above the unloaded wait, so a limit below the
// capacity grows. Until the rate is measured, the gateway assumes its part of what such a network seals.
//
// # The deadline
//
// Transactions above the limit wait in the queue. An overload begins when the backlog misses a deadline and still grows,
// because transactions arrive faster than they are sealed. A backlog that drains is thus never an overload, whatever
// caused it. The time that a stall has cost extends both the target and the deadline, until the backlog grows in a surge.
//
// In an overload the newest requests go first and the oldest are refused soon, so the queue adds nothing to the wait of
// the admitted ones. That would starve the retries that a client cannot give up, so those precede its other requests in
// three turns of four.
//
// # Fair shares
//
// Clients take turns in the queue. While a few hold more than the limit, the others may exceed it up to their share (I14).
package admission
