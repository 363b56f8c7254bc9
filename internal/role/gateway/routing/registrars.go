package routing

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// Claims go to registrarCount collectors. One of them is replaced every registrarHeights, so that no fixed set of
	// faulty collectors can hide the copies.
	registrarCount   = 6
	registrarHeights = 64
)

// registrarOrder holds all collectors, sorted by site label. Evenly spaced ones then cover each large site, whose
// gateways get their notices after one wide-area delay instead of two. No label raises a collector's share of the turns.
type registrarOrder []peer.ID

func makeRegistrarOrder(committee *protocol.Committee) registrarOrder {
	order := committee.ListIDs(peer.Collector)
	return slices.SortedStableFunc(slices.Values(order), func(a, b peer.ID) int {
		return cmp.Compare(committee.Collectors[a.Index].Site, committee.Collectors[b.Index].Site)
	})
}

// listAt depends only on the registry and height, so gateways agree on all or nearly all registrars.
func (o registrarOrder) listAt(height uint64) (registrars []peer.ID) {
	if len(o) <= registrarCount {
		return o
	}
	size := uint64(len(o))
	for slot := range uint64(registrarCount) {
		turn := (height/registrarHeights + slot) / registrarCount
		if id := o[(slot*size/registrarCount+turn)%size]; !slices.Contains(registrars, id) {
			registrars = append(registrars, id)
		}
	}
	return registrars
}
