// Package topology describes the sites of an emulated or simulated network and the round trips between them.
package topology

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
)

const maxRoundTripMs = 10_000

// Topology is the content of a sites file.
type Topology struct {
	Sites []string `json:"sites"`
	// RoundTripsMs has one row and one column for each site.
	RoundTripsMs [][]float64 `json:"round_trips_ms"`
	// Placements is filled by a development network, for the nodes that have no index in the registry.
	Placements []Placement `json:"placements,omitempty"`
}

// Placement gives the index of the site of a gateway or a worker.
type Placement struct {
	NodeKey eddsa.PublicKey `json:"node_key"`
	Site    int             `json:"site"`
}

// NewEquidistant returns siteCount sites that are roundTrip apart.
func NewEquidistant(siteCount int, roundTrip time.Duration) *Topology {
	t := &Topology{}
	for site := range siteCount {
		row := slices.Repeat([]float64{float64(roundTrip) / float64(time.Millisecond)}, siteCount)
		row[site] = 0
		t.Sites = append(t.Sites, fmt.Sprint("region", site))
		t.RoundTripsMs = append(t.RoundTripsMs, row)
	}
	return t
}

// Read returns the validated content of the sites file at path.
func Read(path string) (*Topology, error) {
	t := &Topology{}
	err := fileio.ReadJSON(path, t)
	if err != nil {
		return nil, err
	}
	err = t.validate()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

func (t *Topology) validate() error {
	siteCount := len(t.Sites)
	if siteCount == 0 {
		return errors.New("sites is empty, expected at least one name")
	}
	if len(t.RoundTripsMs) != siteCount {
		return fmt.Errorf("round_trips_ms has %d rows, expected one for each of the %d sites",
			len(t.RoundTripsMs), siteCount)
	}
	for site, name := range t.Sites {
		if name == "" || slices.Index(t.Sites, name) != site {
			return fmt.Errorf("sites[%d] is %q, expected a unique, non-empty name", site, name)
		}
		err := t.validateRow(site)
		if err != nil {
			return err
		}
	}
	for _, placement := range t.Placements {
		if placement.Site < 0 || placement.Site >= siteCount {
			return fmt.Errorf("node %s has site=%d, expected 0 to %d", placement.NodeKey, placement.Site, siteCount-1)
		}
	}
	return nil
}

// validateRow requires that the rows before site are valid.
func (t *Topology) validateRow(site int) error {
	row := t.RoundTripsMs[site]
	if len(row) != len(t.Sites) {
		return fmt.Errorf("round_trips_ms[%d] has %d values, expected %d", site, len(row), len(t.Sites))
	}
	for other, roundTripMs := range row {
		label := fmt.Sprintf("the round trip from %s to %s is %v ms", t.Sites[site], t.Sites[other], roundTripMs)
		if roundTripMs < 0 || roundTripMs > maxRoundTripMs {
			return fmt.Errorf("%s, expected 0 to %d", label, maxRoundTripMs)
		}
		if other < site && roundTripMs != t.RoundTripsMs[other][site] {
			return fmt.Errorf("%s, expected the %v ms of the opposite direction", label, t.RoundTripsMs[other][site])
		}
	}
	return nil
}

// GetSite returns the site of the node or machine with index among those of its role.
func (t *Topology) GetSite(index int) int { return index % len(t.Sites) }

// FindPlacement returns the site of the node with key, if Placements has it.
func (t *Topology) FindPlacement(key eddsa.PublicKey) (site int, found bool) {
	for _, placement := range t.Placements {
		if placement.NodeKey == key {
			return placement.Site, true
		}
	}
	return 0, false
}

// GetDelay returns the one-way delay between two sites.
func (t *Topology) GetDelay(from, to int) time.Duration {
	return time.Duration(t.RoundTripsMs[from][to] * float64(time.Millisecond) / 2)
}
