// Package membership takes a change of the epoch from the operators' approvals to the nodes' votes.
// docs/membership.md has the procedure, and internal/README.md the protocol.
//
// An operator's command stores one approved Proposal in the directory of its consensus node. The Agent of
// that node passes it to the others, counts their approvals, and takes part in the resharing if there is
// one. When the change is complete and enough nodes are ready for it, the Agent stores it for the consensus
// role to vote on. An Agent deals its share and votes only for the proposal that its own operator approves.
//
// Agents repeat their whole state, and answer a peer's state with one item that the peer lacks. So they
// need no retries and no stored protocol state, and a peer costs one update per tick in each direction (I14).
package membership
