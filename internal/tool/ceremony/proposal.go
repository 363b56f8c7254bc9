package ceremony

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/remint/remint/internal/crypto/dkg"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/fileio"
	"github.com/remint/remint/internal/runtime/genesisfile"
)

const proposalName = "proposal.json"

// ProposalTerms is everything in a change of membership that is fixed before the resharing.
type ProposalTerms struct {
	Version     int               `json:"version"`
	GenesisHash protocol.Hash     `json:"genesis_hash"`
	Epoch       uint64            `json:"epoch"`
	ClusterSize int               `json:"cluster_size"`
	Leaving     []eddsa.PublicKey `json:"leaving"`
	// Parameters, if not nil, replaces those of the current epoch.
	Parameters     *protocol.Parameters    `json:"parameters,omitempty"`
	PayoutAccounts protocol.PayoutAccounts `json:"payout_accounts,omitempty"`
	// The convicted indexes are unproven. Each consensus node checks the change against its own chain.
	ConvictedExecutors []uint32 `json:"convicted_executors"`
	ConvictedVerifiers []uint32 `json:"convicted_verifiers"`
	// Registrations holds the joining nodes, new addresses, and the encryption keys of a resharing.
	Registrations []Registration `json:"registrations"`
}

// Proposal is the verified content of the shared directory of a change of membership. It has
// registrations/, proposal.json, the genesis with its epochs/, and the rounds of a resharing.
type Proposal struct {
	// Rounds has a nil Session if no consensus node joins or leaves.
	Rounds
	// Committee is that of the epoch which Change ends. Change has no ShareKeys.
	Committee *protocol.Committee
	Change    protocol.Change
	// ApprovalErr reports a move that Propose, Contribute and Approve refuse. The proposal still opens,
	// because an earlier release may have approved it, and Join restores a node from it.
	ApprovalErr error
}

// Propose writes a proposal to follow committee into the shared directory at path. It completes terms
// with the registrations there, and makes the convicted nodes leave.
func Propose(path string, committee *protocol.Committee, terms ProposalTerms) (*Proposal, error) {
	proposalPath := filepath.Join(path, proposalName)
	if _, err := os.Stat(proposalPath); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s exists: a new proposal needs a new shared directory", proposalPath)
	}
	err := os.MkdirAll(filepath.Join(path, registrationsName), 0o777)
	if err == nil {
		terms.Registrations, _, err = readRegistrations(path)
	}
	if err != nil {
		return nil, err
	}
	terms.Version, terms.GenesisHash, terms.Epoch = formatVersion, committee.GenesisHash, committee.Epoch+1
	terms.ClusterSize = cmp.Or(terms.ClusterSize, len(slices.MinFunc(committee.Clusters, func(a, b []int) int { return len(a) - len(b) })))
	chainState := terms.makeChainState()
	for role := range peer.Gateway {
		for index, member := range committee.GetMembers(role) {
			if chainState.GetConvicted(role).Has(index) && !slices.Contains(terms.Leaving, member.NodeKey) {
				terms.Leaving = append(terms.Leaving, member.NodeKey)
			}
		}
	}
	change, _, err := terms.makeChange(committee)
	if err != nil {
		return nil, err
	}
	if err := terms.checkMoves(committee, &change); err != nil {
		return nil, err
	}
	genesisPath := filepath.Join(path, genesisfile.GenesisName)
	if err := errors.Join(fileio.WriteJSON(genesisPath, committee.FindByEpoch(0).Genesis, 0o644), genesisfile.SaveEpochs(path, committee)); err != nil {
		return nil, err
	}
	if err := fileio.WriteJSON(proposalPath, terms, 0o644); err != nil {
		return nil, err
	}
	return OpenProposal(path)
}

func (t *ProposalTerms) makeChainState() *protocol.ChainState {
	makeBitmap := func(indexes []uint32) (set bitmap.Bitmap) {
		for _, index := range indexes {
			if index < protocol.MaxRoleSize {
				set.Set(int(index))
			}
		}
		return set
	}
	return &protocol.ChainState{ConvictedExecutors: makeBitmap(t.ConvictedExecutors), ConvictedVerifiers: makeBitmap(t.ConvictedVerifiers)}
}

// makeChange checks that t gives a valid change after every outcome of the resharing. It returns the
// holders of that resharing, or nil if none is needed.
func (t *ProposalTerms) makeChange(committee *protocol.Committee) (change protocol.Change, holders []dkg.Holder, err error) {
	if t.Version != formatVersion {
		return change, nil, fmt.Errorf("proposal has version %d, expected %d", t.Version, formatVersion)
	}
	change = protocol.Change{
		Version: protocol.Version, GenesisHash: t.GenesisHash, Epoch: t.Epoch, Leaving: t.Leaving, ClusterSize: t.ClusterSize, Parameters: t.Parameters,
		PayoutAccounts: t.PayoutAccounts,
	}
	registrations := map[eddsa.PublicKey]Registration{}
	for _, registration := range t.Registrations {
		if err := registration.Verify(committee.Name); err != nil {
			return change, nil, fmt.Errorf("registration of node_key=%s: %w", registration.NodeKey, err)
		}
		registrations[registration.NodeKey] = registration
		if !slices.ContainsFunc(committee.GetMembers(registration.Role), func(member protocol.Member) bool {
			return member.NodeKey == registration.NodeKey && member.Address == registration.Address && member.Site == registration.Site
		}) {
			change.Entries = append(change.Entries, protocol.Entry{Role: registration.Role, Member: registration.Member})
		}
	}
	draft, nextConsensus := change, committee.ListNextMembers(&change, peer.Consensus)
	draft.ShareKeys = slices.Repeat(committee.ShareKeys[:1], len(nextConsensus))
	if _, err := encodeChange(&draft); err != nil {
		return change, nil, err
	}
	if err := committee.CheckMembers(&draft, t.makeChainState()); err != nil || !committee.NeedsResharing(&change) {
		return change, nil, err
	}
	for _, member := range nextConsensus {
		registration, found := registrations[member.NodeKey]
		if !found {
			err = errors.Join(err, fmt.Errorf("the resharing needs a registration of the consensus node at %q, from `remint membership register`", member.Address))
		}
		holders = append(holders, dkg.Holder{NodeKey: member.NodeKey, EncryptionKey: registration.EncryptionKey})
	}
	return change, holders, err
}

func (t *ProposalTerms) checkMoves(committee *protocol.Committee, change *protocol.Change) error {
	return cmp.Or(checkLocations(committee, t.Registrations), committee.CheckMoves(change, t.makeChainState()))
}

func encodeChange(change *protocol.Change) ([]byte, error) {
	data, err := json.Marshal(change)
	if err == nil {
		_, err = protocol.ParseChange(data)
	}
	return data, err
}

// OpenProposal verifies the proposal, the epochs and the closed rounds in the shared directory at path.
func OpenProposal(path string) (*Proposal, error) {
	var terms ProposalTerms
	data, err := readSharedFile(filepath.Join(path, proposalName), maxListFileBytes, &terms)
	if err != nil {
		return nil, fmt.Errorf("read the proposal, which `remint membership propose` writes: %w", err)
	}
	p := &Proposal{Rounds: Rounds{ID: sha256.Sum256(data), path: path, addresses: map[eddsa.PublicKey]string{}}}
	if p.Committee, err = genesisfile.Load(filepath.Join(path, genesisfile.GenesisName)); err != nil {
		return nil, err
	}
	if p.Committee, err = genesisfile.LoadEpochs(path, p.Committee); err != nil {
		return nil, err
	}
	config := dkg.Config{ID: p.ID, Previous: &dkg.Key{GroupKey: p.Committee.SealKey, ShareKeys: p.Committee.ShareKeys}}
	if p.Change, config.Holders, err = terms.makeChange(p.Committee); err != nil {
		return nil, err
	}
	if p.ApprovalErr = terms.checkMoves(p.Committee, &p.Change); config.Holders == nil {
		return p, nil
	}
	for _, member := range p.Committee.Consensus {
		config.Previous.NodeKeys, p.addresses[member.NodeKey] = append(config.Previous.NodeKeys, member.NodeKey), member.Address
	}
	for _, registration := range terms.Registrations {
		p.addresses[registration.NodeKey] = registration.Address
	}
	return p, p.openSession(config)
}

// IsFinished reports whether the proposal needs no further round.
func (p *Proposal) IsFinished() bool { return p.Session == nil || p.Session.Round() == dkg.Finished }

// EncodeChange returns the JSON form of the complete change of a finished proposal.
func (p *Proposal) EncodeChange() ([]byte, error) {
	if !p.IsFinished() {
		return nil, fmt.Errorf("the %s round of the resharing is open, so there is no change yet", p.Session.Round())
	}
	change := p.Change
	if p.Session != nil {
		change.ShareKeys = p.Session.Key().ShareKeys
	}
	return encodeChange(&change)
}
