package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallScenario is a ledger that seals at every tick, one gateway with an open stream, and another gateway.
type stallScenario struct {
	// isBusy opens a stream at every tick. Otherwise only keep-alives and probes cause messages.
	isBusy bool
	// The faults apply from faultTime for faultDuration.
	isSilent, isCutOff, isLedgerStalled, isOtherDown bool
	faultDuration                                    time.Duration
	// lag delays each seal at the gateway.
	lag time.Duration
}

const faultTime = time.Second

// run returns the detector's failure with its time after faultTime, and the number of rounds of probes.
func (s stallScenario) run() (elapsed time.Duration, roundCount int, failure error) {
	limits := stallLimits{
		silence: 285 * time.Millisecond, maxSilence: 1110 * time.Millisecond,
		lag: 285 * time.Millisecond, maxProbeInterval: 2 * time.Second,
	}
	isFaulty := func(now time.Duration) bool { return now > faultTime && now <= faultTime+s.faultDuration }
	getHeight := func(now time.Duration, isStopped bool) uint64 {
		if isStopped && isFaulty(now) {
			now = faultTime
		}
		return uint64(max(now, 0)/stallTickInterval) + 1
	}
	var detector stallDetector
	var verifiedHeight uint64
	detector.openStream()
	for now := time.Duration(0); now < 20*time.Second; now += stallTickInterval {
		if s.isBusy {
			detector.openStream()
		}
		verdict := detector.advanceClock(limits, verifiedHeight)
		if verdict.failure != nil {
			return now - faultTime, roundCount, verdict.failure
		}
		isProbed := verdict.probeCount > 0
		if (s.isBusy || isProbed || now%keepAliveInterval == 0) && (!s.isSilent || !isFaulty(now)) {
			detector.recordMessage(getHeight(now-s.lag, s.isCutOff || s.isLedgerStalled))
		}
		if isProbed {
			roundCount++
		}
		if (isProbed || s.isBusy) && !s.isOtherDown {
			verifiedHeight = getHeight(now, s.isLedgerStalled)
		}
		if isProbed && !s.isOtherDown {
			detector.recordWitness()
		}
	}
	return 0, roundCount, nil
}

func TestStallDetectorLeavesAFailedGateway(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		scenario   stallScenario
		expected   error
		maxElapsed time.Duration
	}{
		"silent, busy client": {stallScenario{isBusy: true, isSilent: true}, errSilent, 650 * ms},
		"silent, one stream":  {stallScenario{isSilent: true}, errSilent, 1150 * ms},
		"silent, stalled ledger": {
			stallScenario{isBusy: true, isSilent: true, isLedgerStalled: true}, errSilent, 650 * ms,
		},
		"silent, no witness": {
			stallScenario{isBusy: true, isSilent: true, isOtherDown: true}, errSilent, 1200 * ms,
		},
		"cut off, busy client": {stallScenario{isBusy: true, isCutOff: true}, errCutOff, 700 * ms},
		"cut off, one stream":  {stallScenario{isCutOff: true}, errCutOff, 1000 * ms},
	} {
		test.scenario.faultDuration = time.Hour
		elapsed, _, failure := test.scenario.run()
		require.Equal(t, test.expected, failure, name)
		require.LessOrEqual(t, elapsed, test.maxElapsed, name)
	}
}

func TestStallDetectorKeepsAWorkingGateway(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		scenario      stallScenario
		maxRoundCount int
	}{
		"healthy":         {stallScenario{}, 0},
		"short pause":     {stallScenario{isSilent: true, faultDuration: 450 * ms}, 1},
		"stalled ledger":  {stallScenario{isLedgerStalled: true, faultDuration: 10 * time.Second}, 8},
		"late after that": {stallScenario{isLedgerStalled: true, faultDuration: time.Second, lag: 200 * ms}, 3},
	} {
		for _, test.scenario.isBusy = range []bool{false, true} {
			_, roundCount, failure := test.scenario.run()
			require.NoError(t, failure, name)
			require.LessOrEqual(t, roundCount, test.maxRoundCount, name)
		}
	}
}
