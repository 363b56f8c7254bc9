package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
)

// emptyChain has only the genesis block.
type emptyChain struct{ Chain }

func (emptyChain) GetTip() *protocol.BlockHeader            { return &protocol.BlockHeader{} }
func (emptyChain) GetBlock(uint64) (*protocol.Block, error) { return &protocol.Block{}, nil }

// newPausedOrderer returns an Orderer that queues notices without verifying them, and a notice that it needs.
func newPausedOrderer(t *testing.T) (*Orderer, *protocol.CertificateNotice) {
	t.Helper()
	genesis, _ := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 2, Consensus: 1, Executors: 2, Verifiers: 1})
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	env := simulation.NewWorld(1, simulation.Options{}).AddNode(peer.ID{Role: peer.Consensus}, nil).Env()
	o, err := New(env, Config{Committee: committee, Chain: emptyChain{}})
	require.NoError(t, err)

	signatures := []protocol.NodeSignature{{Index: 0}, {Index: 1}}
	header := protocol.NewBatch(0, 1, []protocol.RawTransaction{{1}}).Header
	message := &protocol.CertificateNotice{Certificate: protocol.Certificate{Header: header, Collectors: signatures, Executors: signatures}}
	o.inbox.isVerifying = true
	return o, message
}

// Any consensus node may forward a certificate to the leader, but takes no more of the queue than an author.
func TestNoticesFromAConsensusNodeAreBoundedByAQuota(t *testing.T) {
	o, message := newPausedOrderer(t)
	for range 2 * o.pool.getAuthorQuota() {
		o.handleNotice(peer.ID{Role: peer.Consensus}, message)
	}
	require.Len(t, o.inbox.queue, o.pool.getAuthorQuota())
}

func TestCopiesOfANoticeAreVerifiedOncePerSender(t *testing.T) {
	o, message := newPausedOrderer(t)
	for range verificationBatchSize {
		for _, sender := range o.Committee.ListIDs(peer.Collector) {
			o.handleNotice(sender, message)
		}
	}
	firstSender := peer.ID{Role: peer.Collector}
	if group := o.takeNotices(); len(group) != len(o.Committee.Collectors) || o.inbox.pendingCounts[firstSender] != 1 {
		t.Fatalf("%d notices in the group and pendingCount=%d, expected 2 and 1", len(group), o.inbox.pendingCounts[firstSender])
	}
}
