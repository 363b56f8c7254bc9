package follower

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

func TestLateSealRecordsAreNotRequestedRepeatedly(t *testing.T) {
	// Each connection carries three times the rate of its pushes, and is stalled at first. Statuses overtake the records.
	const blockInterval, recordTransferTime, stallTime = 60 * time.Millisecond, 20 * time.Millisecond, 8 * time.Second
	f := newFixture(t, false)
	for _, sender := range f.nodes {
		idleAt := f.world.Now().Add(stallTime)
		f.faults[sender.ID()] = func(f *fixture, message node.Message) node.Message {
			seals, isSeals := message.(*protocol.SealRecords)
			if !isSeals || len(seals.Records) == 0 {
				return message
			}
			// A real reply has up to 256 records, which is more than maxReplyCount.
			fromHeight := getRecordHeight(&seals.Records[0])
			seals.Records = f.records[fromHeight:min(fromHeight+256, f.getHeight()+1)]
			if f.topics[sender.ID()].Seals {
				delay := max(idleAt.Sub(f.world.Now()), 0) + time.Duration(len(seals.Records))*recordTransferTime
				idleAt = f.world.Now().Add(delay)
				sender.Env().After(delay, func() { sender.Env().Send(seals, followerID) })
			}
			return nil
		}
	}
	f.extendChain(1000, blockInterval)
	require.LessOrEqual(t, f.getHeight()+1-f.nextSeal, uint64(2), "undelivered seal records")
}

func TestRequestPacerDefersOnlyAfterALateReply(t *testing.T) {
	var pacer requestPacer
	now := time.Unix(0, 0)
	require.True(t, pacer.admitRequest(1, 100, now))
	require.True(t, pacer.admitRequest(1, 100, now), "without a measured latency")
	pacer.recordMessage(1, 8, now.Add(minRequestTimeout))
	require.True(t, pacer.admitRequest(9, 100, now))
	require.True(t, pacer.admitRequest(9, 100, now), "after a timely reply")

	now = now.Add(time.Minute)
	pacer.recordMessage(9, 16, now)
	require.True(t, pacer.admitRequest(17, 100, now), "without an unanswered request")
	pacer.recordMessage(17, 17, now)
	require.False(t, pacer.admitRequest(18, 100, now.Add(maxRequestSpacing-1)), "after an older push")
	now = now.Add(maxRequestSpacing)
	require.True(t, pacer.admitRequest(18, 100, now), "after maxRequestSpacing")
	pacer.recordMessage(100, 100, now)
	require.True(t, pacer.admitRequest(18, 100, now), "after a push of the known height")
}
