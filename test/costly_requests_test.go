//go:build linux

package test

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "github.com/remint/remint/api/remint/v1" // It registers the methods.
	"github.com/remint/remint/internal/ledger/state"
)

var costlyDuration = flag.Duration("costly-requests", 0, "run the benchmark TestCostlyRequests, with this `DURATION` for each row")

const (
	costlyAccountCount = 20_000
	// costlyOwner has bought and listed costlyItemCount items of costlyDrop, and has made as many offers.
	costlyOwner, costlyDrop, costlyItemCount = 2, 7, 2000
)

// costlyRequest is the JSON request of a method.
type costlyRequest struct{ method, variant, body string }

// TestCostlyRequests is a benchmark. It prints what the costliest request of each method does to a gateway with 4 cores and
// the budgets of 6 GiB, and to its other clients.
func TestCostlyRequests(t *testing.T) {
	if *costlyDuration == 0 {
		t.Skip("it needs -costly-requests")
	}
	for _, storage := range []string{"disk", "archive"} {
		t.Run(storage, func(t *testing.T) {
			n := startNetwork(t, topology{"collector=4 consensus=4 verifier=4 gateway=1", 4, 4, 1}, nil,
				"--accounts", fmt.Sprint(costlyAccountCount), "--block-interval-ms", "100")
			config := map[string]any{"client_memory_mib": 1536, "state_cache_mib": 2304}
			if storage == "archive" {
				config["archive"] = map[string]any{"directory": t.TempDir(), "segment_heights": segmentHeights}
				config["retained_heights"], config["prefer_snapshot"] = retainedHeights, true
			}
			n.updateConfigs(config, "gateway-0")
			n.killNodes("gateway-0")
			n.adaptCommand = func(_ string, command *exec.Cmd) { command.Env = append(command.Environ(), "GOMAXPROCS=4") }
			n.startUntilReadyz("gateway-0")
			requests, loadedHeight := n.prepareCostlyRequests()
			n.startLoad(20)
			if storage == "archive" {
				n.waitForMetric("remint_replica_sealed_height", float64(max(loadedHeight+2*retainedHeights, snapshotHeight)), "gateway-0")
				n.waitUntil("the archive catches up", func() bool { return n.sumMetric("remint_archive_unindexed_heights", "gateway-0") < 2*segmentHeights })
				n.rebuildNodes("gateway-0")
				n.waitForMetric("remint_replica_first_height", float64(loadedHeight), "gateway-0")
			}
			fmt.Printf("%s\trequest\tclients\t%s\n", storage, floodResultHeader)
			for _, request := range requests {
				t.Run(request.method[strings.IndexByte(request.method, '/')+1:]+request.variant, func(t *testing.T) {
					for _, clients := range []floodClients{{}, {1, 64, false}, {16, 8, false}, {16, 64, true}} {
						result := n.measureFlood(request, clients, *costlyDuration)
						fmt.Printf("%s\t%s%s\t%s\t%s\n", storage, request.method, request.variant, clients, result)
					}
					n.requireNoExit()
				})
			}
		})
	}
}

// prepareCostlyRequests fills the ledger up to loadedHeight, and returns at least one request for each method of the API.
func (n *network) prepareCostlyRequests() (requests []costlyRequest, loadedHeight int) {
	n.runTrace([]traceLine{{"at_ms": 0, "account": 1, "op": "create_drop", "drop": costlyDrop, "supply": costlyItemCount, "price": 1, "limit": 0, "royalty_bps": 250}})
	emptyHeight := n.getStatus().SealedHeight
	for _, makeLine := range []func(serial int) traceLine{
		func(int) traceLine { return traceLine{"op": "buy_drop", "max_price": 1} },
		func(serial int) traceLine { return traceLine{"op": "list_item", "serial": serial, "price": 100} },
		func(serial int) traceLine {
			return traceLine{"op": "make_offer", "offer": serial + 1, "price": 50, "end_time_ms": time.Now().Add(time.Hour).UnixMilli()}
		},
	} {
		var lines []traceLine
		for serial := range costlyItemCount {
			line := makeLine(serial)
			line["at_ms"], line["account"], line["drop"] = 2*serial, costlyOwner, costlyDrop
			lines = append(lines, line)
		}
		n.runTrace(lines, "--retry-overloaded")
	}
	n.runClientCommand("load", "--dir", n.directory, "--workload", "uniform", "--rate", "2000", "--duration", "10s", "--retry-overloaded")
	cartHeight := n.getStatus().SealedHeight
	n.runClientCommand("load", "--dir", n.directory, "--workload", "carts", "--rate", "500", "--duration", "5s", "--retry-overloaded")
	loadedHeight = n.getStatus().SealedHeight

	busyHeight, transactions, id := n.collectTransactions(cartHeight)
	var queries []string
	for _, account := range rand.New(rand.NewPCG(1, 1)).Perm(costlyAccountCount)[:1024] {
		queries = append(queries, fmt.Sprintf(`{"account":%d}`, account))
	}
	encodeBytes := func(value byte, count int) string {
		return base64.StdEncoding.EncodeToString(slices.Repeat([]byte{value}, count))
	}
	addRequest := func(method, variant, format string, arguments ...any) {
		requests = append(requests, costlyRequest{method, variant, "{" + fmt.Sprintf(format, arguments...) + "}"})
	}
	const page, history = `"page":{"limit":256}`, `"page":{"limit":256},"withReceipts":true,"ancestry":{}`
	addRequest("LedgerService/Submit", "", `"transactions":["%s"]`, strings.Join(transactions, `","`))
	addRequest("LedgerService/GetReceipt", "", `"transactionId":%q`, id)
	addRequest("LedgerService/Read", "", `"queries":[%s]`, strings.Join(queries, ","))
	addRequest("LedgerService/Read", ",past", `"height":1,"queries":[%s]`, strings.Join(queries, ","))
	addRequest("LedgerService/ProveLatest", "", `"queries":[%s]`, strings.Join(queries, ","))
	addRequest("LedgerService/ProveRange", "", `"startKey":%q,"endKey":%q`, encodeBytes(0, state.KeySize), encodeBytes(0xff, state.KeySize))
	addRequest("LedgerService/ProveTime", "", `"challenge":%q`, encodeBytes(1, 32))
	addRequest("LedgerService/GetStatus", "", "")
	addRequest("LedgerService/StreamBlocks", "", `"fromHeight":%d,"toHeight":%d`, emptyHeight, loadedHeight)
	addRequest("LedgerService/GetChunkData", "", `"height":%d`, busyHeight)
	addRequest("LedgerService/GetTransition", "", `"epoch":1`)
	addRequest("StorefrontService/ListItems", "", `"account":%d,%s,"withProofs":true,"withCompleteness":true,"ancestry":{}`, costlyOwner, page)
	addRequest("StorefrontService/ListItems", ",past", `"account":%d,%s,"withProofs":true,"withCompleteness":true,"height":%d`, costlyOwner, page, emptyHeight)
	addRequest("StorefrontService/ListListings", "", `"drop":%d,%s,"withProofs":true`, costlyDrop, page)
	addRequest("StorefrontService/AssignListing", "", `"drop":%d,"height":%d`, costlyDrop, busyHeight)
	addRequest("StorefrontService/ListOffers", "", `"drop":%d,%s,"withProofs":true`, costlyDrop, page)
	addRequest("StorefrontService/ListOrders", "", `"account":%d,%s,"withProofs":true`, costlyOwner, page)
	addRequest("StorefrontService/ListDrops", "", page)
	addRequest("StorefrontService/ListKeyAccounts", "", `"key":%q,%s`, encodeBytes(1, 32), page)
	addRequest("StorefrontService/ListTransactions", "", `"account":%d,%s,"withEarnings":true,"withCompleteness":true`, costlyOwner, history)
	addRequest("StorefrontService/ListItemHistory", "", `"drop":%d,%s,"withCompleteness":true`, costlyDrop, history)
	addRequest("StorefrontService/ListSales", "", `"drop":%d,%s`, costlyDrop, history)
	addRequest("StorefrontService/ListPayouts", "", `"account":1,%s,"ancestry":{}`, page)
	addRequest("StorefrontService/GetTransaction", "", `"transactionId":%q`, id)
	addRequest("StorefrontService/StreamEvents", "", `"cursor":"%d","withReceipts":true,"ancestry":{}`, cartHeight)
	addRequest("StorefrontService/StreamEvents", ",filtered", `"cursor":"0","account":%d`, 1<<40)
	addRequest("ExplorerService/GetGenesis", "", "")
	addRequest("ExplorerService/GetPipeline", "", "")
	addRequest("ExplorerService/ListHeights", "", `"page":{"limit":256,"cursor":"%d"}`, loadedHeight)
	addRequest("ExplorerService/GetHeight", "", `"height":%d`, busyHeight)
	addRequest("ExplorerService/ListChunkEvents", "", `"height":%d`, busyHeight)
	addRequest("ExplorerService/ListDecisions", "", page)
	requireEveryMethod(n.T, requests)
	return requests, loadedHeight
}

// collectTransactions returns, in base64, 1,024 transactions from lastHeight down and the ID of one. busyHeight has the largest
// first chunk among their heights.
func (n *network) collectTransactions(lastHeight int) (busyHeight int, transactions []string, id string) {
	for height, maxCount := lastHeight, 0; height > 0 && len(transactions) < 1024; height-- {
		var chunk struct {
			Events []struct{ Transaction, TransactionID string }
		}
		require.NoError(n.T, json.Unmarshal([]byte(n.callAPI(0, "ExplorerService/ListChunkEvents", fmt.Sprintf(`{"height":%d}`, height))), &chunk))
		for _, event := range chunk.Events {
			transactions, id = append(transactions, event.Transaction), event.TransactionID
		}
		if len(chunk.Events) > maxCount {
			busyHeight, maxCount = height, len(chunk.Events)
		}
	}
	return busyHeight, transactions[:min(len(transactions), 1024)], id
}

func requireEveryMethod(t *testing.T, requests []costlyRequest) {
	protoregistry.GlobalFiles.RangeFilesByPackage("remint.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				method := fmt.Sprintf("%s/%s", service.Name(), service.Methods().Get(index).Name())
				require.True(t, slices.ContainsFunc(requests, func(r costlyRequest) bool { return r.method == method }), "%s has no request", method)
			}
		}
		return true
	})
}
