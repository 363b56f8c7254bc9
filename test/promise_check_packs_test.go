//go:build linux && byzantine && promises

package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/remint/remint/client"
)

const packDrop, packCount, rareSupply = 900_000, 60, 5

// The model checks the contents of each delivery in the export.
func TestPromisePacks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork(strings.Fields(fmt.Sprintf("--accounts %d --chunk-transactions 5", firstPlayerAccount))...)
		s.firstUnrecordedAccount = issuerAccount
		s.createVolume()
		s.startUnderLoad()
		f := s.newStorefront()
		var goroutines sync.WaitGroup
		var isFinished atomic.Bool
		s.Cleanup(goroutines.Wait)
		goroutines.Go(func() {
			defer isFinished.Store(true)
			f.runPackDrop()
		})
		for !isFinished.Load() {
			s.injectTransientFault("packs are being opened", firstNodes)
			s.requireSealing()
		}
		s.waitForReadiness("", s.listNodes()...)
		s.checkRecord()
	})
}

// runPackDrop opens every pack at a random time. Both servers then deliver it after a random delay, and must agree.
func (f *storefront) runPackDrop() {
	t, creator := f.scenario.T, f.newGenesisOwner(creatorAccount)
	for index, supply := range []uint64{rareSupply, 2*packCount - rareSupply, 2 * packCount} {
		odds := []client.Odds{{Slot: 0, Weight: 1}, {Slot: 1, Weight: 1}}
		creator.submitOperation(client.CreateEdition(packDrop+1+uint64(index), client.DropTerms{Supply: supply}, packDrop, odds...), "")
	}
	creator.submitOperation(client.WithSlots(client.CreateDrop(packDrop, client.DropTerms{Supply: packCount, Price: 3}), 2), "")
	contents := make([][]client.PackItem, packCount)
	f.runConcurrently(packCount, func(index int) {
		player := f.newGenesisOwner(buyerAccount + uint64(index%2))
		time.Sleep(rand.N(20 * time.Second))
		serial := player.submitOperation(client.BuyDrop(packDrop, 3), "").Allocated
		opened := player.submitOperation(client.OpenPack(packDrop, serial), "")
		time.Sleep(rand.N(10 * time.Second))
		opening := callOnEveryServer(f, func(ctx context.Context, server *client.Client) (*client.Opening, error) {
			// A server that has not seen the receipt may read an earlier height.
			if _, err := server.GetSeal(ctx, opened.Height); err != nil {
				return nil, err
			}
			opener := client.Opener{Client: server, Account: sponsorAccount, Key: f.deriveKey(sponsorAccount)}
			return opener.DeliverPack(ctx, packDrop, opened.Allocated)
		})
		for _, item := range opening.Contents {
			assert.Equal(t, &client.Item{Owner: player.account}, f.readValue(f.servers[0], client.QueryItem(item.Drop, item.Serial)).Item)
		}
		contents[index] = opening.Contents
	})
	items := map[client.PackItem]bool{}
	for _, item := range slices.Concat(contents...) {
		items[item] = true
	}
	assert.Len(t, items, 2*packCount, "the distinct items")
	assert.EqualValues(t, rareSupply, f.readValue(f.servers[0], client.QueryDrop(packDrop+1)).Drop.Minted)
}
