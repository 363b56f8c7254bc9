package vectors

import (
	"encoding/hex"
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

type dropVectorFile struct {
	// Genesis has every parameter of money, and an operator.
	Genesis     *protocol.Genesis `json:"genesis"`
	GenesisHash protocol.Hash     `json:"genesisHash"`
	// Operations maps each hexadecimal payload to its form in a trace.
	Operations map[string]json.RawMessage `json:"operations"`
	Ranks      []rankVector               `json:"ranks"`
}

type rankVector struct {
	Seed       protocol.Hash `json:"seed"`
	EntryCount uint64        `json:"entryCount,string"`
	Entry      uint64        `json:"entry,string"`
	Rank       uint64        `json:"rank,string"`
}

func TestDropVectorsAreCurrent(t *testing.T) {
	c := newChain(t)
	genesis := c.committee.Genesis
	genesis.Executors = slices.Clone(genesis.Executors)
	genesis.Executors[1].OperatorInfo = protocol.OperatorInfo{Operator: "Zürich Nodes", Contact: "ops@example.com"}
	genesis.PayoutAccounts = protocol.PayoutAccounts{genesis.Consensus[1].NodeKey: 0, genesis.Verifiers[0].NodeKey: 300}
	genesis.Parameters.Money = protocol.Money{
		GenesisSupply: math.MaxUint64, Issuer: protocol.MakeOptionalAccount(0), MarketplaceFeeBps: 250, MarketplaceAccount: protocol.MakeOptionalAccount(3),
	}
	committee, err := protocol.NewCommittee(&genesis)
	require.NoError(t, err)
	v := dropVectorFile{Genesis: &genesis, GenesisHash: committee.GenesisHash, Operations: map[string]json.RawMessage{}}
	terms := client.DropTerms{Supply: 1, Price: 2, Limit: 3, RoyaltyBps: 4, StartTimeMs: 5, Metadata: "é"}
	cosigned := terms
	cosigned.Cosigner = new(uint64)
	for _, operation := range []market.Operation{
		client.CreateDrop(7, cosigned), client.CreateRaffle(7, terms, 300), client.CreateRaffle(7, cosigned, 300), client.PauseDrop(7), client.ResumeDrop(7),
		client.EndDrop(7), client.EnterRaffle(7, 2), client.EnterRaffleFrom(0, 7, 2), client.CloseRaffle(7), client.DrawRaffle(7, &c.seals[0]),
		{Kind: market.AwardEntry, Drop: 7, Entry: 8, Serial: 9}, {Kind: market.RefundEntry, Drop: 7, Entry: 8}, client.Issue(1, 200, "№ 1"), client.Redeem(200, "2"),
		client.MintItem(7, 300).WithAcceptedTerms(), client.TransferItem(7, 9, 300).WithAcceptedTerms(),
		client.MintItem(7, 300), client.BurnItem(7, 9), client.OpenPack(7, 9), client.WithSlots(client.CreateDrop(7, terms), 3),
		client.WithSlots(client.CreateRaffle(7, terms, 300), 3), client.RevealPacks(7, &c.seals[0]),
		client.MakeOffer(1, 7, 200, 300, nil, false), client.MakeOffer(1, 7, 200, 300, new(uint64), true), client.AcceptOffer(2, 1, 7, 9, 200),
		client.CancelOffer(2, 1), client.CreateAuction(7, 9, 200, 300, 0), client.CreateAuction(7, 9, 200, 300, 400), client.PlaceBid(7, 9, 200, 0, false),
		client.PlaceBid(7, 9, 200, 300, true), client.SettleAuction(7, 9), {Kind: market.ListItem, Drop: 7, Serial: 9, Price: 1, EndTimeMs: 300},
	} {
		v.Operations[hex.EncodeToString(operation.Encode())] = append(operation.AppendJSONFields([]byte("{")), '}')
	}
	for _, entryCount := range []uint64{1, 2, 3, 2500, 10_000_000, math.MaxUint64} {
		draw := market.Draw{EntryCount: entryCount, Seed: market.ComputeSeed(entryCount, &c.seals[0])}
		v.Ranks = append(v.Ranks, rankVector{draw.Seed, entryCount, entryCount - 1, draw.ComputeRank(entryCount - 1)})
	}
	checkFile(t, "../../../sdk/testdata/drop_vectors.json", v)
}
