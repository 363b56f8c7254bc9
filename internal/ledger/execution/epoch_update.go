package execution

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// EpochUpdate gives a worker the transition that ends its epoch.
type EpochUpdate struct {
	endedEpoch uint64
	transition protocol.Transition
}

// Spec implements node.Message.
func (*EpochUpdate) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 134, Bulk: true, MaxBytes: 2 * protocol.MaxChangeBytes}
}

// Code implements wire.Coder.
func (u *EpochUpdate) Code(c *wire.Codec) {
	wire.Uint(c, &u.endedEpoch)
	u.transition.Code(c)
}

// updateEpoch records the epoch that worker reported, and sends the next one if there is one.
func (p *pool) updateEpoch(worker *remoteWorker, epoch uint64) {
	if now := p.env.Now(); epoch < p.committee.Epoch && (epoch != worker.epoch || now.Sub(worker.updatedAt).Abs() >= maxProbeInterval) {
		worker.updatedAt = now
		p.env.Send(&EpochUpdate{epoch, *p.committee.FindByEpoch(epoch + 1).Transition}, worker.id)
	}
	worker.epoch = epoch
}

// ApplyUpdate verifies update, and calls done on the loop with the Runner's epoch and a result that
// reports it. It ignores an update of another epoch, and one that arrives during a verification.
func (r *Runner) ApplyUpdate(update *EpochUpdate, done func(epoch uint64, status *JobResult, err error)) {
	if r.isChangingEpoch || update.endedEpoch != r.committee.Epoch {
		return
	}
	r.isChangingEpoch = true
	var err error
	committee := r.committee
	r.env.Go(func() { committee, err = committee.Changes().ApplyTransition(&update.transition) }, func() {
		if r.isChangingEpoch = false; err == nil {
			r.committee = committee
		}
		done(r.committee.Epoch, &JobResult{status: r.getStatus()}, err)
	})
}
