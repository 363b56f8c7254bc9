package ceremony

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/transport"
	"github.com/remint/remint/internal/wire"
)

const (
	// A running node reads an approval within a second, so publicationTimeout only ends the wait for a stuck one.
	publicationTimeout = time.Minute
	// propagationTimeout bounds the wait for the other nodes, which only keeps the next `show` from lagging.
	propagationTimeout = 2 * time.Second
	tallyPollInterval  = 200 * time.Millisecond
)

// Approver acts for the operator of a consensus node, on that node's machine.
type Approver struct {
	// Client has the node's latest saved epoch, and asks this node first.
	*membership.Client
	node *nodedir.Directory
}

// OpenApprover loads the consensus node at path.
func OpenApprover(path string) (*Approver, error) {
	node, err := nodedir.Load(path)
	if err != nil {
		return nil, err
	}
	client, isVoter, err := OpenLocalClient(node)
	if err == nil && !isVoter {
		err = fmt.Errorf("%s is not a consensus node of epoch %d, so it has no vote", path, client.Committee.Epoch)
	}
	return &Approver{Client: client, node: node}, err
}

// OpenLocalClient returns a client of the latest epoch that node has saved. If node is one of its consensus
// nodes, isVoter is true and the client asks it first, at its local address.
func OpenLocalClient(node *nodedir.Directory) (client *membership.Client, isVoter bool, err error) {
	committee, err := node.LoadCommittee()
	if err != nil {
		return nil, false, err
	}
	client = membership.NewClient(committee)
	offset := slices.IndexFunc(client.Nodes, func(entry transport.Peer) bool { return entry.Key == node.Identity.NodeKey.Public() })
	if offset >= 0 {
		client.Nodes[0], client.Nodes[offset] = client.Nodes[offset], client.Nodes[0]
		client.Nodes[0].Address = node.Config.Listen
	}
	return client, offset >= 0, nil
}

// GetGenesisPath returns the path of the node's genesis file.
func (a *Approver) GetGenesisPath() string { return a.node.ResolvePath(a.node.Config.GenesisFile) }

// HasTakenEffect reports whether the latest epoch of the node at path began with the proposal with id, even
// if this binary lacks the rules of that epoch.
func HasTakenEffect(path string, id protocol.Hash) bool {
	node, err := nodedir.Load(path)
	if err != nil {
		return false
	}
	committee, err := node.LoadCommittee()
	if unsupported, isUnsupported := errors.AsType[*protocol.UnsupportedEpochError](err); isUnsupported {
		return membership.IsOutcomeOf(unsupported.Transition, id)
	}
	return err == nil && committee.Transition != nil && membership.IsOutcomeOf(committee.Transition, id)
}

// Approve replaces the operator's approval with approval, whose proposal CheckProposal has accepted. It returns the
// node's tally once that includes the approval, or nil if the node does not run or has left the epoch.
func (a *Approver) Approve(ctx context.Context, approval *membership.Approval) (*membership.Tally, error) {
	err := a.node.WriteApproval(a.Committee.Epoch+1, wire.Encode(approval))
	if err != nil {
		return nil, err
	}
	id := approval.ComputeID()
	tally, err := a.waitForTally(ctx, a.Nodes[0], id, publicationTimeout)
	if err != nil {
		return nil, fmt.Errorf("the approval is stored, but the node has not published it, so read its log: %w", err)
	}
	if tally != nil {
		var others sync.WaitGroup
		for _, entry := range a.Nodes[1:] {
			others.Go(func() { _, _ = a.waitForTally(ctx, entry, id, propagationTimeout) })
		}
		others.Wait()
	}
	return tally, nil
}

// waitForTally returns the tally of the node of entry once that has this operator's approval of id. It returns
// nil if that node does not run, or if the epoch has ended.
func (a *Approver) waitForTally(ctx context.Context, entry transport.Peer, id protocol.Hash, timeout time.Duration) (*membership.Tally, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for client := (membership.Client{Committee: a.Committee, Nodes: []transport.Peer{entry}}); ctx.Err() == nil; time.Sleep(tallyPollInterval) {
		if report, err := client.FetchReport(ctx); err == nil {
			if tally := report.FindTally(id); tally != nil && !slices.Contains(tally.Approvals.Missing, a.Nodes[0].ID.String()) {
				return tally, nil
			}
		} else if latest, _ := genesisfile.LoadEpochs(a.node.Path, a.Committee); latest != a.Committee || errors.Is(err, syscall.ECONNREFUSED) {
			return nil, nil
		}
	}
	return nil, ctx.Err()
}

// Withdraw deletes the operator's approval.
func (a *Approver) Withdraw() error {
	err := a.node.DeleteApproval(a.Committee.Epoch + 1)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s approves no proposal for epoch %d", a.node.Path, a.Committee.Epoch+1)
	} else if err == nil && len(a.node.ListChanges()) > 0 {
		return errors.New("the approval is deleted, but the node has already voted, and a vote cannot be withdrawn")
	}
	return err
}
