package ordering

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// verificationBatchSize bounds the certificates whose signatures are verified together.
	verificationBatchSize = 64
)

// notice is a certificate whose signatures are not verified.
type notice struct {
	certificate *protocol.Certificate
	sender      peer.ID
	arrivedAt   time.Time
	// rank is the number of the sender's notices that were pending on arrival.
	rank int
}

// inbox holds notices until they are verified. They count against their sender and not their author,
// so that a faulty assembler can neither displace an author's certificates nor get the author banned.
type inbox struct {
	// queue is sorted by rank, then by arrival, so that a sender's backlog delays only that sender.
	queue []notice
	// pendingCounts is keyed by sender.
	pendingCounts map[peer.ID]int
	bans          node.BanList
	isVerifying   bool
}

// handleNotice queues a certificate from a member of its author's cluster, or from a consensus node.
func (o *Orderer) handleNotice(sender peer.ID, message *protocol.CertificateNotice) {
	certificate, pendingCount := &message.Certificate, o.inbox.pendingCounts[sender]
	if pendingCount >= o.pool.getAuthorQuota() || o.inbox.bans.IsBanned(o.env, sender) || !o.needsCertificate(certificate) {
		return
	}
	cluster := o.Committee.GetCluster(certificate.Header.Author)
	isExpected := sender.Role == peer.Collector && slices.Contains(cluster, sender.Index) || sender.Role == peer.Consensus
	if !isExpected || len(certificate.Collectors) > len(cluster) || len(certificate.Executors) > len(o.Committee.Executors) {
		return
	}
	added := notice{certificate: certificate, sender: sender, arrivedAt: o.env.Now(), rank: pendingCount}
	o.inbox.pendingCounts[sender]++
	index, _ := slices.BinarySearchFunc(o.inbox.queue, added.rank+1, func(n notice, rank int) int { return cmp.Compare(n.rank, rank) })
	o.inbox.queue = slices.Insert(o.inbox.queue, index, added)
	o.verifyNotices()
}

// needsCertificate reports whether certificate belongs in the pool, if its signatures verify. It allows
// an extra lifetime, because the author's tip may be ahead of this node's.
func (o *Orderer) needsCertificate(certificate *protocol.Certificate) bool {
	header, tip := certificate.Header, o.Chain.GetTip()
	return header.ExpiryHeight > tip.Height && header.ExpiryHeight <= tip.Height+2*protocol.MaxBatchLifetime &&
		o.Committee.Batches().CheckHolders(certificate, &tip.ChainState) == nil && !o.isOrdered(header) && o.pool.admits(header)
}

// verifyNotices verifies the first notices together, one group at a time, and pools the valid ones.
func (o *Orderer) verifyNotices() {
	if o.inbox.isVerifying {
		return
	}
	group := o.takeNotices()
	if o.inbox.isVerifying = len(group) > 0; !o.inbox.isVerifying {
		return
	}
	var invalidSenders []peer.ID
	o.env.Go(func() { invalidSenders = findInvalidSenders(o.Committee, group) }, func() {
		o.inbox.isVerifying = false
		for _, sender := range invalidSenders {
			o.inbox.bans.BanPeer(o.env, sender, node.TemporaryBan, "invalid certificate")
		}
		for _, n := range group {
			o.inbox.pendingCounts[n.sender]--
			if !slices.Contains(invalidSenders, n.sender) && o.needsCertificate(n.certificate) {
				o.pool.add(n.certificate, n.arrivedAt)
			}
		}
		o.verifyNotices()
		o.releaseWaitingBlocks()
		o.OnWork()
	})
}

// takeNotices removes the next group from the queue, and drops the obsolete notices before its end.
// It keeps the copies of different senders, because one of them may be forged.
func (o *Orderer) takeNotices() (group []notice) {
	takenCount := 0
	for ; takenCount < len(o.inbox.queue) && len(group) < verificationBatchSize; takenCount++ {
		n := o.inbox.queue[takenCount]
		isCopy := slices.ContainsFunc(group, func(other notice) bool {
			return other.sender == n.sender && other.certificate.Header == n.certificate.Header
		})
		if isCopy || o.inbox.bans.IsBanned(o.env, n.sender) || !o.needsCertificate(n.certificate) {
			o.inbox.pendingCounts[n.sender]--
		} else {
			group = append(group, n)
		}
	}
	o.inbox.queue = slices.Delete(o.inbox.queue, 0, takenCount)
	return group
}

// findInvalidSenders returns the senders of the notices that have an invalid signature.
func findInvalidSenders(committee *protocol.Committee, group []notice) (senders []peer.ID) {
	certificates := make([]*protocol.Certificate, len(group))
	for index, n := range group {
		certificates[index] = n.certificate
	}
	if committee.Signatures().VerifyCertificates(certificates...) == nil {
		return nil
	}
	for _, n := range group {
		if !slices.Contains(senders, n.sender) && committee.Signatures().VerifyCertificates(n.certificate) != nil {
			senders = append(senders, n.sender)
		}
	}
	return senders
}
