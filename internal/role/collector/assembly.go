package collector

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// assemblyLifetime is how long an assembler keeps the votes for a batch.
	assemblyLifetime = time.Second
	// maxHolderAssemblies bounds the assemblies that began with a vote of one holder.
	maxHolderAssemblies = 256
)

// assembly is the certification of another author's batch.
type assembly struct {
	tally
	// recipients is nil until the offer has arrived, which votes can overtake.
	recipients []peer.ID
}

// joinAssembly returns the assembly for header, which sender has offered or signed. It returns nil if the author
// is outside the cluster or sender may start no more assemblies.
func (c *Collector) joinAssembly(sender peer.ID, header protocol.BatchHeader) *assembly {
	state := c.assemblies[header]
	if state != nil {
		return state
	}
	if !c.isClusterMember(header.Author) || c.assemblyCounts[sender] >= maxHolderAssemblies {
		return nil
	}
	state = &assembly{}
	state.tally = tally{header: header, onCertificate: func(certificate *protocol.Certificate) {
		c.env.Send(&protocol.CertificateNotice{Certificate: *certificate}, state.recipients...)
	}}
	c.assemblies[header] = state
	c.assemblyCounts[sender]++
	c.env.After(assemblyLifetime, func() {
		delete(c.assemblies, header)
		c.assemblyCounts[sender]--
	})
	return state
}

func (c *Collector) isClusterMember(index int) bool {
	return slices.Contains(c.committee.GetCluster(c.env.Self().Index), index)
}

// handleOffer notes the recipients of an assembly, if offer names the collector as an assembler.
func (c *Collector) handleOffer(author peer.ID, offer *protocol.BatchOffer) {
	assembler := protocol.FindAssembler(offer.Assemblers, c.env.Self().Index)
	if assembler == nil || author.Index != offer.Batch.Header.Author || author == c.env.Self() {
		return
	}
	state := c.joinAssembly(author, offer.Batch.Header)
	if state == nil || state.recipients != nil {
		return
	}
	state.recipients = slices.DeleteFunc(c.committee.ListIDs(peer.Consensus), func(id peer.ID) bool {
		return !assembler.Recipients.Has(id.Index)
	})
	state.recipients = append(state.recipients, author)
	if state.certificate != nil {
		state.onCertificate(state.certificate)
	}
}

// handleRoundTripRequest opens the connections that an assembler needs, and reports their round trips.
func (c *Collector) handleRoundTripRequest(author peer.ID, _ *protocol.RoundTripRequest) {
	if c.isClusterMember(author.Index) {
		c.connectPeers()
		c.env.Send(&protocol.RoundTripReport{RoundTripsMs: c.assemblers.measureRoundTrips()}, author)
	}
}
