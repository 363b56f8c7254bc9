//go:build byzantine

package collector

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// Behaviors lists the arguments of StartByzantine:
//
//   - withhold serves no batch, and offers its own to only as many executors as a certificate needs.
//   - garbage serves wrong bytes, and adds malformed and duplicate transactions to its batches.
//   - silent sends nothing.
//   - drop answers requests as if it had certified them, and drops them.
//   - forge alters a signature of each certificate that it assembles for another author.
//   - flood also offers batches that pay no fee, without end. No block may order every second one yet.
//   - announce also announces batches that do not exist to all consensus nodes.
//   - mute-assembler votes, and confirms the certificates that it assembles without sending them to the consensus nodes.
var Behaviors = []string{"withhold", "garbage", "silent", "drop", "forge", "flood", "announce", "mute-assembler"}

// announcementInterval is the time between the false announcements of one collector.
const announcementInterval = 500 * time.Millisecond

// StartByzantine starts a collector with one of Behaviors. floodPayload is an operation of the application,
// which only the behavior flood uses. behavior may have a start time, as in node.ParseBehavior.
func StartByzantine(env node.Env, config Config, behavior string, floodPayload []byte) error {
	behavior, hasBegun, err := node.ParseBehavior(env, behavior)
	if err != nil {
		return err
	}
	if !slices.Contains(Behaviors, behavior) {
		return fmt.Errorf("unknown collector behavior %q: expected one of %v", behavior, Behaviors)
	}
	faulty := &faultyEnv{Env: env, committee: config.Committee, behavior: behavior, hasBegun: hasBegun, report: node.NewFaultReporter(env, behavior)}
	c, err := Start(faulty, config)
	faulty.collector = c
	if err == nil && behavior == "garbage" {
		c.newBatch = faulty.newGarbageBatch
	}
	if err == nil && behavior == "flood" {
		startFlood(c, floodPayload, hasBegun, faulty.report)
	}
	if err == nil && behavior == "announce" {
		node.Repeat(env, announcementInterval, faulty.announceFalseBatch)
	}
	return err
}

// faultyEnv alters what an honest collector sends.
type faultyEnv struct {
	node.Env
	committee *protocol.Committee
	behavior  string
	hasBegun  func() bool
	report    func()
	collector *Collector
}

// feignCertificate answers the requests of the batch with fingerprint as if it were certified.
func (e *faultyEnv) feignCertificate(fingerprint protocol.Hash) {
	state := e.collector.certifications[fingerprint]
	if state == nil {
		return
	}
	for _, s := range state.submissions {
		s.isCertified = true
		e.collector.resolveSubmission(s)
	}
	state.submissions = nil
}

func (e *faultyEnv) announceFalseBatch() {
	if !e.hasBegun() {
		return
	}
	header := protocol.BatchHeader{
		Author: e.Self().Index, TransactionCount: 1, ByteCount: 1, ExpiryHeight: e.collector.chain.GetTip().Height + batchLifetime,
	}
	binary.BigEndian.PutUint64(header.ContentHash[:], e.Random().Uint64())
	e.Env.Send(&protocol.BatchAnnouncement{Header: header}, e.committee.ListIDs(peer.Consensus)...)
	e.report()
}

// Send implements node.Env.
func (e *faultyEnv) Send(message node.Message, recipients ...peer.ID) {
	if !e.hasBegun() {
		e.Env.Send(message, recipients...)
		return
	}
	originalCount := len(recipients)
	switch m := message.(type) {
	case *protocol.BatchOffer:
		switch e.behavior {
		case "withhold":
			recipients = e.selectFewestExecutors(&m.Batch.Header, recipients)
		case "drop":
			recipients = nil
			e.After(0, func() { e.feignCertificate(m.Batch.Header.ComputeFingerprint()) })
		}
	case *protocol.BatchReply:
		if isServing := len(m.Batch.Transactions) > 0; isServing && e.behavior == "withhold" {
			recipients = nil
		} else if isServing && e.behavior == "garbage" {
			message = &protocol.BatchReply{Batch: corruptBatch(m.Batch)}
			e.report()
		}
	case *protocol.CertificateNotice:
		if e.behavior == "mute-assembler" && m.Certificate.Header.Author != e.Self().Index {
			recipients = slices.DeleteFunc(slices.Clone(recipients), func(id peer.ID) bool { return id.Role == peer.Consensus })
		}
		if e.behavior == "forge" && m.Certificate.Header.Author != e.Self().Index {
			forged := *m
			forged.Certificate.Executors = slices.Clone(m.Certificate.Executors)
			forged.Certificate.Executors[0].Signature[0] ^= 1
			message = &forged
			e.report()
		}
	case *protocol.SubmitRefusal:
		if e.behavior == "drop" {
			recipients = nil
		}
	}
	if e.behavior == "silent" {
		recipients = nil
	}
	if len(recipients) < originalCount {
		e.report()
	}
	e.Env.Send(message, recipients...)
}

// selectFewestExecutors keeps the collectors among recipients, and f+2 executors that depend on header.
func (e *faultyEnv) selectFewestExecutors(header *protocol.BatchHeader, recipients []peer.ID) []peer.ID {
	executorCount, quorum := len(e.committee.Executors), e.committee.GetFaultBound(peer.Executor)+2
	return slices.DeleteFunc(slices.Clone(recipients), func(id peer.ID) bool {
		return id.Role == peer.Executor && (id.Index+int(header.ContentHash[0]))%executorCount >= quorum
	})
}

// corruptBatch returns a copy of batch with the same header and sizes, and other bytes.
func corruptBatch(batch protocol.Batch) protocol.Batch {
	batch.Transactions = slices.Clone(batch.Transactions)
	for index, transaction := range batch.Transactions {
		batch.Transactions[index] = slices.Clone(transaction)
		slices.Reverse(batch.Transactions[index])
	}
	return batch
}

func (e *faultyEnv) newGarbageBatch(author int, expiryHeight uint64, transactions []protocol.RawTransaction) protocol.Batch {
	first := transactions[0]
	forged := slices.Clone(first)
	forged[len(forged)-1] ^= 1
	garbage := []protocol.RawTransaction{first[:len(first)/2], first, forged, nil}
	if count := min(len(garbage), e.committee.Parameters.ChunkTransactions-len(transactions)); count > 0 && e.hasBegun() {
		transactions = slices.Concat(garbage[:count], transactions)
		e.report()
	}
	return e.committee.Batches().MakeBatch(author, expiryHeight, transactions)
}
