//go:build linux

package test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

var monitorClient = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// networkStatus is the output of `remint status`.
type networkStatus struct {
	OrderedHeight       int   `json:"ordered_height"`
	SealedHeight        int   `json:"sealed_height"`
	OrderedTransactions int   `json:"ordered_transactions"`
	SealedTransactions  int   `json:"sealed_transactions"`
	ConvictedExecutors  []int `json:"convicted_executors"`
	ConvictedVerifiers  []int `json:"convicted_verifiers"`
	DemotedVerifiers    []int `json:"demoted_verifiers"`

	Upgrades []upgradeReadiness `json:"upgrades"`
	Stalls   []stall            `json:"stalls"`

	OutsideSeals []client.OutsideSeal `json:"outside_seals"`
}

func (n *network) tryStatus(flags ...string) (networkStatus, error) {
	output, err := tryCommand(n.Context(), append([]string{"status", "--dir", n.directory, "--json"}, flags...)...)
	if err != nil {
		return networkStatus{}, err
	}
	return decodeJSON[networkStatus](n.T, output), nil
}

// waitForStatus returns the first status that satisfies isDone. flags may select a gateway.
func (n *network) waitForStatus(description string, isDone func(networkStatus) bool, flags ...string) (status networkStatus) {
	n.Helper()
	n.waitUntil(description, func() bool {
		var err error
		if status, err = n.tryStatus(flags...); err == nil && isDone(status) {
			return true
		}
		time.Sleep(2 * pollInterval) // Each poll starts a process.
		return false
	})
	return status
}

func (n *network) getStatus() networkStatus {
	n.Helper()
	return n.waitForStatus("a gateway answers", func(networkStatus) bool { return true })
}

// requireSealing waits until a second of load, all ordered after the call, is sealed.
func (n *network) requireSealing() {
	n.Helper()
	expected := n.getStatus().OrderedTransactions + defaultRate
	n.waitForStatus(fmt.Sprintf("sealed_transactions reaches %d", expected), func(status networkStatus) bool { return status.SealedTransactions >= expected })
}

func (n *network) fetchMonitorPage(name, path string) (text string, isOK bool) {
	entry := n.Nodes[slices.IndexFunc(n.Nodes, func(entry nodeEntry) bool { return entry.Name == name })]
	response, err := monitorClient.Get(entry.Monitor + path)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err == nil && response.StatusCode == http.StatusOK
}

// sumMetric returns the sum of all series of metric on the nodes with names.
func (n *network) sumMetric(metric string, names ...string) (sum float64) {
	n.Helper()
	for _, name := range names {
		var page string
		n.waitUntil(name+" serves its metrics", func() (isOK bool) {
			page, isOK = n.fetchMonitorPage(name, "/metrics")
			return isOK
		})
		for line := range strings.Lines(page) {
			if strings.HasPrefix(line, metric+" ") || strings.HasPrefix(line, metric+"{") {
				value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
				require.NoError(n.T, err)
				sum += value
			}
		}
	}
	return sum
}

// waitForMetric waits until the sum of metric on names exceeds threshold.
func (n *network) waitForMetric(metric string, threshold float64, names ...string) {
	n.Helper()
	n.waitUntil(fmt.Sprintf("%s exceeds %v on %v", metric, threshold, names), func() bool { return n.sumMetric(metric, names...) > threshold })
}

func (n *network) waitForIncrease(metric string, names ...string) {
	n.Helper()
	n.waitForMetric(metric, n.sumMetric(metric, names...), names...)
}
