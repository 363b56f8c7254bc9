package membership

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/transport"
	"github.com/remint/remint/internal/wire"
)

// hedgeDelay is how long a Client waits for one node before it also asks the next.
const hedgeDelay = 300 * time.Millisecond

// maxStaleTicks bounds the wait for the first report of an epoch, which a node publishes at its next tick.
const maxStaleTicks = 8

var errNoAnswer = errors.New("it has none")

// Client sends anonymous requests to Nodes, in order. They are consensus nodes of Committee.
type Client struct {
	Committee *protocol.Committee
	Nodes     []transport.Peer
}

// NewClient returns a client of all consensus nodes, at their registered addresses and in random order.
func NewClient(committee *protocol.Committee) *Client {
	c := &Client{Committee: committee}
	for _, index := range rand.Perm(len(committee.Consensus)) {
		member := &committee.Consensus[index]
		c.Nodes = append(c.Nodes, transport.Peer{ID: peer.ID{Role: peer.Consensus, Index: index}, Address: member.Address, Key: member.NodeKey})
	}
	return c
}

// FetchReport returns the report of a node that is in the epoch of Committee.
func (c *Client) FetchReport(ctx context.Context) (*Report, error) {
	return c.FindReport(ctx, func(*Report) error { return nil })
}

// FindReport is FetchReport for a report that passes check.
func (c *Client) FindReport(ctx context.Context, check func(*Report) error) (*Report, error) {
	return retryStaleReport(ctx, func() (*Report, error) {
		return askNodes(ctx, c, "a report", Request{Report: true}, func(sender peer.ID, answer []byte) (*Report, error) {
			report := &Report{Reporter: sender.String()}
			if err := json.Unmarshal(answer, report); err != nil {
				return nil, err
			} else if report.Epoch != c.Committee.Epoch {
				return nil, &epochError{epoch: report.Epoch, expected: c.Committee.Epoch}
			}
			report.Proposals = report.Proposals[:min(len(report.Proposals), len(c.Committee.Consensus))]
			return report, check(report)
		})
	})
}

// epochError refuses the report of another epoch.
type epochError struct{ epoch, expected uint64 }

func (e *epochError) Error() string {
	return fmt.Sprintf("it is in epoch %d, expected %d", e.epoch, e.expected)
}

// retryStaleReport repeats ask while that finds only reports of the previous epoch.
func retryStaleReport(ctx context.Context, ask func() (*Report, error)) (*Report, error) {
	for tickCount := 0; ; tickCount++ {
		report, err := ask()
		stale, isEpochError := errors.AsType[*epochError](err)
		if !isEpochError || stale.epoch+1 != stale.expected || tickCount == maxStaleTicks {
			return report, err
		}
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(tickInterval):
		}
	}
}

// FetchPeerProtocol returns the peer protocol that a node speaks, in any epoch and release.
func (c *Client) FetchPeerProtocol(ctx context.Context) (uint64, error) {
	versions, err := askNodes(ctx, c, "a report", Request{Report: true}, func(_ peer.ID, answer []byte) (*protocol.Versions, error) {
		var report struct {
			Versions protocol.Versions `json:"versions"`
		}
		return &report.Versions, json.Unmarshal(answer, &report)
	})
	if err != nil {
		return 0, err
	}
	return versions.PeerProtocol, nil
}

// FetchProposal returns the pending proposal with id, from a node whose copy passes checkRegistrations.
func (c *Client) FetchProposal(ctx context.Context, id protocol.Hash, checkRegistrations func(*Proposal, *protocol.Committee) error) (*Proposal, error) {
	return askNodes(ctx, c, "the pending proposal "+id.String(), Request{ProposalID: id}, func(_ peer.ID, answer []byte) (*Proposal, error) {
		var proposal Proposal
		if err := wire.Decode(answer, &proposal); err != nil || proposal.ComputeID() != id {
			return nil, cmp.Or(err, errors.New("it sent another proposal"))
		}
		return &proposal, checkRegistrations(&proposal, c.Committee)
	})
}

// askNodes returns the first answer that decode accepts. description names the requested item in an error.
func askNodes[T any](ctx context.Context, c *Client, description string, request Request, decode func(sender peer.ID, answer []byte) (*T, error)) (*T, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		entry  transport.Peer
		answer []byte
		err    error
	}
	replies, unasked := make(chan reply, len(c.Nodes)), c.Nodes
	// A refused answer explains most, and an unreachable node least.
	var decodeErr, absenceErr, sendErr error
	for replyCount := 0; replyCount < len(c.Nodes); {
		if len(unasked) > 0 {
			go func(entry transport.Peer) {
				answer, err := request.Send(ctx, key, c.Committee.GenesisHash, entry)
				replies <- reply{entry, answer, err}
			}(unasked[0])
			unasked = unasked[1:]
		}
		var next reply
		select {
		case <-time.After(hedgeDelay):
			continue
		case next = <-replies:
			replyCount++
		}
		wrapError := func(err error) error {
			return fmt.Errorf("ask %s at %s for %s: %w", next.entry.ID, next.entry.Address, description, err)
		}
		if next.err != nil {
			sendErr = wrapError(cmp.Or(ctx.Err(), next.err))
		} else if len(next.answer) == 0 {
			absenceErr = wrapError(errNoAnswer)
		} else if value, err := decode(next.entry.ID, next.answer); err != nil {
			decodeErr = wrapError(err)
		} else {
			return value, nil
		}
	}
	return nil, cmp.Or(decodeErr, absenceErr, sendErr)
}
