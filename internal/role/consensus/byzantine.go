//go:build byzantine

package consensus

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

// Behaviors lists the arguments that StartByzantine accepts.
var Behaviors = []string{
	"equivocate", "censor", "silent", "forge-block", "delay", "withhold", "fork", "uncertified", "never-lead", "late-batches", "nullify",
}

// StartByzantine starts a consensus node that misbehaves. behavior may have a start time, as in node.ParseBehavior.
func StartByzantine(env node.Env, config Config, behavior string) error {
	behavior, hasBegun, err := node.ParseBehavior(env, behavior)
	if err != nil {
		return err
	}
	faulty, reportFault := env, node.NewFaultReporter(env, behavior)
	switch behavior {
	case "equivocate":
		equivocator := &equivocatingEnv{env, config, reportFault}
		node.Handle(env, func(sender peer.ID, proposal *simplex.Proposal) {
			if hasBegun() {
				equivocator.handleProposal(sender, proposal)
			}
		}, peer.Consensus)
		faulty = equivocator
	case "fork":
		forker := &forkingEnv{Env: env, reportFault: reportFault}
		node.Handle(env, forker.handleProposal, peer.Consensus)
		faulty = forker
	case "uncertified":
		faulty = &uncertifiedBatchEnv{equivocatingEnv{env, config, reportFault}}
	case "censor":
		env = &censoringEnv{env, hasBegun, func(func()) { reportFault() }}
	case "late-batches":
		env = &censoringEnv{env, hasBegun, delayBatches(env, config.Committee, reportFault)}
	case "silent":
		faulty = &silentEnv{env, reportFault}
	case "forge-block":
		faulty = &forgingEnv{Env: env, reportFault: reportFault}
	case "delay":
		faulty = delayProposals(env, config.Committee, reportFault)
	case "never-lead":
		faulty = withholdProposals(env, reportFault)
	case "nullify":
		faulty = opposeLeaders(env, config, reportFault)
	case "withhold":
		faulty = withholdSealing(env, reportFault)
	case CorruptBundles:
		faulty = &corruptingEnv{env, reportFault}
	case RandomMessages:
		faulty = startRandomMessages(env, config, hasBegun, reportFault)
	default:
		return fmt.Errorf("unknown consensus behavior %q: expected %s, %s or one of %v", behavior, CorruptBundles, RandomMessages, Behaviors)
	}
	_, err = Start(&switchingEnv{env, faulty, hasBegun}, config)
	return err
}

// switchingEnv sends through faulty once hasBegun.
type switchingEnv struct {
	node.Env
	faulty   node.Env
	hasBegun func() bool
}

func (e *switchingEnv) Send(message node.Message, recipients ...peer.ID) {
	if e.hasBegun() {
		e.faulty.Send(message, recipients...)
	} else {
		e.Env.Send(message, recipients...)
	}
}

// silentEnv sends nothing.
type silentEnv struct {
	node.Env
	reportFault func()
}

func (e *silentEnv) Send(node.Message, ...peer.ID) { e.reportFault() }

// censoringEnv discards every announcement, and passes the delivery of every certificate to intercept. If that
// discards it too, the node proposes blocks without batches, as late as an idle leader may.
type censoringEnv struct {
	node.Env
	hasBegun  func() bool
	intercept func(deliver func())
}

func (e *censoringEnv) Register(route node.Route) {
	deliver := route.Deliver
	route.Deliver = func(sender peer.ID, message node.Message) {
		_, isNotice := message.(*protocol.CertificateNotice)
		_, isAnnouncement := message.(*protocol.BatchAnnouncement)
		switch {
		case !isNotice && !isAnnouncement || !e.hasBegun():
			deliver(sender, message)
		case isNotice:
			e.intercept(func() { deliver(sender, message) })
		}
	}
	e.Env.Register(route)
}

// forkingEnv proposes a sibling of the block that it should extend, whose view is not nullified.
type forkingEnv struct {
	node.Env
	reportFault func()
	// latest is the last proposal of any leader, or nil.
	latest *simplex.Proposal
}

func (e *forkingEnv) handleProposal(_ peer.ID, proposal *simplex.Proposal) { e.latest = proposal }

func (e *forkingEnv) Send(message node.Message, recipients ...peer.ID) {
	proposal, isProposal := message.(*simplex.Proposal)
	if isProposal && e.latest != nil {
		sibling := *e.latest
		sibling.Block.Header.View = proposal.Block.Header.View
		message = &sibling
		e.reportFault()
	} else if isProposal {
		e.latest = proposal
	}
	e.Env.Send(message, recipients...)
}

// uncertifiedBatchEnv adds the placeholder of a batch that does not exist to each proposal, and votes for that.
type uncertifiedBatchEnv struct{ equivocatingEnv }

func (e *uncertifiedBatchEnv) Send(message node.Message, recipients ...peer.ID) {
	proposal, isProposal := message.(*simplex.Proposal)
	if !isProposal {
		e.Env.Send(message, recipients...)
		return
	}
	forged := *proposal
	addUncertifiedBatch(&forged)
	e.Env.Send(&forged, recipients...)
	e.sendAllVotes(forged.Block.Header, recipients)
}

func addUncertifiedBatch(proposal *simplex.Proposal) {
	header, payload := &proposal.Block.Header, &proposal.Block.Payload
	batch := protocol.BatchHeader{
		ContentHash: header.Parent, TransactionCount: 1, ByteCount: 1, ExpiryHeight: header.Height,
	}
	payload.Batches = append(slices.Clip(payload.Batches), batch)
	proposal.BatchCertificates = append(slices.Clip(proposal.BatchCertificates), protocol.Certificate{Header: batch})
	header.OrderedTransactions++
	header.OrderedBytes++
	header.PayloadHash = payload.ComputeHash()
}

// equivocatingEnv sends different proposals to two halves of the nodes, and casts all three votes
// for every proposal that it sees.
type equivocatingEnv struct {
	node.Env
	config      Config
	reportFault func()
}

func (e *equivocatingEnv) Send(message node.Message, recipients ...peer.ID) {
	proposal, isProposal := message.(*simplex.Proposal)
	if !isProposal {
		e.Env.Send(message, recipients...)
		return
	}
	conflicting, middle := *proposal, len(recipients)/2
	conflicting.Block.Header.TimeMs++
	e.Env.Send(proposal, recipients[:middle]...)
	e.Env.Send(&conflicting, recipients[middle:]...)
	e.sendAllVotes(proposal.Block.Header, recipients[:middle])
	e.sendAllVotes(conflicting.Block.Header, recipients[middle:])
}

func (e *equivocatingEnv) handleProposal(_ peer.ID, proposal *simplex.Proposal) {
	var recipients []peer.ID
	for _, id := range e.config.Committee.ListIDs(peer.Consensus) {
		if id != e.Self() {
			recipients = append(recipients, id)
		}
	}
	e.sendAllVotes(proposal.Block.Header, recipients)
}

func (e *equivocatingEnv) sendAllVotes(header protocol.BlockHeader, recipients []peer.ID) {
	e.reportFault()
	e.Go(func() {
		view, id := header.View, header.ComputeID()
		message := &simplex.Votes{View: view}
		for _, ballot := range []simplex.Ballot{
			{Kind: simplex.Notarize, View: view, BlockID: id}, {Kind: simplex.Finalize, View: view, BlockID: id}, {Kind: simplex.Nullify, View: view},
		} {
			signature := e.config.Identity.VoteKey.Sign(ballot.MakeStatement(e.config.Committee))
			message.Votes = append(message.Votes, simplex.Vote{Ballot: ballot, Signature: signature})
		}
		e.Env.Send(message, recipients...)
	}, nil)
}
