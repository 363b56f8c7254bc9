// Package upstream lets a gateway follow other gateways, its upstreams, in place of the members.
//
// An upstream runs a Feed, which sends finalized blocks, seal records and status in the messages of a consensus node. Package replica
// adds what executors send: parts, snapshot pages, old blocks, and the executors' signed claims of the heights that they hold.
// The follower verifies all of it exactly as if a member had sent it, so an upstream can only withhold or delay.
//
// # Selection
//
//	probe         follower to upstream  four times a second
//	announcement  upstream to follower  the path from the upstream to the members, which is empty while it is not current
//
// A Set uses the two upstreams with the shortest paths, and the members while it has none. It drops an upstream that leaves the probes
// of a second unanswered, or whose path contains the follower. In a cycle only the gateway with the lowest ID does that, so
// one of them follows the members and the others keep their upstreams.
//
// An announcement proves nothing, so the Set also watches the result. If seals stop or are old, it asks one random consensus node
// whether the network is ahead, and otherwise a halt would send every follower to the members. If that is so, or the ledger
// does not keep up with the seals that it has or that finalized blocks prove, it ejects the upstreams in use.
//
// # What still needs the members
//
// No gateway can vouch that a seal is no clone's, or that no later one exists. A follower therefore asks the consensus nodes after a start, a halt or
// a gap, like any gateway (package follower). It connects to collectors while it has submissions.
package upstream
