package audit

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/tool/history"
)

func TestPacksInAtomicTransactionsMatchTheModel(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "export.jsonl"), filepath.Join(t.TempDir(), "reads.jsonl")}
	var all []byte
	for seed := range uint64(8) {
		export, reads := exportWrappedTraffic(t, seed, func(g *droptraffic.Generator, timeMs uint64) (uint64, market.Operation) {
			g.PackShare = 1
			return g.DrawOperation(timeMs)
		})
		require.NoError(t, os.WriteFile(paths[0], export, 0o600))
		require.NoError(t, os.WriteFile(paths[1], reads, 0o600))
		genesis := history.Genesis{AccountCount: droptraffic.AccountCount, RulesVersion: uint64(protocol.LatestRules), Fee: 1}
		report, err := history.Check(genesis, paths[:1], paths[1:])
		require.NoError(t, err)
		require.Zero(t, report.ViolationCount, "seed=%d: %+v", seed, report)
		all = append(all, export...)
	}
	for _, pattern := range []string{`open_pack.*"atomic","status":"ok"`, `deliver_pack.*"atomic","status":"ok"`, `"failed_operation":2.*open_pack`} {
		require.True(t, regexp.MustCompile(pattern).Match(all), "no atomic transaction matches %s", pattern)
	}
}

func TestPackTrafficMatchesTheModel(t *testing.T) {
	var all []byte
	delivery := regexp.MustCompile(`("contents":\[\{"drop":\d+,"serial":)(.*"status":"ok")`)
	for seed := range uint64(8) {
		export := exportDropTraffic(t, seed, 0.9)
		report := checkExport(t, droptraffic.AccountCount, export)
		require.Zero(t, report.ViolationCount, "seed=%d: %+v", seed, report)
		withOtherSerials := delivery.ReplaceAll(export, []byte("${1}1${2}"))
		require.NotZero(t, checkExport(t, droptraffic.AccountCount, withOtherSerials).ViolationCount, "seed=%d", seed)
		all = append(all, export...)
	}
	for code := market.CodePackExists; code <= market.CodePackTermsRequired; code++ {
		isProduced := bytes.Contains(all, []byte(market.GetCodeName(code)))
		require.True(t, isProduced || code == market.CodeTooManyEditions, "no seed produced code %s", market.GetCodeName(code))
	}
}
