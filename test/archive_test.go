//go:build linux

package test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const segmentHeights, retainedHeights = 8, 48

// callAPI returns the JSON response or error of a unary method of the gateway with gatewayIndex.
func (n *network) callAPI(gatewayIndex int, method, request string) string {
	n.Helper()
	response, err := monitorClient.Post(n.Gateways[gatewayIndex]+"/remint.v1."+method, "application/json", strings.NewReader(request))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(n.T, err)
	return string(body)
}

func (n *network) getReceipt(gatewayIndex int, id []byte) string {
	return n.callAPI(gatewayIndex, "LedgerService/GetReceipt", fmt.Sprintf(`{"transactionId": %q}`, base64.StdEncoding.EncodeToString(id)))
}

// getFirstTransaction returns the ID and the height of the first executed transaction.
func (n *network) getFirstTransaction() (id []byte, height int) {
	for line := range bytes.Lines(runCommand(n.T, "export", "--dir", n.directory)) {
		record := decodeJSON[struct {
			ID, Status string
			Height     int
		}](n.T, line)
		if id, err := hex.DecodeString(record.ID); err == nil && record.Status == "ok" {
			return id, record.Height
		}
	}
	n.Fatal("the export has no executed transaction")
	return nil, 0
}

func TestArchiveReplacesLocalHistory(t *testing.T) {
	runWithEachArchive(t, func(t *testing.T, startArchive func(*testing.T) archiveServer) {
		n := startNetwork(t, small, nil, "--block-interval-ms", "100")
		archive, replicas := startArchive(t), n.listNodes("executor", "gateway")
		archive.config["segment_heights"] = segmentHeights
		n.updateConfigs(map[string]any{"archive": archive.config, "retained_heights": retainedHeights, "prefer_snapshot": true}, replicas...)
		n.killNodes(replicas...)
		n.startUntilReadyz(replicas...)
		n.startLoad(defaultRate)
		n.requireSealing()
		id, height := n.getFirstTransaction()
		receipt := n.getReceipt(0, id)

		n.waitForStatus("a snapshot is due", func(status networkStatus) bool { return status.SealedHeight > height+snapshotHeight })
		n.waitUntil("the archive catches up", func() bool { return n.sumMetric("remint_archive_unindexed_heights", "gateway-0") < 2*segmentHeights })
		n.rebuildNodes("executor-0")
		// Only the outage may delay the deletion, so the rebuilt gateway must hold two segments below its checkpoint. After
		// a slow rebuild, it has deleted those already.
		const firstHeightMetric, checkpointMetric = "remint_replica_first_height", "remint_state_checkpoint_height"
		var firstHeight float64
		n.waitUntil("a rebuild leaves segments to delete", func() bool {
			n.rebuildNodes("gateway-1")
			n.waitForMetric(checkpointMetric, 0, "gateway-1")
			archive.stop()
			firstHeight = n.sumMetric(firstHeightMetric, "gateway-1")
			hasSegments := n.sumMetric(checkpointMetric, "gateway-1") >= firstHeight+2*segmentHeights
			if !hasSegments {
				archive.restart()
			}
			return hasSegments
		})
		n.waitForMetric("remint_replica_sealed_height", firstHeight+2*retainedHeights, "gateway-1")
		if later := n.sumMetric(firstHeightMetric, "gateway-1"); firstHeight <= float64(height+segmentHeights) || later > firstHeight+segmentHeights {
			t.Fatalf("the first height went from %v to %v, expected one well above %d and at most the deletion in progress", firstHeight, later, height)
		}
		archive.restart()
		n.waitForMetric(firstHeightMetric, firstHeight+segmentHeights, "gateway-1")
		n.waitUntil("the gateway proves an absence", func() bool { return strings.Contains(n.getReceipt(1, make([]byte, len(id))), "not_found") })
		if actual := n.getReceipt(1, id); actual != receipt {
			t.Errorf("the receipt from the archive is %s, expected %s", actual, receipt)
		}
		n.checkPromisesAllowingRefusals()
		audit := []string{"audit", "--dir", n.directory, "--gateway", n.Gateways[1]}
		runCommand(t, audit...)
		if n.sumMetric("remint_store_bytes", "gateway-1") == 0 || n.sumMetric("remint_disk_available_bytes", "gateway-1") == 0 {
			t.Error("the gateway reports no store size or no free space")
		}

		root := decodeJSON[struct{ GenesisHash []byte }](t, []byte(n.callAPI(1, "LedgerService/GetStatus", "{}")))
		name := listObjects(t, archive, fmt.Sprintf("%x/v1-%d/blocks", root.GenesisHash, segmentHeights))[(height-1)/segmentHeights]
		original, err := archive.ReadSuffix(name, 1<<20)
		require.NoError(t, err)
		altered := slices.Clone(original)
		altered[len(altered)/2] ^= 1
		for expected, damage := range map[string]func() error{
			"does not exist": func() error { return archive.deleteObject(name) },
			"is truncated":   func() error { return writeObject(archive, name, original[:len(original)/2], nil) },
			"is altered":     func() error { return writeObject(archive, name, altered, nil) },
		} {
			// The restart empties the gateway's caches, and the stopped executors cannot repair the segment.
			n.killNodes(slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return n.running[name] == nil })...)
			require.NoError(t, damage())
			n.startNodes("gateway-1")
			var answer string
			n.waitUntil("the gateway answers", func() bool {
				answer = n.callAPI(1, "ExplorerService/GetHeight", fmt.Sprintf(`{"height": %d}`, height))
				return strings.HasPrefix(answer, "{")
			})
			if !strings.Contains(answer, "failed_precondition") || !strings.Contains(answer, name) || !strings.Contains(answer, expected) {
				t.Errorf("the answer is %s, expected failed_precondition because %s %s", answer, name, expected)
			}
			if answer := n.getReceipt(1, id); !strings.Contains(answer, `"code"`) || strings.Contains(answer, "not_found") {
				t.Errorf("the receipt is %s, expected an error other than not_found", answer)
			}
		}
	})
}

func TestClientDoesNotLinkTheArchive(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "../client").Output()
	if require.NoError(t, err); bytes.Contains(output, []byte("minio-go")) {
		t.Error("package client depends on minio-go")
	}
}
