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
// caused it. The time that a stall has cost extends both the target and the deadline.
//
// In an overload the newest requests go first and the oldest are refused soon, so the queue adds nothing to the wait of
// the admitted ones. That would starve the retries that a client cannot give up, so those precede its other requests in
// three turns of four.
//
// # Fair shares
//
// Clients take turns in the queue. While a few hold more than the limit, the others may exceed it up to their share (I14).
//
// # Constants and bounds
//
// The target is 1.4 s, and at least 1.75 unloaded waits.
// Near the deadline it is the unloaded wait plus 0.7 s, and at least 1.5 times that wait. The window and 5 s bound the limit.
//
// The deadline is about 1.9 s, or 1.75 unloaded waits plus 1.15 s. Nothing queues beyond 5 s, or beyond 0.5 s in an overload. In an
// overload the limit is admitted evenly, and halved every 10 s to measure the unloaded wait. An overload ends with spare capacity, or
// 10 s after the last refusal.
//
// A stall is a deficit of 0.7 s in the network's seals. It extends nothing in an overload, or if such gaps recur under one backlog.
package admission
