package replica

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	archiveInterval = time.Second
	// The archive is listed once per maxListingInterval. While heights are missing, which another node
	// may store meanwhile, listings may take 1/listingShare of the time.
	maxListingInterval = time.Hour
	listingShare       = 100
)

// archiver copies each complete segment to the external archive, and deletes the local blocks below the
// retention floor. It reads and verifies a segment immediately before that deletion (I17), so it
// persists nothing. One job runs at a time, and nothing waits for it.
type archiver struct {
	env node.Env
	// workEnv runs the jobs. The end of an epoch does not wait for it.
	workEnv node.Env
	ledger  *ledger
	remote  *remoteBlocks
	// stored holds the heights of the segments that exist and are not known to be damaged. It is
	// unknown while listedAt is zero.
	stored          heights.Set
	listedAt        time.Time
	listingDuration time.Duration
	// postponed holds the segments whose job failed. They wait until no other job is left.
	postponed heights.Set
	isBusy    bool
	// uploadLag is the number of heights by which an upload is delayed. It is random, so that the nodes
	// that share an archive seldom all upload one segment.
	uploadLag uint64

	failures        *node.FailureLog
	unarchivedGauge prometheus.Gauge
}

func startArchiver(env, workEnv node.Env, l *ledger, remote *remoteBlocks) *archiver {
	a := &archiver{
		env: env, workEnv: workEnv, ledger: l, remote: remote,
		uploadLag:       env.Random().Uint64N(remote.GetHeights(0).Last/4 + 1),
		failures:        node.NewFailureLog(env, "remint_archive_failures_total", "Failed listings, uploads and verifications of segments."),
		unarchivedGauge: node.NewGauge(env, "remint_archive_pending_heights", "Sealed heights that are in no segment of the archive."),
	}
	node.Repeat(a.env, archiveInterval, func() {
		a.unarchivedGauge.Set(float64(heights.MakeSet(1, l.getHeight()).RemoveRanges(a.stored...).CountHeights()))
		a.startJob()
	})
	return a
}

// runWork runs work off the loop, and then done unless the epoch has ended.
func (a *archiver) runWork(work func() error, done func(error)) {
	var err error
	a.workEnv.Go(func() { err = work() }, func() { a.env.After(0, func() { done(err) }) })
}

func (a *archiver) isListingDue() bool {
	interval := maxListingInterval
	if len(a.ledger.listMissingHeights(a.listUnarchivedHeights())) > 0 {
		interval = min(interval, max(archiveInterval, listingShare*a.listingDuration))
	}
	return a.env.Now().Sub(a.listedAt) >= interval || a.remote.CheckAvailable() != nil
}

func (a *archiver) startJob() {
	l := a.ledger
	held := l.listHeldHeights().RemoveRanges(a.postponed...)
	deletable := a.remote.TrimToGroups(heights.MakeSet(1, l.getPruneHeight()), 0).IntersectSet(a.stored).IntersectSet(held)
	unstored := a.remote.TrimToGroups(held.IntersectSet(heights.MakeSet(1, l.getHeight()-min(l.getHeight(), a.uploadLag))), 0).RemoveRanges(a.stored...)
	switch {
	case a.isBusy:
	case a.isListingDue():
		a.listSegments()
	case len(deletable) > 0:
		a.runSegmentJob(deletable[0].First, a.remote.verifySegment, l.deleteHeights)
	case len(unstored) > 0:
		a.runSegmentJob(unstored[0].First, a.remote.storeSegment, func(span heights.Range) { a.stored = a.stored.AddRange(span) })
	default:
		a.postponed = nil
	}
}

func (a *archiver) listSegments() {
	var listed heights.Set
	startedAt := a.env.Now()
	a.isBusy = true
	a.runWork(func() (err error) {
		listed, err = a.remote.ListHeights()
		return err
	}, func(err error) {
		if a.isBusy = false; err != nil {
			a.failures.ReportFailure("cannot list the archive", err)
			return
		}
		a.stored, a.listedAt, a.listingDuration = listed, a.env.Now(), a.env.Now().Sub(startedAt)
		a.startJob()
	})
}

// runSegmentJob runs job for the segment of height, and passes its heights to onSuccess.
func (a *archiver) runSegmentJob(height uint64, job func(number uint64) error, onSuccess func(heights.Range)) {
	number := a.remote.FindSegment(height)
	span := a.remote.GetHeights(number)
	a.isBusy = true
	a.runWork(func() error { return job(number) }, func(err error) {
		if a.isBusy = false; err != nil {
			a.postponed = a.postponed.AddRange(span)
			a.reportFailure(height, err)
			return
		}
		onSuccess(span)
		a.startJob()
	})
}

// reportFailure makes a damaged segment of height count as absent, so that it is fetched and stored again.
func (a *archiver) reportFailure(height uint64, err error) {
	if errors.Is(err, segments.ErrDamaged) {
		a.stored = a.stored.RemoveRanges(a.remote.GetHeights(a.remote.FindSegment(height)))
	}
	a.failures.ReportFailure("cannot store or verify a segment", err)
}

// listAvailableHeights returns the heights that fetchBlocks can be asked for. a may be nil.
func (a *archiver) listAvailableHeights() heights.Set {
	if a == nil || a.remote.CheckAvailable() != nil {
		return nil
	}
	return a.stored
}

// listUnarchivedHeights returns the heights, future ones included, that the archive is known to lack. a may be nil.
func (a *archiver) listUnarchivedHeights() heights.Set {
	if a == nil || a.listedAt.IsZero() {
		return nil
	}
	return heights.MakeSet(1, unknownHeight).RemoveRanges(a.stored...)
}

// fetchBlocks passes to done the verified blocks of span, up to the first that fails.
func (a *archiver) fetchBlocks(span heights.Range, done func([]*Sealed)) {
	var blocks []*Sealed
	a.runWork(func() error {
		for height, chunkCount := span.First, 0; height <= span.Last && chunkCount < maxCommitChunks; height++ {
			sealed, err := a.remote.loadBlock(height)
			if err != nil {
				return err
			}
			blocks, chunkCount = append(blocks, sealed), chunkCount+len(sealed.Checked)
		}
		return nil
	}, func(err error) {
		if err != nil {
			a.reportFailure(span.First+uint64(len(blocks)), err)
		}
		done(blocks)
	})
}
