package verifier

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// pullData asks the next source of t, and another after a timeout. An earlier one
// may still answer. After the last source, the task waits until it is requested again.
func (v *Verifier) pullData(t *task) {
	t.cancelTimer()
	if len(t.sources) == 0 {
		t.asked, t.phase = peer.ID{}, phasePullExhausted
		v.scheduleTasks()
		return
	}
	t.asked, t.sources = t.sources[0], t.sources[1:]
	v.pulls.Inc()
	v.env.Send(&protocol.ChunkRequest{Height: t.getHeight(), ResultID: t.key.ResultID, ChunkIndex: t.key.ChunkIndex}, t.asked)
	t.cancelTimer = v.env.After(v.suppliers.startPull(pullKey{t.key, t.asked}, t.timeoutCount), func() {
		t.timeoutCount++
		v.suppliers.suspect(t.asked)
		v.pullData(t)
	})
}

func (v *Verifier) handleChunkReply(sender peer.ID, reply *protocol.ChunkReply) {
	key := chunkKey{ResultID: reply.ResultID, ChunkIndex: reply.ChunkIndex}
	if len(reply.Data) > 0 {
		v.suppliers.recordReply(pullKey{key, sender})
	}
	t := v.queue.get(key)
	if t == nil || t.hasData() {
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
