package outsideseal

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// headInterval is the time between a node's reads of its archive's head.
	headInterval = time.Second
	// reportInterval is the time between a gateway's reports, which begin after stalledTickCount intervals without a seal.
	reportInterval   = 250 * time.Millisecond
	stalledTickCount = 3
)

// ReporterConfig configures a Reporter. Its functions run on the loop.
type ReporterConfig struct {
	Committee *protocol.Committee
	// Archive may be nil.
	Archive *segments.Archive
	// GetSeal returns the seal of the node's state, or nil while it has none.
	GetSeal func() *protocol.Seal
}

// Reporter is the part of an executor's or gateway's process that keeps the head of its archive, and reports seals.
type Reporter struct {
	env    node.Env
	config ReporterConfig
	// archived is the latest seal of the last successful read, or nil, and isUnread is that of archiveReport.
	archived *protocol.Seal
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
	var latest *protocol.Seal
	var err error
	r.env.Go(func() { latest, err = keeper.readLatestSeal() }, func() {
		repeatUpdate := func() { r.env.After(headInterval, func() { r.updateHead(keeper, failureLog) }) }
		if r.isUnread = err != nil; r.isUnread {
			logFailure(err)
			repeatUpdate()
			return
		}
		r.archived = latest
		own := r.config.GetSeal()
		r.env.Go(func() { err = keeper.raiseHead(own) }, func() {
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
		epochEnv.Send(&archiveReport{Nonce: request.Nonce, IsUnread: r.isUnread, Seal: r.archived}, sender)
	}, peer.Consensus)
}

// ReportStalls makes a gateway send its seals to the result of listConsensusNodes whenever sealing stands still.
func (r *Reporter) ReportStalls(listConsensusNodes func() []peer.ID) {
	var previous *protocol.Seal
	// A gateway's start may be part of the network's, so it reports at once.
	tickCount := stalledTickCount
	node.Repeat(r.env, reportInterval, func() {
		seal := r.config.GetSeal()
		if tickCount++; previous != nil && seal != nil && seal.Header.Height != previous.Header.Height {
			tickCount = 0
		}
		if previous = seal; tickCount >= stalledTickCount && (seal != nil || r.archived != nil) {
			r.env.Send(&gatewayReport{State: seal, Archived: r.archived}, listConsensusNodes()...)
		}
	})
}
