package collector

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestOnlyValidTransactionsAreCertified(t *testing.T) {
	f := newFixture(t)
	valid, forged := f.makeTransactions(3), f.makeTransactions(1)[0]
	forged[len(forged)-40] ^= 1
	mixedID := f.sendRequest(0, slices.Concat(valid[:1], []protocol.RawTransaction{forged, forged[:9], nil}, valid[1:]))
	invalidID, probeID := f.sendRequest(0, []protocol.RawTransaction{forged}), f.sendRequest(0, nil)
	f.runFor(100 * time.Millisecond)
	if !reflect.DeepEqual(f.getCertifiedBatch(mixedID).Transactions, valid) {
		t.Fatal("the batch differs from the valid transactions")
	}
	if certificate := f.certificates[0]; len(f.certificates) != 1 || len(certificate.Collectors) != 4 || len(certificate.Executors) != 5 {
		t.Fatalf("certificates %+v, expected one with exactly 4 collectors and 5 executors", f.certificates)
	}
	for _, id := range []uint64{invalidID, probeID} {
		if len(f.replies[id]) != 1 || f.isRefused(id) || f.replies[id][0].Fingerprint != (protocol.Hash{}) {
			t.Fatalf("request %d has the replies %+v, expected one without a batch", id, f.replies[id])
		}
	}
	f.requireIdle()
}

func TestConcurrentRequestsShareBatchesAndStayWhole(t *testing.T) {
	f := newFixture(t)
	requests := map[uint64][]protocol.RawTransaction{}
	for index := range 40 {
		transactions := f.makeTransactions([]int{1, 5, 20, 1, protocol.MaxBatchTransactions}[index%5])
		requests[f.sendRequest(index%2, transactions)] = transactions
	}
	f.runFor(200 * time.Millisecond)
	for id, transactions := range requests {
		actual := f.getCertifiedBatch(id).Transactions
		start := slices.IndexFunc(actual, func(raw protocol.RawTransaction) bool { return slices.Equal(raw, transactions[0]) })
		if start < 0 || len(actual)-start < len(transactions) || !reflect.DeepEqual(actual[start:start+len(transactions)], transactions) {
			t.Fatalf("request %d is not a run of its batch", id)
		}
	}
	transactionCount := 0
	for _, certificate := range f.certificates {
		transactionCount += certificate.Header.TransactionCount
	}
	if transactionCount != int(f.nonce) || len(f.certificates) >= len(requests) {
		t.Fatalf("%d batches hold %d transactions, expected fewer than %d with %d", len(f.certificates), transactionCount, len(requests), f.nonce)
	}
	f.requireIdle()
}

func TestBatchCountsTheLogRecordsOfItsValidTransactions(t *testing.T) {
	f := newFixture(t)
	transactions := f.makeTransactions(2)
	for nonce := range uint64(checkPartSize + 2) {
		resale := protocol.Transaction{ChainID: f.committee.ChainID, Nonce: 100 + nonce, Payload: market.Operation{Kind: market.BuyItem}.Encode()}
		transactions = append(transactions, resale.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, 0)))
	}
	forged := transactions[len(transactions)-1]
	forged[len(forged)-10]++
	id := f.sendRequest(0, transactions)
	f.runFor(200 * time.Millisecond)
	if header := f.getCertifiedBatch(id).Header; header.LogRecordCount != checkPartSize+1 {
		t.Fatalf("header %+v, expected LogRecordCount=%d", header, checkPartSize+1)
	}
}

func TestCertificationToleratesSilentAndForgingHolders(t *testing.T) {
	f := newFixture(t)
	f.setFault(silent, peer.Collector, 1)
	f.setFault(forging, peer.Collector, 2, 3)
	f.setFault(silent, peer.Executor, 0, 1)
	f.setFault(forging, peer.Executor, 2, 3, 4)
	for range 10 {
		id := f.sendRequest(0, f.makeTransactions(1))
		f.runFor(100 * time.Millisecond)
		f.getCertifiedBatch(id)
	}
}

func TestBatchWithoutQuorumIsRefused(t *testing.T) {
	for _, role := range []peer.Role{peer.Collector, peer.Executor} {
		f := newFixture(t)
		f.setFault(forging, role, 1, 2)
		if f.setFault(silent, role, 3, 4); role == peer.Executor {
			f.setFault(silent, role, 5, 6)
		}
		id := f.sendRequest(0, f.makeTransactions(1))
		f.runFor(50 * time.Millisecond)
		// A collector of another cluster cannot complete the majority.
		outsider, fingerprint := peer.ID{Role: peer.Collector, Index: 7}, slices.Collect(maps.Keys(f.batches))[0]
		signature := f.identities[outsider].NodeKey.Sign(f.committee.Statements().EncodeAvailability(fingerprint))
		f.nodes[outsider].Env().Send(&protocol.AvailabilityVote{Header: f.batches[fingerprint].Header, Signature: signature}, authorID)
		if f.requireIdle(); !f.isRefused(id) || len(f.certificates) > 0 {
			t.Fatalf("faulty %s quorum: replies %+v and %d certificates, expected a refusal and none", role, f.replies[id], len(f.certificates))
		}
	}
}

func TestLostOffersAndNoticesAreRepeated(t *testing.T) {
	f := newFixture(t)
	isLossy := true
	f.world.SetFilter(func(from, to peer.ID, _ node.Message) bool {
		return from != authorID || to.Role == peer.Gateway || !isLossy && to.Role != peer.Consensus
	})
	id := f.sendRequest(0, f.makeTransactions(1))
	f.runFor(minOfferTimeout / 2)
	isLossy = false
	f.runFor(minOfferTimeout)
	f.world.SetFilter(nil)
	f.runFor(noticeRepeatDelay)
	f.getCertifiedBatch(id)
}

func TestNoticeIsRepeatedUntilAQuorumReportsOutcomes(t *testing.T) {
	for _, executorIndexes := range [][]int{{0, 1, 2}, {0, 1, 2, 3}} {
		f := newFixture(t)
		id := f.sendRequest(0, f.makeTransactions(1))
		f.runFor(noticeRepeatDelay / 2)
		f.reportOutcomes(id, protocol.CodeNone, executorIndexes...)
		noticeCount := 0
		f.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
			_, isNotice := message.(*protocol.CertificateNotice)
			if isNotice {
				noticeCount++
			}
			return true
		})
		f.runFor(4 * noticeRepeatDelay)
		isSettled := len(executorIndexes) >= f.collector.committee.GetResultQuorum()
		if (noticeCount == 0) != isSettled {
			t.Errorf("noticeCount=%d after the outcomes of executors %v, expected 0 only after a quorum",
				noticeCount, executorIndexes)
		}
	}
}

func TestResubmissionDuringCertificationAnswersBothRequests(t *testing.T) {
	f := newFixture(t)
	transactions := f.makeTransactions(100)
	first, second := f.sendRequest(0, transactions), f.sendRequest(1, transactions)
	if f.runFor(100 * time.Millisecond); f.getCertifiedBatch(first).Header != f.getCertifiedBatch(second).Header {
		t.Fatal("equal requests yielded different batches")
	}
	f.requireIdle()
}

func TestCertificateIsRebuiltAfterConviction(t *testing.T) {
	f := newFixture(t)
	id := f.sendRequest(0, f.makeTransactions(1))
	f.runFor(100 * time.Millisecond)
	// With 4 convictions the quorum is 2, and only one of the 5 signers remains.
	var chainState protocol.ChainState
	for _, signature := range f.certificates[0].Executors[:4] {
		chainState.ConvictedExecutors.Set(signature.Index)
	}
	f.finalizeBlock(chainState)
	f.runFor(2 * protocol.StatusInterval)
	f.getCertifiedBatch(id)
}

func TestUnavailableCollectorRefusesAtOnce(t *testing.T) {
	crashNodes := func(role peer.Role, firstIndex, endIndex int) func(*fixture) {
		return func(f *fixture) {
			for _, id := range f.committee.ListIDs(role)[firstIndex:endIndex] {
				f.nodes[id].Crash()
			}
		}
	}
	for name, inject := range map[string]func(*fixture){
		"no consensus":        crashNodes(peer.Consensus, 0, 4),
		"no cluster majority": crashNodes(peer.Collector, 1, 5),
		"no executor quorum":  crashNodes(peer.Executor, 0, 6),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			probeID := f.sendRequest(0, nil)
			f.runFor(50 * time.Millisecond)
			inject(f)
			f.runFor(10 * time.Second)
			id := f.sendRequest(0, f.makeTransactions(1))
			if f.runFor(50 * time.Millisecond); f.isRefused(probeID) || !f.isRefused(id) || len(f.batches) > 0 {
				t.Fatalf("replies %+v, expected only the request after the fault to be refused", f.replies)
			}
		})
	}
}

func TestFloodingGatewayLeavesRoomForOthers(t *testing.T) {
	f := newFixture(t)
	f.setFault(silent, peer.Executor, 0, 1, 2, 3, 4, 5)
	transactions := slices.Repeat([]protocol.RawTransaction{make([]byte, protocol.MaxTransactionBytes)}, protocol.MaxBatchTransactions)
	transactions[0] = f.makeTransactions(1)[0]
	for range 100 {
		f.sendRequest(0, transactions)
	}
	f.runFor(50 * time.Millisecond)
	floodID, otherID := f.sendRequest(0, transactions), f.sendRequest(1, f.makeTransactions(1))
	if f.runFor(50 * time.Millisecond); !f.isRefused(floodID) || f.isRefused(otherID) || f.collector.pendingBytes.total > maxPendingBytes {
		t.Fatalf("pendingBytes=%d: expected only the flooding gateway to be refused", f.collector.pendingBytes.total)
	}
	f.requireIdle()
}
