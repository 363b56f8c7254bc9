package main

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/remint/remint/internal/tool/load"
)

const (
	firstTestPort = 25900
	// commandVariable is the environment variable that makes the test binary act as cometbench.
	commandVariable = "COMETBENCH_TEST_COMMAND"
)

func TestMain(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		main()
		return
	}
	m.Run()
}

// startValidator uses a process, because CometBFT's gossip goroutines outlive Node.Stop and then
// panic on its closed block store.
func startValidator(t *testing.T, dataDirectory string) {
	command := exec.CommandContext(t.Context(), os.Args[0], "node", "--data", dataDirectory, "--listen-host", "127.0.0.1")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), commandVariable+"=1"), t.Output(), t.Output()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The context kills the process, so Wait reports an error.
}

func TestFourValidatorsCommitDropWorkload(t *testing.T) {
	spec := networkSpec{AccountCount: 10_000, Work: 10, MaxBlockTransactions: 256}
	for index := range 4 {
		spec.Validators = append(spec.Validators, fmt.Sprintf("127.0.0.1:%d", firstTestPort+2*index))
	}
	outputDirectory := t.TempDir()
	if err := generateNetwork(outputDirectory, spec); err != nil {
		t.Fatal(err)
	}
	for index := range spec.Validators {
		startValidator(t, getDataDirectory(outputDirectory, index))
	}
	result, err := runLoad(t.Context(), spec.Validators, load.Config{Workload: "drop", Rate: 500, Duration: 2 * time.Second, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	if result.TransactionCount != 1000 || result.SealedCount != 1000 || result.FailedCount != 0 || result.MatchedAppHashCount == 0 {
		t.Fatalf("result=%+v, expected 1000 successful transactions and matching app hashes", result)
	}
}
