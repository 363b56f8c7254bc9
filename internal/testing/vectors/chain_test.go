package vectors

import (
	"encoding/hex"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

const (
	genesisTimeMs = 1_700_000_000_000
	expiryMs      = genesisTimeMs + 60_000
	// The nonces from firstExpiringNonce to twice that are expiring ones.
	firstExpiringNonce = 1 << 40
)

type request struct {
	account, nonce uint64
	operation      market.Operation
}

// chain executes and seals blocks deterministically.
type chain struct {
	signer    *chaintest.Chain
	committee *protocol.Committee
	trie      *state.Trie
	// delayMs postpones the next blocks and expiries.
	delayMs uint64
	// seals is indexed by height.
	seals []protocol.Seal
	// writes holds the proof of the first write to each key in each block.
	writes []map[state.Key]protocol.ValueProof
}

func newChain(t *testing.T) *chain {
	c := &chain{}
	var err error
	c.signer, err = chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(genesis *protocol.Genesis) {
		genesis.TimeMs, genesis.AccountCount = genesisTimeMs, 8
		genesis.Parameters.Work, genesis.Parameters.ChunkTransactions = 1, 3
		genesis.Collectors[1].Address, genesis.Collectors[1].Site = "127.0.0.1:9002", "zürich"
		c.trie, err = market.BuildGenesisState(genesisfile.DeriveAccounts(genesis), true)
		require.NoError(t, err)
		genesis.StateRoot = c.trie.Root()
	})
	require.NoError(t, err)
	c.committee, c.seals = c.signer.Committee, []protocol.Seal{c.signer.GetSeal()}
	return c
}

func (c *chain) signRequest(r request) (protocol.RawTransaction, transactionVector) {
	transaction := protocol.Transaction{ChainID: c.committee.ChainID, Account: r.account, Nonce: r.nonce, ExpiryMs: expiryMs + c.delayMs, Payload: r.operation.Encode()}
	transaction.HasExpiringNonce = r.nonce >= firstExpiringNonce && r.nonce < 2*firstExpiringNonce
	raw := transaction.Sign(devkeys.DeriveAccountKey(c.committee.DevelopmentSeed, r.account))
	vector := transactionVector{
		Account: r.account, Nonce: r.nonce, ExpiryMs: expiryMs + c.delayMs, Op: r.operation.Kind.String(), Integers: map[string]string{},
		Metadata: string(r.operation.Metadata), Bytes: hex.EncodeToString(raw), ID: raw.ComputeID(), HasExpiringNonce: transaction.HasExpiringNonce,
	}
	r.operation.VisitFields(func(name string, value *uint64) { vector.Integers[name] = strconv.FormatUint(*value, 10) })
	if kind := r.operation.Kind; kind == market.CreateAccount || kind == market.RotateKey {
		vector.PublicKey = hex.EncodeToString(r.operation.PublicKey[:])
	}
	return raw, vector
}

// sealBlock seals the next height and returns a vector for each of requests.
func (c *chain) sealBlock(t *testing.T, requests []request) (vectors []transactionVector) {
	height := uint64(len(c.seals))
	block := protocol.Block{Header: protocol.BlockHeader{Height: height, TimeMs: genesisTimeMs + 1000*height + c.delayMs}}
	block.Header.ChainState.Demoted.Set(2)
	var batches []protocol.Batch
	for _, r := range requests {
		raw, vector := c.signRequest(r)
		batch := protocol.NewBatch(0, height+1, []protocol.RawTransaction{raw})
		vectors, batches = append(vectors, vector), append(batches, batch)
		block.Payload.Batches = append(block.Payload.Batches, batch.Header)
	}
	executed := execution.ExecuteBlock(market.Application{}, c.committee, c.trie, &c.seals[height-1].Header, &block, nil, batches).Executed
	result := &executed.Result
	seal := protocol.Seal{Header: result.Header, Signature: c.signer.SignByThreshold(c.committee.Statements().EncodeSeal(result.Header.ComputeID()))}
	writes, remaining := map[state.Key]protocol.ValueProof{}, vectors
	for chunkIndex, chunk := range result.Chunks {
		effects := &executed.Effects[chunkIndex]
		checked, err := chunk.CheckEffects(effects)
		require.NoError(t, err)
		chunkProof := protocol.ChunkProof{Chunk: chunk, Path: result.BuildChunkTree().Prove(chunkIndex)}
		for index, outcome := range effects.Outcomes {
			v := &remaining[index]
			receipt := protocol.Receipt{Seal: seal, Chunk: chunkProof, TransactionID: v.ID, Outcome: outcome, Path: checked.OutcomeTree.Prove(index)}
			v.Receipt, v.Height = hex.EncodeToString(wire.Encode(&receipt)), height
			v.Status, v.Code, v.Allocated = outcome.Reason.Status(), market.GetCodeName(outcome.Reason), outcome.Allocated
		}
		remaining = remaining[len(effects.Outcomes):]
		writeTree := merkle.NewTree(protocol.HashWrites(effects.Writes))
		for index, write := range effects.Writes {
			if _, isWritten := writes[write.Key]; !isWritten {
				writes[write.Key] = protocol.ValueProof{Seal: seal, NextWrite: &protocol.WriteProof{Chunk: chunkProof, Write: write, Path: writeTree.Prove(index)}}
			}
		}
	}
	c.seals, c.writes = append(c.seals, seal), append(c.writes, writes)
	return vectors
}

// listValueProofs returns sets with one proof for each of keys. The first is from the final state.
// Each block that wrote one of keys adds a set, from the last block to the first, with the proof of
// each key's next write.
func (c *chain) listValueProofs(keys []state.Key) [][]protocol.ValueProof {
	var latest []protocol.ValueProof
	for _, key := range keys {
		latest = append(latest, protocol.ValueProof{Seal: c.seals[len(c.seals)-1], StateProof: c.trie.Prove([]state.Key{key})})
	}
	sets := [][]protocol.ValueProof{latest}
	for _, writes := range slices.Backward(c.writes) {
		proofs, hasWrite := slices.Clone(sets[len(sets)-1]), false
		for index, key := range keys {
			if proof, isWritten := writes[key]; isWritten {
				proofs[index], hasWrite = proof, true
			}
		}
		if hasWrite {
			sets = append(sets, proofs)
		}
	}
	return sets
}
