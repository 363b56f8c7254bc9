package collector

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
)

func (f *fixture) sendHomeRequest(gatewayIndex int, transactions []protocol.RawTransaction) (requestID uint64) {
	return f.sendMessage(gatewayIndex, &protocol.SubmitRequest{Transactions: transactions, IsHome: true})
}

func (f *fixture) countCertified() (count int) {
	for _, certificate := range f.certificates {
		count += certificate.Header.TransactionCount
	}
	return count
}

// The delays let a copy arrive during the check of its original, in the queue, and after the batch.
func TestHomeBatchesEachTransactionOnceAndNamesItsBatch(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	valid, forged := f.makeTransactions(400), f.makeTransactions(1)[0]
	forged[len(forged)-40] ^= 1
	requests, distinct := map[uint64][]protocol.RawTransaction{}, map[string]bool{}
	for index := range 120 {
		var transactions []protocol.RawTransaction
		for range random.IntN(20) {
			transaction := valid[3*index+random.IntN(30)]
			transactions, distinct[string(transaction)] = append(transactions, transaction), true
		}
		requests[f.sendHomeRequest(index%2, append(transactions, forged))] = transactions
		f.runFor(time.Duration(random.IntN(4000)) * time.Microsecond)
	}
	f.runFor(200 * time.Millisecond)
	for id, transactions := range requests {
		if len(f.replies[id]) != 1 {
			t.Fatalf("request %d has the replies %+v, expected one", id, f.replies[id])
		}
		for _, fingerprint := range f.replies[id][0].Fingerprints {
			for _, batched := range f.batches[fingerprint].Transactions {
				transactions = slices.DeleteFunc(transactions, func(raw protocol.RawTransaction) bool { return slices.Equal(raw, batched) })
			}
		}
		if len(transactions) > 0 {
			t.Fatalf("the batches in the reply to request %d lack %d of its transactions", id, len(transactions))
		}
	}
	if count := f.countCertified(); count != len(distinct) || len(f.certificates) > len(requests)/4 {
		t.Errorf("%d batches hold %d transactions, expected at most %d with %d", len(f.certificates), count, len(requests)/4, len(distinct))
	}
	if f.requireIdle(); len(f.collector.copies.originals) > 0 {
		t.Errorf("an idle collector indexes %d transactions, expected 0", len(f.collector.copies.originals))
	}
}

func TestHomeWaitsLongerForASmallBatchIfCertificationIsSlow(t *testing.T) {
	const requestCount, requestInterval = 100, 10 * time.Millisecond
	f := newFixture(t)
	f.separateSites()
	f.collector.certifyDuration = 2 * siteDelay
	for range requestCount {
		f.sendHomeRequest(0, f.makeTransactions(1))
		f.runFor(requestInterval)
	}
	f.runFor(8 * siteDelay)
	maxBatchCount := 2 + int(requestCount*requestInterval/siteDelay)
	if f.countCertified() != requestCount || len(f.certificates) > maxBatchCount {
		t.Errorf("%d batches hold %d transactions, expected at most %d with %d",
			len(f.certificates), f.countCertified(), maxBatchCount, requestCount)
	}
}

func TestCopyNeedsNoCredit(t *testing.T) {
	f := newFixture(t)
	f.exhaustCredit(1)
	transactions := f.makeTransactions(20)
	f.sendHomeRequest(0, transactions[:10])
	f.runFor(50 * time.Millisecond)
	id := f.sendHomeRequest(1, transactions)
	f.runFor(50 * time.Millisecond)
	if len(f.replies[id]) != 1 || f.refusals[id].AcceptedCount != 10 {
		t.Fatalf("replies %+v and refusal %+v, expected one reply and AcceptedCount=10", f.replies[id], f.refusals[id])
	}
}

func TestCopyIsBatchedIfItsOriginalCannotAnswerIt(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(f *fixture, requestID uint64)
		isHome  bool
	}{
		"retry":    {func(*fixture, uint64) {}, false},
		"executed": {func(f *fixture, id uint64) { f.reportOutcomes(id, protocol.CodeNone, 0, 1, 2, 3) }, true},
		"lost":     {func(f *fixture, _ uint64) { f.runFor(4 * noticeRepeatDelay) }, true},
	} {
		f := newFixture(t)
		transactions := f.makeTransactions(2)
		id := f.sendHomeRequest(0, transactions)
		f.runFor(100 * time.Millisecond)
		test.prepare(f, id)
		f.sendMessage(1, &protocol.SubmitRequest{Transactions: transactions[:1], IsHome: test.isHome})
		if f.runFor(100 * time.Millisecond); f.countCertified() != 3 {
			t.Errorf("%s: %d transactions are certified, expected 3", name, f.countCertified())
		}
	}
}
