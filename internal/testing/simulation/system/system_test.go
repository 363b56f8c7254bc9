package system

import (
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"testing"
)

var (
	firstSeed         = flag.Uint64("first-seed", 0, "first seed of TestSeeds")
	seedCount         = flag.Uint64("seed-count", 1, "number of seeds of TestSeeds")
	stopPattern       = flag.String("stop-at", "", "TestSeeds stops after the first violation that matches this regular expression")
	printsTimes       = flag.Bool("times", false, "print each seed with its first seal, seal gap, backlog and recovery times in milliseconds")
	printsTraceHashes = flag.Bool("trace-hashes", false, "print each seed with its trace hash, which a refactoring must not change")
	logsNodes         = flag.Bool("log", false, "print the faults, the messages and the logs of all nodes")
)

func TestMain(m *testing.M) {
	// Executors size their jobs by the number of cores, so a replay needs the same number.
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(400)
	os.Exit(m.Run())
}

func getLog() io.Writer {
	if *logsNodes {
		return os.Stdout
	}
	return nil
}

func printReport(seed uint64, report Report) {
	if *printsTimes && report.RecoveryTime > 0 {
		fmt.Println(seed, report.FirstSealTime.Milliseconds(), report.MaxSealGap.Milliseconds(),
			report.BacklogTime.Milliseconds(), report.RecoveryTime.Milliseconds())
	}
	if *printsTraceHashes {
		fmt.Printf("trace %d %016x\n", seed, report.TraceHash)
	}
}

func TestSeeds(t *testing.T) {
	counts, stop := map[string]int{}, regexp.MustCompile(*stopPattern)
	var slowest Report
	var slowestSeed uint64
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		report, err := Run(seed, getLog())
		if err != nil {
			t.Errorf("%v\nreplay with the same build tags and: -run TestSeeds -first-seed %d -seed-count 1 -log", err, seed)
			if stop.MatchString(err.Error()) {
				return
			}
		}
		printReport(seed, report)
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
