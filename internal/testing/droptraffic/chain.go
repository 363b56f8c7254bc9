package droptraffic

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
)

// AccountCount is the number of genesis accounts of NewCommittee, each with the balance of a development network.
const AccountCount = 4

// orderCount is the number of operations on offers and auctions with which a block ends.
const orderCount = 4

var sealKey = bls.NewPrivateKey([32]byte{1})

// NewCommittee returns a committee with an issuer and a marketplace fee, which suffices to execute blocks.
func NewCommittee() *protocol.Committee {
	parameters := protocol.GetDefaultParameters()
	parameters.Work, parameters.ChunkTransactions = 2, 8
	parameters.Money = protocol.Money{
		GenesisSupply: AccountCount * devkeys.AccountBalance, Issuer: protocol.MakeOptionalAccount(0),
		MarketplaceFeeBps: 2500, MarketplaceAccount: protocol.MakeOptionalAccount(1),
	}
	members := make([]protocol.Member, 1)
	return &protocol.Committee{Genesis: protocol.Genesis{Parameters: parameters, SealKey: sealKey.Public(), Collectors: members, Verifiers: members}}
}

// SealResult returns the seal of header for a committee from NewCommittee.
func SealResult(committee *protocol.Committee, header *protocol.ResultHeader) protocol.Seal {
	return protocol.Seal{Header: *header, Signature: sealKey.Sign(committee.Statements().EncodeSeal(header.ComputeID()))}
}

// NewGenerator returns a generator for NewCommittee and GenerateBlock. The caller keeps values current.
func NewGenerator(seed uint64, values map[state.Key][]byte) *Generator {
	return &Generator{Random: rand.New(rand.NewPCG(seed, 0)), AccountCount: AccountCount, Values: values, Seals: map[uint64]protocol.Seal{}, WindowMs: 200}
}

// GenerateBlock seals parent and returns its child, 100 ms later. key must be that of every account.
func (g *Generator) GenerateBlock(committee *protocol.Committee, parent *protocol.ResultHeader, key *eddsa.PrivateKey) (*protocol.Block, []protocol.Batch) {
	g.Seals[parent.Height] = SealResult(committee, parent)
	block := &protocol.Block{Header: protocol.BlockHeader{Height: parent.Height + 1, TimeMs: parent.TimeMs + 100}}
	transactions := make([]protocol.RawTransaction, orderCount+g.Random.IntN(24))
	for index := range transactions {
		draw := g.DrawOperation
		if index >= len(transactions)-orderCount {
			draw = g.DrawOrder
		}
		sender, operation := draw(block.Header.TimeMs)
		transaction := protocol.Transaction{
			ChainID: committee.ChainID, Account: sender, PublicKey: key.Public(), Nonce: block.Header.Height<<8 + uint64(index),
			ExpiryMs: math.MaxUint64, Payload: operation.Encode(),
		}
		if g.Random.IntN(2) == 0 {
			transaction.SignAsSponsor(0, key)
		}
		transactions[index] = transaction.Sign(key)
	}
	var batches []protocol.Batch
	for group := range slices.Chunk(transactions, 4) {
		batch := committee.Batches().MakeBatch(0, block.Header.Height, group)
		batches, block.Payload.Batches = append(batches, batch), append(block.Payload.Batches, batch.Header)
	}
	return block, batches
}
