package system

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/droptraffic"
)

// makeMoney returns the terms of every epoch under protocol.Rules3.
func makeMoney(genesisSupply uint64, rules protocol.RulesVersion) protocol.Money {
	return protocol.Money{
		IssuerMayHold: rules >= protocol.Rules6,
		GenesisSupply: genesisSupply, Issuer: protocol.MakeOptionalAccount(0), MarketplaceFeeBps: 1000, MarketplaceAccount: protocol.MakeOptionalAccount(1),
	}
}

// makePayoutAccounts gives each of members an account, of which some do not exist.
func makePayoutAccounts(members []protocol.Member) protocol.PayoutAccounts {
	accounts := protocol.PayoutAccounts{}
	for index, member := range members {
		accounts[member.NodeKey] = uint64(index * index)
	}
	return accounts
}

// newDropTraffic has its own random source, so that it does not change the faults of a seed.
func (r *run) newDropTraffic() *droptraffic.Generator {
	return &droptraffic.Generator{
		Random: rand.New(rand.NewPCG(binary.BigEndian.Uint64(r.committee.GenesisHash[:]), uint64(r.world.Now().UnixNano()))), AccountCount: accountCount,
		Values: r.checker.reference.ledger.Values, Seals: map[uint64]protocol.Seal{}, WindowMs: 2000, TermsShare: 0.4,
	}
}

// addDropOperation gives some of the transactions that do not fit rules version 1 an operation of dropTraffic.
func (c *client) addDropOperation(transaction *protocol.Transaction) {
	// Half of the networks open packs, all with one account so that a short run gets from the editions to the deliveries.
	opensPack := transaction.Nonce%5 == 3 && c.committee.GenesisHash[0]%2 == 0
	if transaction.HasExpiringNonce && (transaction.Nonce%5 < 3 || opensPack) {
		draw := c.dropTraffic.DrawOperation
		if transaction.Nonce%5 == 2 {
			draw = c.dropTraffic.DrawOrder
		} else if opensPack {
			transaction.Account, c.lastNonce.account = 1, 1
			draw = func(uint64) (uint64, market.Operation) {
				return 0, c.dropTraffic.DrawPackOperation(transaction.Account)
			}
		}
		_, operation := draw(uint64(c.world.Now().UnixMilli()))
		// Transactions that share a nonce must still differ, or the later one would be a resubmission.
		transaction.Payload, transaction.ExpiryMs = operation.Encode(), transaction.ExpiryMs-c.dropTraffic.Random.Uint64N(1<<60)
		c.report.Counts[operation.Kind.String()]++
	}
}
