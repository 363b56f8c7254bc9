package system

import (
	"flag"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"
)

var (
	firstSeed   = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seed-count", 1, "number of seeds of TestSeeds")
	stopPattern = flag.String("stop-at", "", "TestSeeds stops after the first violation that matches this regular expression")
	logsNodes   = flag.Bool("log", false, "print the faults, the messages and the logs of all nodes")
)

func TestMain(m *testing.M) {
	// Executors size their jobs by the number of cores, so a replay needs the same number.
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(400)
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) {
	var log io.Writer
	if *logsNodes {
		log = os.Stdout
	}
	counts, stop := map[string]int{}, regexp.MustCompile(*stopPattern)
	var slowest Report
	var slowestSeed uint64
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		report, err := Run(seed, log)
		if err != nil {
			t.Errorf("%v\nreplay with the same build tags and: -run TestSeeds -first-seed %d -seed-count 1 -log", err, seed)
			if stop.MatchString(err.Error()) {
				return
			}
		}
		counts["seed"]++
		for name, count := range report.Counts {
			counts[name] += count
		}
		if report.RecoveryTime > slowest.RecoveryTime {
			slowest, slowestSeed = report, seed
		}
	}
	t.Logf("slowest recovery: %s with seed %d; counts: %v", slowest.RecoveryTime, slowestSeed, counts)
}

func TestSeedReplaysExactly(t *testing.T) {
	var previousHash uint64
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/2, 1); seed++ {
		expected, _ := Run(seed, nil)
		actual, _ := Run(seed, io.Discard)
		if actual.TraceHash != expected.TraceHash || actual.TraceHash == previousHash {
			t.Fatalf("seed %d: TraceHash=%x, expected %x and not the previous seed's %x", seed, actual.TraceHash, expected.TraceHash, previousHash)
		}
		previousHash = actual.TraceHash
	}
}
