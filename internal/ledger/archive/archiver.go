package archive

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
)

const (
	// JobInterval is the time between two checks for a job.
	JobInterval = time.Second
	// Listings find the segments that have vanished. They take 1/listingShare of the time, within these intervals.
	// While heights are missing, which another node may store meanwhile, the shortest is JobInterval.
	MinListingInterval, maxListingInterval = 10 * time.Second, time.Hour
	listingShare                           = 100
)

var errVanished = errors.New("a listing lacks them")

// Archiver copies each complete segment to the external archive, and deletes the local blocks below the
// retention floor. It reads and verifies a segment immediately before that deletion (I17), so it
// persists nothing. One job runs at a time, and nothing waits for it.
//
// A segment that vanishes or is damaged leaves stored. The backfill then fetches its heights from peers, and the
// archiver stores them again.
type Archiver struct {
	env   node.Env
	store *blockstore.Store
	// getPruneHeight returns the highest height that may be deleted from store.
	getPruneHeight func() uint64
	bucket         *Bucket
	// stored holds the heights of the segments that exist and are not known to be damaged. It is
	// incomplete while listedAt is zero.
	stored          heights.Set
	listedAt        time.Time
	listingDuration time.Duration
	// hasListingFailed is true from a failed listing until another job has had its turn.
	hasListingFailed bool
	// damaged holds the heights of the segments that exist but failed a read.
	damaged heights.Set
	// postponed holds the segments whose job failed. They wait until no other job is left.
	postponed         heights.Set
	isBusy, isProbing bool
	// uploadLag is the number of heights by which an upload is delayed. It is random, so that the nodes
	// that share an archive seldom all upload one segment.
	uploadLag uint64

	failures                      *node.FailureLog
	unarchivedGauge, missingGauge prometheus.Gauge
	lostCounter                   prometheus.Counter
}

// StartArchiver starts the archiver of the epoch of committee, which runs its jobs in the work of env.
func StartArchiver(env node.Env, bucket *Bucket, committee *protocol.Committee, getPruneHeight func() uint64) *Archiver {
	bucket.committee.Store(committee)
	a := &Archiver{
		env: env, store: bucket.local, getPruneHeight: getPruneHeight, bucket: bucket,
		uploadLag:       env.Random().Uint64N(bucket.GetHeights(0).Last/4 + 1),
		failures:        node.NewFailureLog(env, "remint_archive_failures_total", "Failed listings, uploads and verifications of segments."),
		unarchivedGauge: node.NewGauge(env, "remint_archive_pending_heights", "Sealed heights that are in no segment of the archive."),
		missingGauge: node.NewGauge(env, "remint_archive_missing_heights",
			"Heights below the retained ones that are neither on the disk nor in an intact segment."),
		lostCounter: node.NewCounter(env, "remint_archive_lost_heights_total",
			"Heights of segments that vanished or were damaged after they had been stored."),
	}
	node.Repeat(a.env, JobInterval, a.handleTick)
	return a
}

func (a *Archiver) handleTick() {
	damage := a.bucket.damage.Swap(nil)
	if damage != nil {
		a.recordDamage(damage.number, damage.err)
	}
	l := a.store
	a.unarchivedGauge.Set(float64(heights.MakeSet(1, l.GetHeight()).RemoveRanges(a.stored...).CountHeights()))
	pruned := heights.MakeSet(1, l.GetRetentionFloor()-1).RemoveRanges(l.GetHeld()...)
	a.missingGauge.Set(float64(pruned.IntersectSet(a.ListUnarchivedHeights()).CountHeights()))
	if !a.isProbing && a.bucket.NeedsProbe() {
		a.probeStore()
	}
	a.startJob()
}

// runWork runs work off the loop, and then done unless the epoch has ended.
func (a *Archiver) runWork(work func() error, done func(error)) {
	var err error
	a.env.Go(func() { err = work() }, func() { done(err) })
}

// probeStore does not wait for the current job, which may hang during an outage.
func (a *Archiver) probeStore() {
	a.isProbing = true
	a.runWork(a.bucket.Probe, func(err error) {
		a.isProbing = false
		if err != nil {
			a.failures.ReportFailure("cannot reach the archive", err)
		}
	})
}

func (a *Archiver) isListingDue() bool {
	minInterval := MinListingInterval
	if len(a.store.ListMissingHeights(a.ListUnarchivedHeights())) > 0 {
		minInterval = JobInterval
	}
	return a.env.Now().Sub(a.listedAt) >= min(max(minInterval, listingShare*a.listingDuration), maxListingInterval)
}

func (a *Archiver) startJob() {
	l := a.store
	held := l.ListHeldHeights().IntersectSet(a.bucket.ancestry.GetStored()).RemoveRanges(a.postponed...)
	deletable := a.bucket.TrimToGroups(heights.MakeSet(1, a.getPruneHeight()), 0).IntersectSet(a.stored).IntersectSet(held)
	unstored := a.bucket.TrimToGroups(held.IntersectSet(heights.MakeSet(1, l.GetHeight()-min(l.GetHeight(), a.uploadLag))), 0).RemoveRanges(a.stored...)
	if a.isBusy || a.bucket.CheckAvailable() != nil {
		return
	}
	isListingNext := a.isListingDue() && !a.hasListingFailed
	a.hasListingFailed = false
	switch failedHeight := a.bucket.failedHeight.Load(); {
	case isListingNext:
		a.listSegments()
	case failedHeight > 0 && a.stored.ContainsRange(heights.Range{First: failedHeight, Last: failedHeight}):
		a.bucket.failedHeight.Store(0)
		a.runSegmentJob(failedHeight, a.bucket.verifySegment, func(heights.Range) {})
	case len(deletable) > 0 && !a.listedAt.IsZero():
		a.runSegmentJob(deletable[0].First, a.bucket.verifyCopy, l.DeleteHeights)
	case len(unstored) > 0:
		a.runSegmentJob(unstored[0].First, a.bucket.storeSegment, a.recordStored)
	default:
		a.postponed = nil
	}
}

// listSegments also verifies one damaged segment again, which an operator or another node may have replaced.
func (a *Archiver) listSegments() {
	var listed, repaired heights.Set
	var number uint64
	hasDamage := len(a.damaged) > 0
	if hasDamage {
		number = a.bucket.FindSegment(a.damaged[a.env.Random().IntN(len(a.damaged))].First)
	}
	startedAt := a.env.Now()
	a.isBusy = true
	a.runWork(func() (err error) {
		listed, err = a.bucket.ListWithVariants(a.bucket.getOwnVariant)
		if hasDamage && a.bucket.verifySegment(number) == nil {
			repaired = heights.Set{a.bucket.GetHeights(number)}
		}
		return err
	}, func(err error) {
		if a.isBusy = false; err != nil {
			a.failures.ReportFailure("cannot list the archive", err)
			a.hasListingFailed = true
			a.startJob()
			return
		}
		a.damaged = a.damaged.IntersectSet(listed).RemoveRanges(repaired...)
		a.recordListing(listed.RemoveRanges(a.damaged...))
		a.listedAt, a.listingDuration = a.env.Now(), a.env.Now().Sub(startedAt)
		a.startJob()
	})
}

func (a *Archiver) recordListing(intact heights.Set) {
	if a.listedAt.IsZero() {
		// The node does not know what the archive held before its start.
		pruned := heights.MakeSet(1, a.store.GetRetentionFloor()-1).RemoveRanges(a.store.GetHeld()...)
		absent := pruned.RemoveRanges(intact...)
		if len(absent) > 0 {
			a.env.Logger().Warn("fetching the old heights that the archive lacks from peers",
				"heights", absent.String())
		}
	}
	a.recordLoss(a.stored.RemoveRanges(intact...), errVanished)
	a.stored = intact
}

func (a *Archiver) recordStored(span heights.Range) {
	a.stored, a.damaged = a.stored.AddRange(span), a.damaged.RemoveRanges(span)
}

// recordDamage makes a segment count as absent, so that it is fetched and stored again.
func (a *Archiver) recordDamage(number uint64, cause error) {
	span := a.bucket.GetHeights(number)
	a.recordLoss(a.stored.IntersectSet(heights.Set{span}), cause)
	a.stored = a.stored.RemoveRanges(span)
	if !errors.Is(cause, objectstore.ErrNotFound) {
		a.damaged = a.damaged.AddRange(span)
	}
}

func (a *Archiver) recordLoss(lost heights.Set, cause error) {
	if len(lost) > 0 {
		a.lostCounter.Add(float64(lost.CountHeights()))
		a.env.Logger().Error("the archive has lost segments", "heights", lost.String(), "error", cause)
	}
}

// runSegmentJob runs job for the segment of height, and passes its heights to onSuccess.
func (a *Archiver) runSegmentJob(height uint64, job func(number uint64) error, onSuccess func(heights.Range)) {
	number := a.bucket.FindSegment(height)
	span := a.bucket.GetHeights(number)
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

// reportFailure logs a failed read or write of height. The segment counts as absent if err shows damage, such as a fork.
func (a *Archiver) reportFailure(height uint64, err error) {
	if errors.Is(err, segments.ErrDamaged) {
		a.recordDamage(a.bucket.FindSegment(height), err)
	}
	a.failures.ReportFailure("cannot store or verify a segment", err)
}

// IsUnknown reports whether the archive is unavailable or has not been listed. a may be nil.
func (a *Archiver) IsUnknown() bool {
	return a != nil && (a.listedAt.IsZero() || a.bucket.CheckAvailable() != nil)
}

// ListAvailableHeights returns the heights that FetchBlocks can be asked for. a may be nil.
func (a *Archiver) ListAvailableHeights() heights.Set {
	if a == nil || a.IsUnknown() {
		return nil
	}
	return a.stored
}

// ListUnarchivedHeights returns the heights, future ones included, that the archive is known to lack. a may be nil.
func (a *Archiver) ListUnarchivedHeights() heights.Set {
	if a == nil || a.listedAt.IsZero() {
		return nil
	}
	return heights.MakeSet(1, blockstore.MaxHeight).RemoveRanges(a.stored...)
}

// FetchBlocks passes to done the verified blocks of span, up to the first that fails.
func (a *Archiver) FetchBlocks(span heights.Range, done func([]*blockstore.Sealed)) {
	var blocks []*blockstore.Sealed
	a.runWork(func() (err error) {
		blocks, err = blockstore.LoadBlocks(span, func(height uint64) (*blockstore.Sealed, error) {
			sealed, _, err := a.bucket.readVerified(height)
			return sealed, err
		})
		return err
	}, func(err error) {
		if err != nil {
			a.reportFailure(span.First+uint64(len(blocks)), err)
		}
		done(blocks)
	})
}

// IsListed reports whether the archive has been listed in this epoch.
func (a *Archiver) IsListed() bool { return !a.listedAt.IsZero() }

// GetStored returns the heights of the segments that are known to be intact, also during an outage. a may be nil.
func (a *Archiver) GetStored() heights.Set {
	if a == nil {
		return nil
	}
	return a.stored
}
