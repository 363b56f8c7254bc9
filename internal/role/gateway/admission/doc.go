// Package admission keeps the wait of a gateway's transactions bounded, wherever the bottleneck is (I6).
//
// It has one limit and one queue, and no input but the gateway's own waits and the sizes of sealed blocks.
//
// The limit on transactions in flight is the rate at which this gateway gets them sealed, times a target wait.
// By Little's law, that bounds the wait at any capacity and for any number of gateways. The target is well above the
// unloaded wait, so a limit below the capacity grows. The time that a stall has cost is added to it.
//
// Transactions above the limit wait in the queue, where clients take turns (I14). It holds a little more than the
// limit, so that a short deficit refuses nothing. Its first refusal starts an overload, in which the newest go first
// and the oldest are refused soon, so that the queue adds nothing to the wait of the admitted ones.
// Before that refusal, a request may queue for long only if a stall, a high latency or a rising seal rate explains it.
// The newest-first order would starve the retries that a client cannot give up, so those precede its other requests
// in three turns of four. The oldest of them does not count toward the length of the queue, so only its timeout or the
// window refuses it.
// While a few clients hold more than the limit, the others may exceed it up to their share.
package admission
