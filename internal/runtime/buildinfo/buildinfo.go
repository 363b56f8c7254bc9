// Package buildinfo describes the running binary.
package buildinfo

import (
	"fmt"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
)

// NewCollector returns the metric remint_build_info.
func NewCollector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "remint_build_info", Help: "1, with the commit of the binary and the latest versions that it implements.",
		ConstLabels: prometheus.Labels{
			"commit": GetCommit(), "peer_protocol": fmt.Sprint(protocol.Implemented.PeerProtocol), "rules_version": fmt.Sprint(protocol.Implemented.Rules),
		},
	}, func() float64 { return 1 })
}

// GetCommit returns "unknown" for a binary that was built outside a Git checkout.
func GetCommit() string {
	commit, suffix := "unknown", ""
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				suffix = " (modified)"
			}
		}
	}
	return commit + suffix
}
