package system

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/mutator"
	"github.com/remint/remint/internal/testing/simulation"
)

const (
	// warmUpDuration has no faults, so that no disk is lost before the network has started.
	warmUpDuration = 1500 * time.Millisecond
	// livenessTimeout exceeds the longest ban, penalty and view timeout of any role.
	livenessTimeout = 3 * time.Minute
	// maxSealGap is twice the time in which executors execute 128 lost heights again at the longest
	// simulated delays.
	maxSealGap = 20 * time.Second
	// collusionDuration lets the samples of a forged result widen to the last stage.
	collusionDuration = 10 * time.Second
)

// Report describes one run.
type Report struct {
	TraceHash uint64
	// RecoveryTime is the virtual time from the end of the faults until liveness was shown.
	RecoveryTime time.Duration
	// FirstSealTime is the part of RecoveryTime before the next seal, and MaxSealGap the longest
	// part without a seal while a transaction had no answer.
	FirstSealTime, MaxSealGap time.Duration
	// BacklogTime is the part before the seal of the height that was finalized when the faults ended.
	BacklogTime time.Duration
	// Counts holds the number of each fault, Byzantine behaviour, decision and kind of progress.
	Counts map[string]int
}

// run is the state of one simulation.
type run struct {
	world     *simulation.World
	random    *rand.Rand
	logger    *slog.Logger
	committee *protocol.Committee
	// secret derives the keys, and config is what all members share.
	secret  protocol.Hash
	config  roles.Config
	changes []approvedChange
	// followerCount is the number of gateways that follow the other one, which are the last.
	followerCount int
	network       simulation.Network
	members       []*member
	// spareFaults is the part of each role's fault bound that no member uses yet.
	spareFaults           [peer.RoleCount]int
	isCollusion, isHealed bool
	// isFaultFree excludes twins and Byzantine members.
	isFaultFree bool
	// size, if not zero, replaces the drawn size of the network.
	size devkeys.Size
	// replaceConsensusMembers, if not nil, changes the drawn faults of that role.
	replaceConsensusMembers func(members []*member)
	// extraEntries extends the genesis state, and chunkTransactions replaces the drawn parameter unless it is 0.
	extraEntries      []state.Entry
	chunkTransactions int
	// genesisRules, if not 0, applies until the first change, which activates the latest rules.
	genesisRules protocol.RulesVersion
	// windowTransactions replaces the window of one batch unless it is 0.
	windowTransactions uint64
	// blockIntervalMs replaces the default block interval unless it is 0.
	blockIntervalMs uint64
	// mutator, if not nil, forges messages of the Byzantine members.
	mutator     *mutator.Mutator
	isReplaying bool
	// wildcardIdentities holds the keys of the Byzantine members, which sign every mutation.
	wildcardIdentities []protocol.Identity
	// workers holds the worker of each executor with the behaviour fieldMutation.
	workers map[peer.ID]*simulation.Node

	filters []*messageFilter
	checker *checker
	client  *client
	report  Report
}

// Run simulates seed and returns the first violation. log, if not nil, receives the faults, the
// messages and the logs of all nodes.
func Run(seed uint64, log io.Writer) (Report, error) {
	return runScenario(seed, log, (*run).runPhases, withFollowers(seed))
}

// runScenario starts the network of seed and passes it to scenario.
func runScenario(seed uint64, log io.Writer, scenario func(*run) error, options ...func(*run)) (report Report, err error) {
	r := &run{random: rand.New(rand.NewPCG(seed, 1)), report: Report{Counts: map[string]int{}}}
	r.createWorld(seed, log)
	for _, applyOption := range options {
		applyOption(r)
	}
	startedAt := r.world.Now()
	defer func() {
		if r.mutator != nil {
			setWildcardKeys(nil)
		}
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
		if err != nil {
			err = fmt.Errorf("seed %d at %s: %w", seed, r.world.Now().Sub(startedAt), err)
		}
		r.report.TraceHash = r.world.TraceHash()
		report = r.report
	}()
	if err := r.startMembers(seed); err != nil {
		return report, err
	}
	return report, scenario(r)
}

func (r *run) createWorld(seed uint64, log io.Writer) {
	r.logger = slog.New(slog.DiscardHandler)
	if log != nil {
		r.logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.String(slog.TimeKey, r.world.Now().Format("04:05.000"))
			}
			return attribute
		}}))
	}
	// The longest delay exceeds the block interval, so that several views are pending and nodes delegate them.
	delay := pickOne(r.random, time.Millisecond, 10*time.Millisecond, 40*time.Millisecond, 80*time.Millisecond)
	r.network = simulation.Network{Delay: delay, Jitter: delay / 2}
	r.world = simulation.NewWorld(seed, simulation.Options{
		Network: r.network, Logger: r.logger,
		MaxWorkDelay: pickOne(r.random, time.Millisecond, 20*time.Millisecond),
		MaxSyncDelay: pickOne(r.random, time.Millisecond, 40*time.Millisecond),
	})
	r.world.SetFilter(r.allowMessage)
}

func (r *run) runPhases() error {
	r.checker.finalizations = newFinalizationRecord()
	faultDuration := r.drawDuration(2*time.Second, 6*time.Second)
	if r.isCollusion {
		faultDuration = collusionDuration
	} else if r.random.IntN(25) == 0 {
		faultDuration *= 6 // Long enough for catch-ups, pruning and the expiry of batches.
	}
	r.client = startClient(r, warmUpDuration+faultDuration)
	r.scheduleFaults(warmUpDuration, faultDuration)
	if _, err := r.runUntil(func() bool { return false }, warmUpDuration+faultDuration); err != nil {
		return err
	}
	if !r.isCollusion {
		if err := r.checkLiveness(); err != nil {
			return err
		}
		if gap := r.report.MaxSealGap; gap > maxSealGap {
			return fmt.Errorf("slow recovery: MaxSealGap=%s after the faults ended, expected at most %s", gap, maxSealGap)
		}
	}
	r.countByzantineFaults()
	if !r.isCollusion {
		if err := r.checkRestart(); err != nil {
			return err
		}
	}
	r.checker.checkVoids()
	return r.checker.err
}

// runUntil runs until condition holds, timeout elapses or safety is violated.
func (r *run) runUntil(condition func() bool, timeout time.Duration) (isSatisfied bool, err error) {
	isSatisfied = r.world.RunUntil(func() bool {
		if err := r.world.Err(); err != nil {
			if r.world.ClearErr(); !errors.Is(err, simulation.ErrDiskFull) && !errors.Is(err, errByzantineStop) {
				r.checker.reportViolation("node failure: %w", err)
			} else if r.isHealed {
				// A write that failed off the loop can stop its node after the fault has ended.
				r.restartStopped()
			}
		}
		return r.checker.err != nil || condition()
	}, timeout)
	return isSatisfied, r.checker.err
}

// checkLiveness waits for the answers to all transactions, new ones included, and for every honest
// node to reach the height of the last answer.
func (r *run) checkLiveness() error {
	r.logger.Info("all faults have ended")
	healedAt := r.world.Now()
	r.isHealed = true
	r.restartStopped()
	r.pauseReplayingMembers()
	r.client.submitUnusedNonce()
	recordSeals := r.startSealTiming()
	isAnswered, err := r.runUntil(func() bool {
		recordSeals()
		return r.client.pendingCount == 0
	}, livenessTimeout)
	if err != nil {
		return err
	}
	if !isAnswered {
		return fmt.Errorf("liveness: %d transactions have no answer: %s", r.client.pendingCount, r.describeMembers())
	}
	sealedHeight := r.checker.getSealedHeight()
	for _, m := range r.members {
		hasCaughtUp, err := r.runUntil(func() bool {
			height, tracksSeals := m.getSealedHeight()
			hasEpoch := m.committee.Epoch == r.checker.committee.Epoch && m.role != nil
			return m.isTwin || m.behavior != "" || !r.isCurrent(m) || hasEpoch && (!tracksSeals || height >= sealedHeight)
		}, livenessTimeout)
		if err != nil {
			return err
		}
		if !hasCaughtUp {
			return fmt.Errorf("liveness: %s is below sealed height %d: %s", m.ID(), sealedHeight, r.describeMembers())
		}
	}
	r.report.RecoveryTime = r.world.Now().Sub(healedAt)
	return nil
}

// startSealTiming returns a function that updates the report's seal times after each event.
func (r *run) startSealTiming() (recordSeals func()) {
	startedAt, sealedAt := r.world.Now(), r.world.Now()
	sealedHeight, backlogHeight := r.checker.getSealedHeight(), uint64(len(r.checker.chain)-1)
	return func() {
		if r.checker.getSealedHeight() == sealedHeight {
			return
		}
		now, report := r.world.Now(), &r.report
		report.FirstSealTime = cmp.Or(report.FirstSealTime, now.Sub(startedAt))
		report.MaxSealGap = max(report.MaxSealGap, now.Sub(sealedAt))
		if sealedHeight < backlogHeight {
			report.BacklogTime = now.Sub(startedAt)
		}
		sealedHeight, sealedAt = r.checker.getSealedHeight(), now
	}
}

func pickOne[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func (r *run) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(r.random.Int64N(int64(high-low)+1))
}
