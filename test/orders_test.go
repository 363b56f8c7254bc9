//go:build linux

package test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOffersAndAuctionsInTracesAndTheWallet(t *testing.T) {
	n := startNetwork(t, small, nil)
	runLine := func(line string) string {
		return string(runCommand(t, append(strings.Fields(line), "--dir", n.directory)...))
	}
	const farEnd = `"end_time_ms":4000000000000`
	n.runStages(`
		ok                        "op":"create_drop","account":10,"drop":1,"supply":2,"price":100,"limit":0,"royalty_bps":1000
		ok                        "op":"make_offer","account":11,"offer":1,"drop":0,"price":40,`+farEnd+`
		failed:insufficient_funds "op":"make_offer","account":12,"offer":9,"drop":0,"price":2000000,`+farEnd+`
	`, `
		ok                        "op":"buy_drop","account":13,"drop":1
		ok                        "op":"make_offer","account":12,"offer":1,"drop":1,"serial":0,"price":50,"copies":3,`+farEnd+`
		failed:offer_exists       "op":"make_offer","account":11,"offer":1,"drop":1,"price":40,`+farEnd+`
		failed:not_buyer          "op":"cancel_offer","account":12,"buyer":11,"offer":1
	`)
	require.Contains(t, runLine("wallet offers 1 0"), "buyer=12 offer=1 drop=1 serial=0 price=50 end_time_ms=4000000000000 status=open")
	require.Contains(t, runLine("get offer 11 1 --json"), `"serial":null,"price":40`)
	n.runStages(`
		ok                        "op":"accept_offer","account":13,"buyer":12,"offer":1,"drop":1,"serial":0,"min_price":50
		ok                        "op":"cancel_offer","account":11,"buyer":11,"offer":1
	`)
	require.Contains(t, runLine("get offer 11 1 --json"), `"value":null`)

	endTimeMs := time.Now().Add(10 * time.Second).UnixMilli()
	n.runStages(`ok "op":"create_auction","account":12,"drop":1,"serial":0,"price":60,"end_time_ms":`+fmt.Sprint(endTimeMs),
		`ok "op":"place_bid","account":14,"drop":1,"serial":0,"amount":60`, `
		ok                        "op":"place_bid","account":15,"drop":1,"serial":0,"amount":70
		failed:bid_too_low        "op":"place_bid","account":16,"drop":1,"serial":0,"amount":60
		failed:auction_open       "op":"settle_auction","account":16,"drop":1,"serial":0
		failed:in_auction         "op":"transfer_item","account":12,"drop":1,"serial":0,"to":16
	`)
	require.Contains(t, runLine("wallet orders 15"), "bid: drop=1 serial=0 seller=12 price=60 bidder=15 bid=70")
	require.Contains(t, runLine("wallet history 14"), "escrow=70 owner=15 refund=60 outbid=14")
	n.waitUntil("the auction has ended", func() bool { return strings.Contains(runLine("get auction 1 0 --json"), `"status":"ended"`) })
	n.runStages(`ok "op":"settle_auction","account":16,"drop":1,"serial":0`)
	require.Contains(t, runLine("wallet history 15"), "paid=70 seller=12 royalty=7")

	export := runLine("export")
	for _, sale := range [][4]int{{13, 10, 100, 0}, {12, 13, 50, 5}, {15, 12, 70, 7}} {
		require.Contains(t, export, fmt.Sprintf(`"sale":{"buyer":%d,"seller":%d,"price":%d,"royalty":%d`, sale[0], sale[1], sale[2], sale[3]))
	}
	// An export that begins after the creation of a drop reads that drop.
	purchaseHeight := regexp.MustCompile(`"height":(\d+).*"buy_drop"`).FindStringSubmatch(export)[1]
	require.True(t, strings.HasSuffix(export, runLine("export --from "+purchaseHeight)))
	n.checkPromises()

	// The wallet binds a bid to the current auction.
	endTimeMs = time.Now().Add(time.Hour).UnixMilli()
	runLine(fmt.Sprintf("wallet create-auction --dev-account 15 --drop 1 --serial 0 --price 60 --end-time-ms %d", endTimeMs))
	require.Contains(t, runLine("wallet place-bid --dev-account 14 --drop 1 --serial 0 --amount 60"), fmt.Sprintf("end_time_ms=%d escrow=60", endTimeMs))
}
