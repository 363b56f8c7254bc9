package vectors

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

const vectorsPath = "../../../sdk/testdata/vectors.json"

var update = flag.Bool("update", false, "regenerate the files in sdk/testdata")

type vectorFile struct {
	Genesis      *protocol.Genesis   `json:"genesis"`
	GenesisHash  protocol.Hash       `json:"genesisHash"`
	OutcomeCodes map[int]string      `json:"outcomeCodes"`
	Seals        []string            `json:"seals"`
	Transactions []transactionVector `json:"transactions"`
	Reads        []readVector        `json:"reads"`
	// EvictedReads holds account 2 and its first expiring nonce at height 4, which has evicted that nonce.
	EvictedReads []readVector `json:"evictedReads"`
	// ShareKeys holds the secret shares of the first quorum of consensus nodes, with which a test signs time proofs.
	ShareKeys []*bls.PrivateKey `json:"shareKeys"`
}

type transactionVector struct {
	Account   uint64            `json:"account,string"`
	Nonce     uint64            `json:"nonce,string"`
	ExpiryMs  uint64            `json:"expiryMs,string"`
	Op        string            `json:"op"`
	Integers  map[string]string `json:"integers"`
	PublicKey string            `json:"publicKey,omitempty"`
	Metadata  string            `json:"metadata,omitempty"`
	Bytes     string            `json:"bytes"`
	ID        protocol.Hash     `json:"id"`
	Receipt   string            `json:"receipt"`
	Height    uint64            `json:"height"`
	Status    protocol.Status   `json:"status"`
	Code      string            `json:"code"`
	Allocated uint64            `json:"allocated"`

	HasExpiringNonce bool `json:"hasExpiringNonce"`
}

// readVector holds the proofs of a query, and the values of its keys at each height from 0. A nil
// element is a height that the proofs do not cover.
type readVector struct {
	Query  string     `json:"query"`
	IDs    []uint64   `json:"ids"`
	Proofs []string   `json:"proofs"`
	Values [][]string `json:"values"`
	// ReferenceProofs holds those of the first key at each of those heights.
	ReferenceProofs []string `json:"referenceProofs,omitempty"`
}

func listBlocks(c *chain) [][]request {
	key := devkeys.DeriveAccountKey(c.committee.DevelopmentSeed, 9).Public()
	purchase := market.Operation{Kind: market.BuyDrop, Drop: 7}
	blocks := [][]request{
		{
			{1, 0, market.Operation{
				Kind: market.CreateDrop, Drop: 7, Supply: 2, Price: 300, Limit: 1, RoyaltyBps: 500, StartTimeMs: 9, Metadata: []byte("<b>é🎴</b>"),
			}},
			{2, 300, market.Operation{Kind: market.Transfer, To: 3, Amount: 128}},
			{3, math.MaxUint64, market.Operation{Kind: market.CreateAccount, PublicKey: key}},
		},
		{
			{2, 1, purchase}, {3, 1, purchase}, {4, 1, purchase}, {2, 1, purchase},
			{2, 2, market.Operation{Kind: market.ListItem, Drop: 7, Price: 1000}},
			{5, 1, market.Operation{Kind: market.Transfer, To: 1, Amount: math.MaxUint64}},
			{6, 1, market.Operation{Kind: market.RotateKey, PublicKey: key}},
		},
		{
			{4, 2, market.Operation{Kind: market.BuyItem, Drop: 7, MaxPrice: 1001}},
			{3, 2, market.Operation{Kind: market.TransferItem, Drop: 7, Serial: 1, To: 8}},
			{5, 2, market.Operation{Kind: market.CancelListing, Serial: 5}},
			{5, 3, market.Operation{Kind: market.BuyDrop, Drop: 7, HasMaxPrice: true, MaxPrice: 299}},
			{5, 4, market.Operation{Kind: market.BuyDrop, Drop: 7, HasMaxPrice: true, MaxPrice: 300, HasCreator: true}},
			{5, 5, market.Operation{Kind: market.RotateKey}},
		},
	}
	// The last of these words overflows the first bucket.
	for index := range uint64(17) {
		blocks[2] = append(blocks[2], request{2, firstExpiringNonce + 257*index, market.Operation{Kind: market.Transfer}})
	}
	return blocks
}

// addReads adds a vector for each set of proofs of keys.
func (v *vectorFile) addReads(c *chain, query string, ids []uint64, keys ...state.Key) {
	for _, proofs := range c.listValueProofs(keys) {
		vector := readVector{Query: query, IDs: ids, Values: make([][]string, len(c.seals)+1)}
		for _, proof := range proofs {
			vector.Proofs = append(vector.Proofs, hex.EncodeToString(wire.Encode(&proof)))
		}
		for height := range vector.Values {
			for index, proof := range proofs {
				value, err := state.GetProvenValue(&proof, keys[index], uint64(height))
				if err != nil {
					vector.Values[height] = nil
					break
				}
				vector.Values[height] = append(vector.Values[height], hex.EncodeToString(value))
				for _, key := range market.AppendReferences(nil, keys[index], value, func(state.Key) []byte { return nil }) {
					encoding := hex.EncodeToString(wire.Encode(&c.listValueProofs([]state.Key{key})[0][0]))
					vector.ReferenceProofs = slices.Compact(append(vector.ReferenceProofs, encoding))
				}
			}
		}
		v.Reads = append(v.Reads, vector)
	}
}

func generateVectors(t *testing.T) *vectorFile {
	c := newChain(t)
	v := &vectorFile{Genesis: &c.committee.Genesis, GenesisHash: c.committee.GenesisHash, OutcomeCodes: map[int]string{}}
	for code := range math.MaxUint8 + 1 {
		if name := market.GetCodeName(protocol.Code(code)); !strings.HasPrefix(name, "unknown(") {
			v.OutcomeCodes[code] = name
		}
	}
	for _, id := range c.committee.ListIDs(peer.Consensus)[:c.committee.GetQuorum()] {
		v.ShareKeys = append(v.ShareKeys, c.signer.Identities[id].ShareKey)
	}
	for _, requests := range listBlocks(c) {
		v.Transactions = append(v.Transactions, c.sealBlock(t, requests)...)
	}
	for _, seal := range c.seals {
		v.Seals = append(v.Seals, hex.EncodeToString(wire.Encode(&seal)))
	}
	for _, account := range []uint64{2, 7, 8, 99} {
		v.addReads(c, "account", []uint64{account}, contract.MakeAccountKey(account))
	}
	v.addReads(c, "keys", []uint64{2}, contract.MakeAccountKey(2), contract.MakeKeyringKey(2))
	for _, serial := range []uint64{0, 2} {
		v.addReads(c, "item", []uint64{7, serial}, market.MakeItemKey(7, serial))
	}
	v.addReads(c, "deletable", []uint64{}, state.Key{protocol.ActivationTable + 1})
	for _, drop := range []uint64{0, 7, 8} {
		v.addReads(c, "drop", []uint64{drop}, market.MakeDropKey(drop), market.MakeMintedKey(drop))
	}
	for _, nonce := range []uint64{300, 301, firstExpiringNonce + 1, firstExpiringNonce + 257*16} {
		v.addReads(c, "nonce", []uint64{2, nonce}, contract.AppendNonceKeys(nil, 2, nonce)...)
	}
	c.delayMs = 2 * contract.NonceRetentionMs
	c.sealBlock(t, []request{{2, 2*firstExpiringNonce - 1, market.Operation{Kind: market.Transfer}}})
	var later vectorFile
	c.writes = nil
	later.addReads(c, "account", []uint64{2}, contract.MakeAccountKey(2))
	later.addReads(c, "nonce", []uint64{2, firstExpiringNonce}, contract.AppendNonceKeys(nil, 2, firstExpiringNonce)...)
	v.EvictedReads = later.Reads
	return v
}

func TestVectorsAreCurrent(t *testing.T) { checkFile(t, vectorsPath, generateVectors(t)) }

// checkFile requires that the file at path holds vectors.
func checkFile(t *testing.T, path string, vectors any) {
	expected, err := json.MarshalIndent(vectors, "", "  ")
	require.NoError(t, err)
	expected = append(expected, '\n')
	if *update {
		require.NoError(t, os.WriteFile(path, expected, 0o644))
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("%s is out of date: run `go test ./internal/testing/vectors -update`, then `npm test` in sdk", path)
	}
}
