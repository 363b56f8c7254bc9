package protocol

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/wire"
)

// Limits of the protocol. Parameters may only be stricter.
const (
	MaxRoleSize          = 4096
	MaxTransactionBytes  = 1024
	MaxBatchTransactions = 128
	MaxChunkTransactions = maxChunkSections * MaxBatchTransactions
	MaxBlockBatches      = 512
	MaxBlockTransactions = 32768
	MaxChunkDataBytes    = maxChunkSections * 8 << 20
	// MaxChunkLogRecords bounds the records of a chunk whose keys later chunks reuse. Released clients derive those
	// keys from it.
	MaxChunkLogRecords = 128
	// MaxBatchLifetime is the largest distance from an ordering block to a batch's ExpiryHeight.
	MaxBatchLifetime = 300
)

// Parameters are the rules that all nodes of an epoch share. A Change can replace them.
type Parameters struct {
	RulesVersion RulesVersion `json:"rules_version,omitzero"`
	// Work is the number of SHA-256 iterations that each executed transaction costs.
	Work uint64 `json:"work"`
	Fee  uint64 `json:"fee"`
	// ChunkTransactions bounds the transactions of a batch and of a section of a chunk.
	ChunkTransactions int `json:"chunk_transactions"`
	// CongestionLimit bounds the length of a chain of dependent transactions in a section. A transaction
	// that would extend it is skipped as congested.
	CongestionLimit int `json:"congestion_limit"`
	// SecurityBits bounds the probability that a wrong chunk is approved by 2^-SecurityBits.
	SecurityBits int `json:"security_bits"`
	// WindowTransactions and WindowBytes bound the ordered, unsealed work (I6).
	WindowTransactions uint64 `json:"window_transactions"`
	WindowBytes        uint64 `json:"window_bytes"`
	// BlockIntervalMs is the least time between blocks.
	BlockIntervalMs uint64 `json:"block_interval_ms"`
	// ClockSkewMs is how far a block's time may be ahead of a voter's clock.
	ClockSkewMs uint64 `json:"clock_skew_ms"`
	Money
}

// GetDefaultParameters returns the parameters of the reference network.
func GetDefaultParameters() Parameters {
	return Parameters{
		RulesVersion: LatestRules, Work: 5000, Fee: 1, ChunkTransactions: MaxBatchTransactions, CongestionLimit: 4, SecurityBits: 30,
		WindowTransactions: 250_000, WindowBytes: 64 << 20, BlockIntervalMs: 50, ClockSkewMs: 1000,
	}
}

// Member is the registration of one node.
type Member struct {
	Address string `json:"address"`
	// Site is an optional label that nearby nodes share. It affects only speed.
	Site string `json:"site,omitempty"`
	OperatorInfo
	// NodeKey authenticates connections and verifies the node's Ed25519 signatures.
	NodeKey eddsa.PublicKey `json:"node_key"`
	// Cluster is a collector's cluster, numbered from 0.
	Cluster int `json:"cluster,omitempty"`
	// VoteKey verifies the aggregated signatures of a consensus node or verifier.
	VoteKey    *bls.PublicKey `json:"vote_key,omitempty"`
	Possession bls.Signature  `json:"possession,omitzero"`
	// ShareKey verifies a consensus node's threshold signature shares.
	ShareKey *bls.PublicKey `json:"share_key,omitempty"`
}

// Genesis is the root of trust of a network. Its JSON form is the genesis file.
type Genesis struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	TimeMs  uint64 `json:"time_ms"`
	// Development marks a network whose account keys derive from DevelopmentSeed, which is public.
	Development     bool       `json:"development"`
	DevelopmentSeed Hash       `json:"development_seed,omitzero"`
	Parameters      Parameters `json:"parameters"`
	AccountCount    uint64     `json:"account_count"`
	StateRoot       Hash       `json:"state_root"`
	// AgedEntryCount, if not 0, is the size to which a development network's first state is filled with old
	// items. It is not hashed, because StateRoot commits to them.
	AgedEntryCount uint64 `json:"aged_entry_count,omitzero"`
	// SealKey is the threshold key of the consensus nodes. It verifies draws and seals.
	SealKey    *bls.PublicKey `json:"seal_key"`
	Collectors []Member       `json:"collectors"`
	Consensus  []Member       `json:"consensus"`
	Executors  []Member       `json:"executors"`
	Verifiers  []Member       `json:"verifiers"`

	PayoutAccounts PayoutAccounts `json:"payout_accounts,omitempty"`
}

// ParseGenesis decodes and validates a genesis file.
func ParseGenesis(data []byte) (*Committee, error) {
	data, err := fileio.DecodeText(data)
	if err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	if err := readNamedVersions(data).Rules.checkSupported(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	var genesis Genesis
	if err := fileio.DecodeJSON("genesis", data, &genesis); err != nil {
		return nil, err
	}
	return NewCommittee(&genesis)
}

func (p *Parameters) validate() error {
	switch {
	case p.ChunkTransactions < 1 || p.ChunkTransactions > MaxBatchTransactions:
		return fmt.Errorf("chunk_transactions=%d, expected 1 to %d", p.ChunkTransactions, MaxBatchTransactions)
	case p.CongestionLimit < 1:
		return fmt.Errorf("congestion_limit=%d, expected at least 1", p.CongestionLimit)
	case p.SecurityBits < 1 || p.SecurityBits > 128:
		return fmt.Errorf("security_bits=%d, expected 1 to 128", p.SecurityBits)
	case p.WindowTransactions < MaxBatchTransactions || p.WindowBytes < MaxBatchTransactions*MaxTransactionBytes:
		return fmt.Errorf("window_transactions=%d and window_bytes=%d must admit one full batch", p.WindowTransactions, p.WindowBytes)
	case p.BlockIntervalMs == 0:
		return errors.New("block_interval_ms=0, expected at least 1")
	}
	return p.RulesVersion.checkSupported()
}

func encodeText(c *wire.Codec, text string) {
	data := []byte(text)
	c.Bytes(&data, len(data))
}

// computeHash returns the hash of the canonical encoding of a validated genesis.
func (g *Genesis) computeHash() Hash {
	return HashValue(DomainGenesis, wire.Func(func(c *wire.Codec) {
		codeKey := func(key *bls.PublicKey) {
			if key != nil {
				c.Fixed(key.Bytes())
			}
		}
		p := g.Parameters
		for _, number := range []uint64{
			g.TimeMs, g.AccountCount, p.Work, p.Fee, uint64(p.ChunkTransactions), uint64(p.CongestionLimit),
			uint64(p.SecurityBits), p.WindowTransactions, p.WindowBytes, p.BlockIntervalMs, p.ClockSkewMs,
		} {
			wire.Uint(c, &number)
		}
		encodeText(c, g.Name)
		c.Bool(&g.Development)
		g.DevelopmentSeed.Code(c)
		g.StateRoot.Code(c)
		codeKey(g.SealKey)
		for _, members := range [][]Member{g.Collectors, g.Consensus, g.Executors, g.Verifiers} {
			wire.ListFunc(c, &members, MaxRoleSize, func(c *wire.Codec, member *Member) {
				encodeText(c, member.Address)
				encodeText(c, member.Site)
				member.NodeKey.Code(c)
				wire.Uint(c, &member.Cluster)
				codeKey(member.VoteKey)
				codeKey(member.ShareKey)
			})
		}
		if p.RulesVersion > Rules1 {
			wire.Uint(c, &p.RulesVersion)
		}
		if g.hasMoney() {
			p.CodeMoney(c)
			g.encodePayoutAccounts(c)
		}
		g.encodeOperators(c)
	}))
}
