package ordering

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// poolCapacity is divided equally among the authors, within minAuthorQuota and maxAuthorQuota.
	poolCapacity   = 32768
	minAuthorQuota = 32
	maxAuthorQuota = 2048
	// verificationBatchSize bounds the certificates whose signatures are verified together.
	verificationBatchSize = 64
	// banDuration is how long the notices of an author are ignored after an invalid signature.
	banDuration = 30 * time.Second
	// minBatchCost is the share of a full block's transactions that one batch slot stands for.
	minBatchCost = protocol.MaxBlockTransactions / protocol.MaxBlockBatches
	// bytesPerCost converts the size of a batch to transactions.
	bytesPerCost = 256
)

type entry struct {
	certificate *protocol.Certificate
	arrivedAt   time.Time
	// tag is the virtual start time of start-time fair queuing.
	tag                         uint64
	verified, proposed, removed bool
}

type authorState struct {
	entryCount  int
	nextTag     uint64
	bannedUntil time.Time
}

// pool holds the certificates that are not yet finalized, in an order that gives each author with a
// backlog an equal share of the block space.
type pool struct {
	env       node.Env
	committee *protocol.Committee
	onWork    func()
	// queue is sorted by tag, then by arrival.
	queue       []*entry
	entries     map[protocol.BatchHeader]*entry
	authors     []authorState
	virtualTime uint64
	verifying   bool
	// transactionCount is the total of the verified entries.
	transactionCount uint64
}

func (p *pool) getAuthorQuota() int {
	return min(max(poolCapacity/len(p.authors), minAuthorQuota), maxAuthorQuota)
}

// add queues a certificate that passed CheckHolders, unless its author is banned or at its quota.
func (p *pool) add(certificate *protocol.Certificate) {
	header, now := &certificate.Header, p.env.Now()
	author := &p.authors[header.Author]
	if p.entries[*header] != nil || author.entryCount >= p.getAuthorQuota() || now.Before(author.bannedUntil) {
		return
	}
	added := &entry{certificate: certificate, arrivedAt: now, tag: max(p.virtualTime, author.nextTag)}
	author.entryCount++
	author.nextTag = added.tag + uint64(max(header.TransactionCount, header.ByteCount/bytesPerCost, minBatchCost))
	index, _ := slices.BinarySearchFunc(p.queue, added.tag+1, func(e *entry, tag uint64) int { return cmp.Compare(e.tag, tag) })
	p.queue, p.entries[*header] = slices.Insert(p.queue, index, added), added
	p.verifyEntries()
}

// verifyEntries verifies the first unverified entries together, one group at a time.
func (p *pool) verifyEntries() {
	if p.verifying {
		return
	}
	var group []*entry
	var certificates []*protocol.Certificate
	for _, e := range p.queue {
		if !e.verified && len(group) < verificationBatchSize {
			group, certificates = append(group, e), append(certificates, e.certificate)
		}
	}
	if p.verifying = len(group) > 0; !p.verifying {
		return
	}
	var invalidAuthors []int
	p.env.Go(func() { invalidAuthors = findInvalidAuthors(p.committee, certificates) }, func() {
		p.verifying = false
		for _, author := range invalidAuthors {
			p.banAuthor(author)
		}
		for _, e := range group {
			if !e.removed {
				e.verified = true
				p.transactionCount += uint64(e.certificate.Header.TransactionCount)
			}
		}
		p.verifyEntries()
		p.onWork()
	})
}

func findInvalidAuthors(committee *protocol.Committee, certificates []*protocol.Certificate) (authors []int) {
	if committee.VerifyCertificateSignatures(certificates...) == nil {
		return nil
	}
	for _, certificate := range certificates {
		author := certificate.Header.Author
		if !slices.Contains(authors, author) && committee.VerifyCertificateSignatures(certificate) != nil {
			authors = append(authors, author)
		}
	}
	return authors
}

// banAuthor drops the unverified entries of an author that sent an invalid signature.
func (p *pool) banAuthor(author int) {
	p.env.Logger().Warn("ignoring certificates after an invalid signature", "author", peer.ID{Role: peer.Collector, Index: author}, "duration", banDuration)
	p.authors[author].bannedUntil = p.env.Now().Add(banDuration)
	p.removeEntries(func(e *entry) bool { return !e.verified && e.certificate.Header.Author == author })
}

// markOrdered advances the virtual time to a finalized batch, which removeEntries then drops.
func (p *pool) markOrdered(header protocol.BatchHeader) {
	if e := p.entries[header]; e != nil {
		e.removed, p.virtualTime = true, max(p.virtualTime, e.tag)
	}
}

// removeEntries drops the ordered entries and those that satisfy isObsolete.
func (p *pool) removeEntries(isObsolete func(e *entry) bool) {
	p.queue = slices.DeleteFunc(p.queue, func(e *entry) bool {
		if e.removed = e.removed || isObsolete(e); !e.removed {
			return false
		}
		header := &e.certificate.Header
		delete(p.entries, *header)
		author := &p.authors[header.Author]
		if author.entryCount--; author.entryCount == 0 {
			// Entries that were dropped without being ordered leave no lasting debt.
			author.nextTag = min(author.nextTag, p.virtualTime+protocol.MaxBatchTransactions*protocol.MaxTransactionBytes/bytesPerCost)
		}
		if e.verified {
			p.transactionCount -= uint64(header.TransactionCount)
		}
		return true
	})
}

// hasVerified reports whether the signatures of exactly this certificate were verified before.
func (p *pool) hasVerified(certificate *protocol.Certificate) bool {
	e := p.entries[certificate.Header]
	return e != nil && e.verified && slices.Equal(e.certificate.Collectors, certificate.Collectors) &&
		slices.Equal(e.certificate.Executors, certificate.Executors)
}
