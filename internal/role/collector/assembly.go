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

// splitConsensusNodes returns the consensus nodes that share the site of the collector with index, and the others.
func splitConsensusNodes(committee *protocol.Committee, index int) (near, distant []peer.ID) {
	for _, id := range committee.ListIDs(peer.Consensus) {
		if committee.Consensus[id.Index].Site == committee.Collectors[index].Site {
			near = append(near, id)
		} else {
			distant = append(distant, id)
		}
	}
	return near, distant
}

// listAssemblyRecipients returns the consensus nodes of the collector's site, and the author. The assembler of the
// cluster's first other site adds those of the author's, whose votes would otherwise wait through any pause of the author.
func (c *Collector) listAssemblyRecipients(author int) []peer.ID {
	members, cluster, self := c.committee.Collectors, c.committee.GetCluster(author), c.env.Self().Index
	recipients, _ := splitConsensusNodes(c.committee, self)
	recipients = append(recipients, peer.ID{Role: peer.Collector, Index: author})
	first := slices.IndexFunc(cluster, func(index int) bool { return members[index].Site != members[author].Site })
	if first >= 0 && members[cluster[first]].Site == members[self].Site {
		nearAuthor, _ := splitConsensusNodes(c.committee, author)
		recipients = append(recipients, nearAuthor...)
	}
	return recipients
}

// joinAssembly returns the tally for header, another author's batch that voter has signed. It returns
// nil if the author is outside the cluster or voter may start no more assemblies.
func (c *Collector) joinAssembly(voter peer.ID, header protocol.BatchHeader) *tally {
	if state := c.assemblies[header]; state != nil {
		return state
	}
	if !slices.Contains(c.committee.GetCluster(c.env.Self().Index), header.Author) || c.assemblyCounts[voter] >= maxHolderAssemblies {
		return nil
	}
	c.assemblyCounts[voter]++
	c.assemblies[header] = &tally{header: header, onCertificate: func(certificate *protocol.Certificate) {
		c.env.Send(&protocol.CertificateNotice{Certificate: *certificate}, c.listAssemblyRecipients(header.Author)...)
	}}
	c.env.After(assemblyLifetime, func() {
		delete(c.assemblies, header)
		c.assemblyCounts[voter]--
	})
	return c.assemblies[header]
}
