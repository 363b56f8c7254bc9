package outsideseal

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// headInterval is the time between a node's reads of its archive's head.
	headInterval = time.Second
	// reportInterval is the time between a gateway's reports, which begin after stalledTickCount intervals without a seal.
	reportInterval   = 250 * time.Millisecond
	stalledTickCount = 3
)

// Ledger is the sealed chain of an executor or a gateway. Its methods are those of replica.Replica, and safe for concurrent use.
type Ledger interface {
	GetSeal() protocol.Seal
	GetLocalHead(height uint64) (*protocol.SealedBlock, error)
	GetResultID(height uint64) (protocol.Hash, error)
}

// readEvidence blocks, and returns that of seal as far as the disk of ledger has the blocks. A snapshot has skipped some.
func readEvidence(ledger Ledger, seal protocol.Seal) evidence {
	getBlock := func(height uint64) *protocol.SealedBlock {
		if block, err := ledger.GetLocalHead(height); err == nil {
			return block
		}
		return nil
	}
	if block := getBlock(seal.Header.Height); block != nil {
		return collectEvidence(block, getBlock)
	}
	return evidence{Seal: seal}
}

// ReporterConfig configures a Reporter. Its functions run on the loop.
type ReporterConfig struct {
	Committee *protocol.Committee
	// Archive may be nil.
	Archive *segments.Archive
	// GetLedger returns nil while the node has none.
	GetLedger func() Ledger
}

// Reporter is the part of an executor's or gateway's process that keeps the head of its archive, and reports seals.
type Reporter struct {
	env    node.Env
	config ReporterConfig
	// archived holds the seals of the last successful read, and isUnread is that of archiveReport.
	archived evidenceList
	isUnread bool
}

// StartReporter takes the Env of the process.
func StartReporter(env node.Env, config ReporterConfig) *Reporter {
	r := &Reporter{env: env, config: config, isUnread: config.Archive != nil}
	if config.Archive != nil {
		failureLog := &rate.Sometimes{Interval: time.Minute}
		r.updateHead(&headKeeper{archive: config.Archive, committee: config.Committee}, failureLog)
	}
	return r
}

func (r *Reporter) updateHead(keeper *headKeeper, failureLog *rate.Sometimes) {
	logFailure := func(err error) {
		failureLog.Do(func() { r.env.Logger().Warn("keep the latest seal in the archive", "error", err) })
	}
	var seals evidenceList
	var err error
	r.env.Go(func() { seals, err = keeper.readSeals() }, func() {
		repeatUpdate := func() { r.env.After(headInterval, func() { r.updateHead(keeper, failureLog) }) }
		if r.isUnread = err != nil; r.isUnread {
			logFailure(err)
			repeatUpdate()
			return
		}
		r.archived = seals
		ledger := r.config.GetLedger()
		if ledger == nil {
			repeatUpdate()
			return
		}
		r.env.Go(func() { err = keeper.raiseHead(ledger) }, func() {
			if err != nil {
				logFailure(err)
			}
			repeatUpdate()
		})
	})
}

// AnswerRequests makes an executor answer the consensus nodes of the epoch of epochEnv.
func (r *Reporter) AnswerRequests(epochEnv node.Env) {
	node.Handle(epochEnv, func(sender peer.ID, request *reviewRequest) {
		epochEnv.Send(&archiveReport{Nonce: request.Nonce, IsUnread: r.isUnread, Seals: r.archived}, sender)
	}, peer.Consensus)
}

// ReportStalls makes a gateway send its seals to the result of listConsensusNodes whenever sealing stands still.
func (r *Reporter) ReportStalls(listConsensusNodes func() []peer.ID) {
	var previousHeight uint64
	// A gateway's start may be part of the network's, so it reports at once.
	tickCount, isReading := stalledTickCount, false
	node.Repeat(r.env, reportInterval, func() {
		var seal protocol.Seal
		ledger := r.config.GetLedger()
		if ledger != nil {
			seal = ledger.GetSeal()
		}
		if tickCount++; previousHeight > 0 && seal.Header.Height != previousHeight {
			tickCount = 0
		}
		if previousHeight = seal.Header.Height; tickCount < stalledTickCount || isReading || previousHeight == 0 && len(r.archived) == 0 {
			return
		}
		isReading = true
		report := &gatewayReport{Archived: r.archived}
		r.env.Go(func() {
			if seal.Header.Height > 0 {
				report.State = new(readEvidence(ledger, seal))
			}
			for len(wire.Encode(report)) > maxGatewayReportBytes {
				report.Archived = report.Archived[:len(report.Archived)-1]
			}
		}, func() {
			isReading = false
			r.env.Send(report, listConsensusNodes()...)
		})
	})
}
