// Package admission keeps the wait of a gateway's transactions bounded, wherever the bottleneck is (I6).
//
// It has one limit and one queue, and no input but the gateway's own waits and the sizes of sealed blocks.
//
// The limit on transactions in flight is the rate at which this gateway gets them sealed, times a target wait.
// By Little's law, that bounds the wait at any capacity and for any number of gateways. The target is the unloaded
// wait, plus queueingTarget, plus the time that a stall has cost. Only seals change the rate, so a stall does not
// lower the limit.
//
// Transactions above the limit wait in the queue, where clients take turns (I14). While the pipeline is congested,
// the newest go first and the oldest are refused, so that the queue adds nothing to the wait of the admitted ones.
// While a few clients hold more than the limit, the others may exceed it up to their share.
package admission
