//go:build linux && byzantine && promises

package test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// approveRules2 follows "Rules and parameters" in docs/membership.md.
func (s *scenario) approveRules2() {
	s.beginChange()
	s.proposeChange("--rules-version", "2")
	s.runOperatorStep("approve", s.listNodes("consensus")...)
}

func (s *scenario) activateRules2() {
	s.approveRules2()
	s.waitForRules2()
}

func (s *scenario) waitForRules2() {
	for _, name := range s.listNodes(storingRoles...) {
		s.waitForMetric("remint_rules_version", 1, name)
	}
}

// The steps are those of CHANGELOG.md. The released load tool and SDK send from the first step to the last.
func TestPromiseUpgrade(t *testing.T) {
	if *releasedBinaryPath == "" || *releasedSDKPath == "" {
		t.Fatal("expected -released-binary and -released-sdk")
	}
	runScenario(t, func(s *scenario) {
		s.binaryPath = *releasedBinaryPath
		s.generateNetwork(largeStateFlags...)
		s.createVolume()
		s.startUntilReadyz(s.listNodes()...)
		s.startLoad(defaultRate)
		s.startScatteredLoad()
		s.startSDKClient(*releasedSDKPath, 0, s.Gateways...)
		drops := s.startTrace(func(ctx context.Context, trace io.Writer) {
			writeTimedTrace(ctx, trace, 1000, func(index int) []traceLine {
				return []traceLine{{"op": "create_drop", "account": index % largeAccountCount, "drop": 1_000_000 + index, "supply": 1, "price": 1, "limit": 0, "royalty_bps": 0, "metadata": strings.Repeat("m", 512)}}
			})
		})
		for _, name := range s.listReplicas() {
			for s.countLogLines("wrote checkpoint", name) == 0 {
				s.requireSealing()
			}
		}
		drops.stop()
		releasedExport := s.runClientCommand("export", "--dir", s.directory, "--to", strconv.Itoa(s.getStatus().SealedHeight))

		s.logStep("upgrade, with kills and power losses during the migration")
		s.stopNodes()
		s.binaryPath, s.replicaFlags = binaryPath, smallCacheFlags
		s.startNodes(s.listNodes()...)
		for maxDelay := 100 * time.Millisecond; maxDelay < 2*time.Second || s.countLogLines("migrated the checkpoint", s.listReplicas()...) == 0; maxDelay += maxDelay / 4 {
			s.sleepUpTo(maxDelay)
			if s.random.IntN(3) == 0 {
				s.cutPower()
			} else {
				s.killNodes(s.listReplicas()...)
			}
			s.restoreNodes(s.listNodes())
		}
		s.waitForReadiness("", s.listNodes()...)
		s.startProbes()
		s.startSDKClient(currentSDKPath, 0, s.Gateways...)
		s.requireSealing()

		s.requireDropSeals("activate rules version 2", s.activateRules2)
		s.startLoad(defaultRate)
		s.logStep("rebuild the replicas from blocks of both versions")
		s.restartInTurn(s.emptyDisk, "executor", "gateway")
		s.checkRecord()
		export := readFile(s.T, s.getPath("gateway-1.jsonl"))
		if !bytes.Contains(export, []byte(`"nonce_expiry_ms"`)) {
			s.Error("the export has no expiring nonce, expected some after the activation")
		}
		lines := slices.Collect(bytes.Lines(export))
		checkStoredExport(s.T, slices.Concat(lines[:min(bytes.Count(releasedExport, []byte("\n")), len(lines))]...), releasedExport)
	})
}
