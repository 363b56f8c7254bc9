package verifier

import (
	"time"

	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// The next executor is asked after a timeout that grows by half, between these bounds. An
	// earlier one may still answer.
	minPullTimeout = 200 * time.Millisecond
	maxPullTimeout = 2 * time.Second
)

// pullData asks the next source of t. A task is dropped after the last one, until it is requested again.
func (v *Verifier) pullData(t *task) {
	t.cancelPull()
	if len(t.sources) == 0 {
		t.asked, t.isPullExhausted = peer.ID{}, true
		t.cancelPull = v.env.After(maxPullTimeout, func() {
			v.queue.remove(t)
			v.scheduleTasks()
		})
		return
	}
	t.asked, t.sources = t.sources[0], t.sources[1:]
	v.pulls.Inc()
	v.env.Send(&protocol.ChunkRequest{Height: t.getHeight(), ResultID: t.key.ResultID, ChunkIndex: t.key.ChunkIndex}, t.asked)
	t.cancelPull = v.env.After(t.pullTimeout, func() {
		t.pullTimeout = min(t.pullTimeout*3/2, maxPullTimeout)
		v.pullData(t)
	})
}

func (v *Verifier) handleChunkReply(sender peer.ID, reply *protocol.ChunkReply) {
	t := v.queue.get(chunkKey{ResultID: reply.ResultID, ChunkIndex: reply.ChunkIndex})
	if t == nil || t.hasData {
		return
	}
	// A wrong result may commit to empty data, which then must be challenged.
	if len(reply.Data) == 0 && checkDataHash(&t.ticket, nil) != nil {
		if sender == t.asked {
			v.pullData(t)
		}
		return
	}
	v.intake.checkData(sender, &t.ticket, reply.Data, func() {
		t.setData(reply.Data, v.env.Now())
		v.scheduleTasks()
	})
}
