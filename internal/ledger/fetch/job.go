package fetch

import (
	"errors"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// maxJobTransfers bounds the memory that false gateways can make one job hold.
const maxJobTransfers = 16

// ErrUnusable, as the error of a verification, counts like a refusal. It is for an object that an honest source may send too.
var ErrUnusable = errors.New("the object is valid but not usable")

var errInvalidFragment = errors.New("a fragment is not aligned, or its object is too large")

// Spec describes a job. Its functions run on the loop, and none is called before Start returns but ListSources and GetName.
type Spec struct {
	Kind Kind
	// ListSources returns the peers that may have the object now. The node itself is skipped.
	ListSources func() []peer.ID
	// GetName returns the name of the object that source is asked for.
	GetName func(source peer.ID) wire.Coder
	// ExpectedBytes, which must be positive, covers an ordinary object. One above MaxBytes is invalid.
	ExpectedBytes, MaxBytes int
	// Timeout is the least time after which a further source is asked.
	Timeout time.Duration
	// LastResort holds the sources that count as having been asked once.
	LastResort []peer.ID
	// KeepsOrder ranks the sources in the order of ListSources instead of by speed. It is for objects whose size the source chooses.
	KeepsOrder bool
	// OnFailure, if not nil, is called after each refusal. refusal is nil if source has sent invalid data.
	OnFailure func(source peer.ID, refusal *Refusal)
}

// Job is the fetch of one object. It lasts until it delivers the object or is cancelled.
type Job struct {
	fetcher *Fetcher
	spec    Spec
	// verify runs off the loop, and deliver on it.
	verify    func(name, data []byte) (deliver func(source peer.ID), err error)
	transfers []*transfer
	// askCounts counts the transfers from each party.
	askCounts map[node.Party]int
	// checkCount counts the objects that are being verified.
	checkCount  int
	isEnded     bool
	activeAt    time.Time
	cancelTimer func()
}

// Start begins a job. verify checks the data of the object with name, off the loop. Its error bans the source, unless that is
// ErrUnusable. deliver receives the first verified object, on the loop, after the job has ended.
func Start[T any](f *Fetcher, spec Spec, verify func(name, data []byte) (T, error), deliver func(source peer.ID, object T)) *Job {
	job := &Job{fetcher: f, spec: spec, askCounts: map[node.Party]int{}, activeAt: f.env.Now(), cancelTimer: func() {}}
	job.verify = func(name, data []byte) (func(peer.ID), error) {
		object, err := verify(name, data)
		return func(source peer.ID) { deliver(source, object) }, err
	}
	for _, id := range spec.LastResort {
		job.askCounts[node.GetParty(f.env, id)] = 1
	}
	f.advanceJob(job)
	return job
}

// UseName returns a Spec.GetName that asks every source for name.
func UseName(name wire.Coder) func(peer.ID) wire.Coder {
	return func(peer.ID) wire.Coder { return name }
}

func (j *Job) encodeName(source peer.ID) []byte { return wire.Encode(j.spec.GetName(source)) }

// Cancel ends the job, which may be nil or ended. None of its functions is called afterwards, but a verification in progress.
func (j *Job) Cancel() {
	if j == nil || j.isEnded {
		return
	}
	j.isEnded = true
	j.cancelTimer()
	j.fetcher.setWaiting(j, false)
	for _, t := range slices.Clone(j.transfers) {
		// Gateways are unbounded in number, so their transfers must not accumulate.
		if t.source.id.Role == peer.Gateway {
			j.fetcher.endTransfer(t)
		}
	}
}

// IsWaiting reports whether the job has no transfer, because no source can be asked now.
func (j *Job) IsWaiting() bool { return !j.isEnded && len(j.transfers) == 0 && j.checkCount == 0 }

// IsLoading reports whether a source has said that it is loading the object.
func (j *Job) IsLoading() bool {
	return slices.ContainsFunc(j.transfers, func(t *transfer) bool { return t.isPending })
}

// GetIdleTime returns the time since the job last received a fragment, or asked a source for the first time.
func (j *Job) GetIdleTime() time.Duration { return j.fetcher.env.Now().Sub(j.activeAt) }

// AskAll asks each source without a transfer at once, regardless of its window.
func (j *Job) AskAll() {
	for _, id := range j.spec.ListSources() {
		if f := j.fetcher; !j.isEnded && !j.hasTransfer(id) && !f.IsBanned(j.spec.Kind, id) && len(f.getSource(id).transfers) < 2*maxSourceTransfers {
			f.startTransfer(j, f.getSource(id))
		}
	}
	j.fetcher.advanceJob(j)
}

func (j *Job) hasTransfer(id peer.ID) bool {
	return slices.ContainsFunc(j.transfers, func(t *transfer) bool { return t.source.id == id })
}

func (j *Job) addTransfer(added *transfer) {
	f := j.fetcher
	if added.source.id.Role == peer.Gateway && len(j.transfers) >= maxJobTransfers {
		f.endTransfer(slices.MinFunc(j.transfers, func(a, b *transfer) int { return a.source.deliveredAt.Compare(b.source.deliveredAt) }))
	}
	j.transfers = append(j.transfers, added)
	party := node.GetParty(f.env, added.source.id)
	if j.askCounts[party]++; j.askCounts[party] == 1 {
		j.activeAt = added.startedAt
	}
}

// verifyObject checks the object of t, which has ended, unless its job has.
func (f *Fetcher) verifyObject(t *transfer) {
	job := t.job
	if job.isEnded {
		return
	}
	job.checkCount++
	var deliver func(peer.ID)
	var err error
	f.env.Go(func() { deliver, err = job.verify(t.name, slices.Concat(t.fragments...)) }, func() {
		switch job.checkCount--; {
		case errors.Is(err, ErrUnusable):
			f.failTransfer(t, &Refusal{})
			f.advanceJob(job)
		case err != nil:
			f.rejectSource(t, err)
		case !job.isEnded:
			for _, other := range job.transfers {
				if other.startedAt.Before(t.startedAt) && other.receivedBytes < t.size/2 {
					other.source.wasLate = true
					f.selector.Eject(f.env.Now(), other.source.id)
				}
			}
			f.winningLatency = t.activeAt.Sub(t.startedAt)
			job.Cancel()
			deliver(t.source.id)
		}
	})
}

// rejectSource bans the source of t, which has ended. The job continues after a pause, which bounds the verifications that
// gateways with new keys can cause.
func (f *Fetcher) rejectSource(t *transfer, reason error) {
	f.invalidCounter.Inc()
	f.bans[t.job.spec.Kind].BanPeer(f.env, t.source.id, node.TemporaryBan, reason)
	f.failTransfer(t, nil)
	f.scheduleJob(t.job, retryDelay)
}

func (f *Fetcher) failTransfer(t *transfer, refusal *Refusal) {
	t.source.refusedAt[t.job.spec.Kind] = f.env.Now()
	if !t.job.isEnded && t.job.spec.OnFailure != nil {
		t.job.spec.OnFailure(t.source.id, refusal)
	}
}
