package audit

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/testing/droptraffic"
)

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
