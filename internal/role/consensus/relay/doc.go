// Package relay carries the messages that each consensus node sends to all others, with a fraction of the sends.
//
// A node names up to MaxCombiners nodes of its own site, its combiners, in a subscription to every peer. A sender then gives
// its message only to the combiners, in an Envelope with one tag for each subscriber. A combiner queues the messages, and
// passes them on in one Bundle per subscriber: when its owner calls Flush, or else after MaxHoldTime.
//
// # Faults
//
// A tag is a message authentication code under a key that the subscriber has chosen for one process of the sender. A
// combiner can therefore only lose, delay or reorder messages, which node.Env allows too. A relayed message is as authentic
// as a direct one, and no combiner can replay it.
//
// One working combiner suffices. If all of them fail, the owner calls RequestMissing. Each sender that finds one of its
// messages overdue repeats it directly, and bypasses the combiners of that subscriber for a time that doubles with each repeat.
// A node that names no combiner gets everything directly, as does one whose subscription the sender lacks.
//
// A consensus node names its 3 healthiest in a site of 8 or more nodes, and none while it is stalled. A message is overdue after 45 ms,
// and a bypass lasts from 1.5 to 16 s.
//
// The package stores nothing.
package relay
