//go:build byzantine

package consensus

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

// RandomMessages is an argument of StartByzantine. The node draws the fields and recipients of its proposals, votes and claims.
const RandomMessages = "random"

const (
	// randomTick is the interval of the messages that the node's engine has not sent.
	randomTick = 40 * time.Millisecond
	// A strategy lasts for up to maxStrategyTime. All faulty nodes have the same one, so that they collude.
	maxStrategyTime = 16 * time.Second
	// maxForgedViews exceeds the views for which a node buffers proposals, and maxForgedVotes the lookahead.
	maxForgedViews, maxForgedVotes = 34, 14
	// earlyMessageCount messages of earlyVoteCount votes fill the window in which a node buffers votes.
	earlyMessageCount, earlyVoteCount = 4, 32
	// recentBlockCount blocks are kept as parents.
	recentBlockCount = 8
)

// parentChoice selects the parent of the first block of a burst.
type parentChoice uint8

const (
	latestParent parentChoice = iota
	earlierParent
	unknownParent
	parentChoiceCount
)

// recipientStrategy is how the faulty nodes treat one group of recipients.
type recipientStrategy struct {
	// A burst has burstCount proposals, the first viewOffset views after the node's own. Each extends the one before if isChain.
	burstCount, viewOffset                            int
	parent                                            parentChoice
	timeOffsetMs                                      int64
	isChain, isOptimistic, isUncertified, isMalformed bool
	isBurstAfterProposal, isBurstOnEveryTick          bool

	dropsProposals bool
	proposalDelay  time.Duration

	// dropsVotes is indexed by kind.
	dropsVotes                     [3]bool
	votesForBursts, nullifiesAhead bool
	// If silence is not 0, the node sends Votes only at that interval, with a vote of earlyKind for each view of the vote window.
	silence   time.Duration
	earlyKind simplex.Kind

	claimsSeal, abstains, isFast, hidesRequests, flipsClaims bool
	termOffset, requestOffset                                int
	claimedViewOffset                                        protocol.View
}

func pickOption[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func drawRecipientStrategy(random *rand.Rand, skewMs int64) recipientStrategy {
	isDrawn := func(odds int) bool { return random.IntN(odds) == 0 }
	return recipientStrategy{
		burstCount: pickOption(random, 0, 1, 2, 1+random.IntN(maxForgedViews), maxForgedViews), viewOffset: pickOption(random, 0, 0, 1, random.IntN(maxForgedViews)),
		parent:       pickOption(random, latestParent, parentChoice(random.IntN(int(parentChoiceCount)))),
		timeOffsetMs: pickOption(random, 0, 0, 0, 1, skewMs, skewMs+random.Int64N(1000), time.Hour.Milliseconds(), -time.Hour.Milliseconds()),
		isChain:      !isDrawn(3), isOptimistic: isDrawn(2), isUncertified: isDrawn(6), isMalformed: isDrawn(8),
		dropsProposals: isDrawn(2), isBurstAfterProposal: isDrawn(2), isBurstOnEveryTick: isDrawn(2),
		proposalDelay: pickOption(random, 0, 0, time.Duration(random.IntN(400))*time.Millisecond),
		dropsVotes:    [3]bool{isDrawn(2), isDrawn(2), isDrawn(2)}, votesForBursts: isDrawn(2), nullifiesAhead: isDrawn(3),
		silence: pickOption(random, 0, 0, 0, 0, time.Second, 4*time.Second), earlyKind: pickOption(random, simplex.Notarize, simplex.Nullify, simplex.Finalize),
		claimsSeal: isDrawn(3), abstains: isDrawn(4), isFast: isDrawn(2), hidesRequests: isDrawn(2), flipsClaims: isDrawn(3),
		termOffset: pickOption(random, 0, 0, -1, 1, math.MaxUint8), requestOffset: pickOption(random, 0, 1, 2, math.MaxUint8),
		claimedViewOffset: pickOption[protocol.View](random, 0, 0, 0, 1, maxForgedViews, math.MaxUint32),
	}
}

// randomEnv rewrites the messages of an honest engine, and adds others.
type randomEnv struct {
	node.Env
	config      Config
	reportFault func()
	others      []peer.ID
	// strategies is indexed by recipient, and was drawn from strategySeed.
	strategies   []recipientStrategy
	strategySeed uint64
	// status is the engine's latest Votes, without the votes.
	status simplex.Votes
	// recentBlocks holds the headers of the latest proposals of any node, oldest first.
	recentBlocks []protocol.BlockHeader
}

func startRandomMessages(env node.Env, config Config, hasBegun func() bool, reportFault func()) node.Env {
	e := &randomEnv{
		Env: env, config: config, reportFault: reportFault, recentBlocks: []protocol.BlockHeader{config.Committee.MakeFirstBlock().Header},
		others: slices.DeleteFunc(config.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return id == env.Self() }),
	}
	node.Handle(env, func(_ peer.ID, proposal *simplex.Proposal) {
		// The bursts of other faulty nodes would displace every useful parent.
		if proposal.Block.Header.View <= e.status.View+1 {
			e.recordBlock(proposal.Block.Header)
		}
	}, peer.Consensus)
	node.Repeat(env, randomTick, func() {
		if hasBegun() && e.status.View > 0 {
			e.sendTick()
		}
	})
	return e
}

func (e *randomEnv) recordBlock(header protocol.BlockHeader) {
	e.recentBlocks = append(e.recentBlocks[max(len(e.recentBlocks)+1-recentBlockCount, 0):], header)
}

// getStrategy depends only on the genesis, the time and recipient. The recipients form up to three groups.
func (e *randomEnv) getStrategy(recipient peer.ID) *recipientStrategy {
	committee, now := e.config.Committee, time.Duration(e.Now().UnixNano())
	genesisSeed := binary.BigEndian.Uint64(committee.GenesisHash[:])
	duration := maxStrategyTime >> rand.New(rand.NewPCG(genesisSeed, uint64(now/maxStrategyTime))).IntN(8)
	if seed := uint64(now.Truncate(duration)); seed != e.strategySeed || e.strategies == nil {
		random := rand.New(rand.NewPCG(genesisSeed, seed))
		groups := make([]recipientStrategy, 1+random.IntN(3))
		for index := range groups {
			groups[index] = drawRecipientStrategy(random, int64(committee.Parameters.ClockSkewMs))
		}
		e.strategySeed, e.strategies = seed, nil
		for range committee.Consensus {
			e.strategies = append(e.strategies, pickOption(random, groups...))
		}
	}
	return &e.strategies[recipient.Index]
}

func (e *randomEnv) Send(message node.Message, recipients ...peer.ID) {
	switch message := message.(type) {
	case *simplex.Proposal:
		for _, id := range recipients {
			strategy := e.getStrategy(id)
			if !strategy.dropsProposals {
				e.sendProposal(message, id)
			}
			if strategy.isBurstAfterProposal {
				e.sendBurst(id)
			}
		}
		e.recordBlock(message.Block.Header)
	case *simplex.Votes:
		e.status = *message
		e.status.Votes, e.status.Hints = nil, nil
		for _, id := range recipients {
			strategy := e.getStrategy(id)
			e.sendVotes(slices.DeleteFunc(slices.Clone(message.Votes), func(vote simplex.Vote) bool { return strategy.dropsVotes[vote.Kind] }), id)
		}
	case *relay.Envelope:
		// Its recipients then request the Votes directly.
	default:
		e.Env.Send(message, recipients...)
	}
}

func (e *randomEnv) sendTick() {
	for _, id := range e.others {
		strategy := e.getStrategy(id)
		if strategy.isBurstOnEveryTick {
			e.sendBurst(id)
		}
		var votes []simplex.Vote
		if strategy.nullifiesAhead {
			votes = append(votes, e.signBallot(simplex.Ballot{Kind: simplex.Nullify, View: e.status.View + protocol.View(e.Random().IntN(maxForgedVotes))}))
		}
		e.sendVotes(votes, id)
		if strategy.silence > 0 && e.Now().Sub(e.Now().Truncate(strategy.silence)) < randomTick {
			e.sendEarlyVotes(strategy.earlyKind, id)
		}
	}
}

func (e *randomEnv) sendEarlyVotes(kind simplex.Kind, recipient peer.ID) {
	for index := range protocol.View(earlyMessageCount) {
		message := e.status
		for offset := range protocol.View(earlyVoteCount) {
			message.Votes = append(message.Votes, e.signBallot(simplex.Ballot{Kind: kind, View: e.status.View + index*earlyVoteCount + offset}))
		}
		e.Env.Send(&message, recipient)
	}
}

func (e *randomEnv) sendProposal(proposal *simplex.Proposal, recipient peer.ID) {
	e.After(e.getStrategy(recipient).proposalDelay, func() { e.Env.Send(proposal, recipient) })
}

// sendBurst sends blocks without batches. They are valid unless the strategy of recipient changes a field.
func (e *randomEnv) sendBurst(recipient peer.ID) {
	strategy, parent := e.getStrategy(recipient), e.recentBlocks[len(e.recentBlocks)-1]
	switch strategy.parent {
	case earlierParent:
		parent = pickOption(e.Random(), e.recentBlocks...)
	case unknownParent:
		parent.TimeMs++
	}
	var votes []simplex.Vote
	firstView := max(e.status.View, parent.View+1) + protocol.View(strategy.viewOffset)
	for offset := range strategy.burstCount {
		proposal := e.makeProposal(strategy, &parent, firstView+protocol.View(offset))
		e.sendProposal(proposal, recipient)
		header := proposal.Block.Header
		if strategy.votesForBursts && offset < maxForgedVotes {
			for _, kind := range []simplex.Kind{simplex.Notarize, simplex.Finalize} {
				votes = append(votes, e.signBallot(simplex.Ballot{Kind: kind, View: header.View, BlockID: header.ComputeID()}))
			}
		}
		if strategy.isChain {
			parent = header
		}
	}
	e.sendVotes(votes, recipient)
}

func (e *randomEnv) makeProposal(strategy *recipientStrategy, parent *protocol.BlockHeader, view protocol.View) *simplex.Proposal {
	proposal := &simplex.Proposal{ParentView: parent.View, IsOptimistic: strategy.isOptimistic}
	header, committee := &proposal.Block.Header, e.config.Committee
	*header = *parent
	header.View, header.Height, header.Parent = view, parent.Height+1, parent.ComputeID()
	header.TimeMs = max(uint64(e.Now().Truncate(randomTick).UnixMilli()+strategy.timeOffsetMs), parent.TimeMs+committee.Parameters.BlockIntervalMs)
	header.PayloadHash = proposal.Block.Payload.ComputeHash()
	if strategy.isUncertified {
		addUncertifiedBatch(proposal)
	}
	if strategy.isMalformed {
		header.PayloadHash[0]++
	}
	return proposal
}

func (e *randomEnv) signBallot(ballot simplex.Ballot) simplex.Vote {
	return simplex.Vote{Ballot: ballot, Signature: e.config.Identity.VoteKey.Sign(ballot.MakeStatement(e.config.Committee))}
}

func (e *randomEnv) sendVotes(votes []simplex.Vote, recipient peer.ID) {
	e.reportFault()
	strategy, message := e.getStrategy(recipient), e.status
	if strategy.silence > 0 {
		return
	}
	message.Votes = votes
	if strategy.isFast {
		message.MeanRoundTripMs, message.VoteDelayUs = 0, 0
	}
	if strategy.hidesRequests {
		message.Claims[0].RequestedTerm, message.Claims[1].RequestedTerm = 0, 0
	}
	if !strategy.flipsClaims || e.Random().IntN(2) == 0 {
		message.View += strategy.claimedViewOffset
		if strategy.claimsSeal {
			message.SealedHeight = math.MaxUint32
		}
		if strategy.abstains {
			message.AbstainsThroughView = math.MaxUint32
		}
		for index := 0; !strategy.hidesRequests && index < len(message.Claims); index++ {
			term := max(int(message.Claims[index].Term)+strategy.termOffset, 0)
			message.Claims[index] = simplex.TermClaim{Term: uint16(term), RequestedTerm: uint16(term + strategy.requestOffset)}
		}
	}
	e.Env.Send(&message, recipient)
}
