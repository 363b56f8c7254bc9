package collector

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// vote is a holder's signature. It is verified only when a certificate uses it.
type vote struct {
	signer    peer.ID
	signature eddsa.Signature
	isInvalid bool
}

// tally turns the votes for one batch into a certificate, at its author or at an assembler.
type tally struct {
	header protocol.BatchHeader
	// votes holds the first vote of each holder, in order of arrival.
	votes       []vote
	isVerifying bool
	certificate *protocol.Certificate
	// onCertificate is called with the first certificate and each replacement, before certificate is set.
	onCertificate func(*protocol.Certificate)
}

func (s *tally) findVote(signer peer.ID) int {
	return slices.IndexFunc(s.votes, func(v vote) bool { return v.signer == signer })
}

func (s *tally) hasVoted(signer peer.ID) bool { return s.findVote(signer) >= 0 }

func (c *Collector) handleVote(sender peer.ID, message *protocol.AvailabilityVote) {
	if !slices.Contains(c.holders, sender) {
		return
	}
	var state *tally
	if message.Header.Author != c.env.Self().Index {
		joined := c.joinAssembly(sender, message.Header)
		if joined != nil {
			state = &joined.tally
		}
	} else if own := c.certifications[message.Header.ComputeFingerprint()]; own != nil {
		state = &own.tally
		if sender.Role == peer.Collector && !own.hasVoted(sender) {
			c.assemblers.recordVote(sender.Index, c.env.Now().Sub(own.startedAt))
		}
	}
	if state == nil || state.hasVoted(sender) {
		return
	}
	state.votes = append(state.votes, vote{signer: sender, signature: message.Signature})
	c.certifyIfPossible(state)
}

// certifyIfPossible verifies and publishes a certificate, if the batch lacks a valid one.
func (c *Collector) certifyIfPossible(state *tally) {
	if state.isVerifying || state.certificate != nil && c.hasEnoughHolders(state.certificate) {
		return
	}
	votes := c.selectVotes(state)
	if votes == nil {
		return
	}
	state.isVerifying = true
	var invalid []peer.ID
	c.env.Go(func() { invalid = c.listInvalidSigners(state.header.ComputeFingerprint(), votes) }, func() {
		state.isVerifying = false
		for _, signer := range invalid {
			node.BlamePeer(c.env, signer, "invalid batch vote")
			state.votes[state.findVote(signer)].isInvalid = true
		}
		if len(invalid) == 0 {
			certificate := makeCertificate(state.header, votes)
			state.onCertificate(certificate)
			state.certificate = certificate
		}
		c.certifyIfPossible(state)
	})
}

// selectVotes returns the fewest votes that form a certificate, or nil. Every consensus node
// verifies each of them.
func (c *Collector) selectVotes(state *tally) []vote {
	votes := slices.DeleteFunc(slices.Clone(state.votes), func(v vote) bool { return v.isInvalid })
	if !c.hasEnoughHolders(makeCertificate(state.header, votes)) {
		return nil
	}
	for index := len(votes) - 1; index >= 0; index-- {
		if fewer := slices.Concat(votes[:index], votes[index+1:]); c.hasEnoughHolders(makeCertificate(state.header, fewer)) {
			votes = fewer
		}
	}
	return votes
}

func (c *Collector) hasEnoughHolders(certificate *protocol.Certificate) bool {
	return c.committee.Batches().CheckHolders(certificate, &c.chain.GetTip().ChainState) == nil
}

// listInvalidSigners runs off the loop.
func (c *Collector) listInvalidSigners(fingerprint protocol.Hash, votes []vote) (invalid []peer.ID) {
	statement := c.committee.Statements().EncodeAvailability(fingerprint)
	var batch eddsa.Batch
	for _, v := range votes {
		batch.AddCached(c.committee.GetMembers(v.signer.Role)[v.signer.Index].NodeKey, statement, v.signature)
	}
	if allValid, valid := batch.Verify(); !allValid {
		for index, v := range votes {
			if !valid[index] {
				invalid = append(invalid, v.signer)
			}
		}
	}
	return invalid
}

func makeCertificate(header protocol.BatchHeader, votes []vote) *protocol.Certificate {
	certificate := &protocol.Certificate{Header: header}
	for _, v := range votes {
		addSignature(certificate, v)
	}
	return certificate
}

// addSignature inserts v into the list of its role, in order of index.
func addSignature(certificate *protocol.Certificate, v vote) {
	list := &certificate.Collectors
	if v.signer.Role == peer.Executor {
		list = &certificate.Executors
	}
	index, _ := slices.BinarySearchFunc(*list, v.signer.Index, func(s protocol.NodeSignature, signer int) int {
		return cmp.Compare(s.Index, signer)
	})
	*list = slices.Insert(*list, index, protocol.NodeSignature{Index: v.signer.Index, Signature: v.signature})
}
