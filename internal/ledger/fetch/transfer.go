package fetch

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// transfer is the request of a job to one source, with the fragments of the reply.
type transfer struct {
	id     uint64
	job    *Job
	source *source
	name   []byte
	// timeout is the time after which the transfer is late.
	timeout time.Duration
	isHedge bool
	// size is 0 before the first fragment. fragments has a nil for each one that is missing.
	size      int
	checksum  uint32
	fragments [][]byte
	// The bytes below requestedBytes have been requested, in requestCount requests.
	requestedBytes, receivedBytes, requestCount int
	// isPending is true while the source says that it is loading the object.
	isPending bool
	// isProbed is true from a probe to its reply, so that a source cannot cause more requests than there are probes.
	isProbed bool
	// activeAt is the time of the last request, fragment or probe.
	startedAt, activeAt time.Time
}

func countFragments(byteCount int) int { return (byteCount + FragmentBytes - 1) / FragmentBytes }

// countAwaitedBytes returns the bytes that are requested and missing, or their estimate while the size is unknown.
func (t *transfer) countAwaitedBytes() int {
	if t.size == 0 {
		return t.job.spec.ExpectedBytes
	}
	return min(t.requestedBytes, t.size) - t.receivedBytes
}

func (f *Fetcher) startTransfer(job *Job, from *source) {
	now, name := f.env.Now(), job.encodeName(from.id)
	f.lastID++
	t := &transfer{
		id: f.lastID, job: job, source: from, name: name, isHedge: len(job.transfers) > 0, startedAt: now,
		timeout: job.spec.Timeout + 2*f.env.GetLink(from.id).RoundTrip,
	}
	job.addTransfer(t)
	from.transfers = append(from.transfers, t)
	f.selector.StartRequest(from.id)
	f.requestRange(t, 0, countFragments(job.spec.ExpectedBytes)*FragmentBytes)
	f.scheduleProbe(from)
}

func (f *Fetcher) requestRange(t *transfer, offset, length int) {
	t.requestedBytes, t.requestCount, t.activeAt = max(t.requestedBytes, offset+length), t.requestCount+1, f.env.Now()
	f.env.Send(&Request{ID: t.id, Kind: t.job.spec.Kind, Name: t.name, Offset: offset, Length: length}, t.source.id)
}

// requestNextRange keeps at most twice the received bytes on their way, which bounds what a transfer wastes if another wins.
func (f *Fetcher) requestNextRange(t *transfer) {
	awaitedBytes := t.countAwaitedBytes()
	length := min(max(2*t.receivedBytes, t.job.spec.ExpectedBytes)-awaitedBytes, t.source.countFreeBytes())
	if t.requestedBytes < t.size && (awaitedBytes == 0 || length >= max(awaitedBytes/4, FragmentBytes)) {
		f.requestRange(t, t.requestedBytes, max(length/FragmentBytes, 1)*FragmentBytes)
	}
}

// endTransfer frees the window that t holds. The caller then calls startWaitingJobs.
func (f *Fetcher) endTransfer(t *transfer) {
	isEnded := func(other *transfer) bool { return other == t }
	t.source.transfers, t.job.transfers = slices.DeleteFunc(t.source.transfers, isEnded), slices.DeleteFunc(t.job.transfers, isEnded)
	f.selector.FinishRequest(t.source.id)
}

func (f *Fetcher) findTransfer(sender peer.ID, id uint64) *transfer {
	if from := f.sources[sender]; from != nil {
		return from.findTransfer(id)
	}
	return nil
}

func (f *Fetcher) handleFragment(sender peer.ID, fragment *Fragment) {
	t, now := f.findTransfer(sender, fragment.ID), f.env.Now()
	if t == nil {
		return
	}
	if !fragment.isAligned() || fragment.Size > t.job.spec.MaxBytes {
		f.endTransfer(t)
		f.rejectSource(t, errInvalidFragment)
		return
	}
	if t.size == 0 {
		t.size, t.checksum, t.fragments = fragment.Size, fragment.Checksum, make([][]byte, countFragments(fragment.Size))
	} else if t.size != fragment.Size || t.checksum != fragment.Checksum {
		// The source has loaded another version of the object.
		f.endTransfer(t)
		f.selector.Eject(now, sender)
		f.advanceJob(t.job)
		return
	}
	index := fragment.Offset / FragmentBytes
	if fragment.Offset >= t.requestedBytes || t.fragments[index] != nil {
		return
	}
	t.fragments[index], t.receivedBytes = fragment.Data, t.receivedBytes+len(fragment.Data)
	t.isPending, t.activeAt, t.job.activeAt = false, now, now
	deliveredBytes := len(fragment.Data)
	if t.receivedBytes == t.size {
		// The window is spent in expected bytes, so it must be earned in them too.
		deliveredBytes += max(t.job.spec.ExpectedBytes-t.size, 0)
	}
	t.source.recordDelivery(t, deliveredBytes, now)
	switch {
	case t.receivedBytes == t.size || t.job.isEnded && t.countAwaitedBytes() == 0:
		f.endTransfer(t)
		f.recordLatency(t)
		f.verifyObject(t)
		f.startWaitingJobs()
	case !t.job.isEnded:
		f.requestNextRange(t)
	}
}

func (f *Fetcher) handleRefusal(sender peer.ID, refusal *Refusal) {
	t, now := f.findTransfer(sender, refusal.ID), f.env.Now()
	// A probe repeats a refused range of a transfer that has begun.
	if t == nil || refusal.IsBusy && t.size > 0 && !t.job.isEnded {
		return
	}
	f.endTransfer(t)
	// A quick refusal says nothing about the time that data takes.
	if now.Sub(t.startedAt) > t.timeout {
		f.recordLatency(t)
	}
	f.failTransfer(t, refusal)
	f.advanceJob(t.job)
	f.startWaitingJobs()
}

// scheduleProbe probes one silent transfer of from per probeInterval, while it has any.
func (f *Fetcher) scheduleProbe(from *source) {
	if from.isProbing {
		return
	}
	from.isProbing = true
	f.env.After(probeInterval, func() {
		if from.isProbing = false; len(from.transfers) == 0 {
			f.forgetGateway(from)
			return
		}
		f.sendProbe(slices.MinFunc(from.transfers, func(a, b *transfer) int { return a.activeAt.Compare(b.activeAt) }))
		f.scheduleProbe(from)
	})
}

func (f *Fetcher) sendProbe(t *transfer) {
	if now := f.env.Now(); now.Sub(t.activeAt).Abs() >= probeInterval {
		t.activeAt, t.isProbed = now, true
		f.env.Send(&Probe{ID: t.id, RequestCount: t.requestCount}, t.source.id)
	}
}

func (f *Fetcher) handleProbeReply(sender peer.ID, reply *ProbeReply) {
	t := f.findTransfer(sender, reply.Probe.ID)
	if t == nil || !t.isProbed || reply.Probe.RequestCount != t.requestCount {
		return
	}
	if t.isPending, t.isProbed = reply.IsPending, false; t.job.isEnded {
		f.endTransfer(t)
		f.startWaitingJobs()
	} else if !reply.IsPending {
		f.requestLostRanges(t)
	}
	if !reply.IsPending {
		// A broken connection loses all its transfers at once.
		for _, other := range t.source.transfers {
			f.sendProbe(other)
		}
	}
}

func (f *Fetcher) requestLostRanges(t *transfer) {
	if t.size == 0 {
		f.requestRange(t, 0, t.requestedBytes)
		return
	}
	requested := t.fragments[:min(t.requestedBytes/FragmentBytes, len(t.fragments))]
	for start := 0; start < len(requested); start++ {
		end := start
		for end < len(requested) && requested[end] == nil {
			end++
		}
		if end > start {
			f.requestRange(t, start*FragmentBytes, (end-start)*FragmentBytes)
		}
		start = end
	}
}
