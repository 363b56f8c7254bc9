// Command serve starts the scenario whose JSON is its argument, for the SDK's tests. It prints the network
// as one line of JSON, and exits at the end of its standard input.
package main

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"os"

	"github.com/remint/remint/internal/testing/ledgertest/scenario"
)

func main() {
	if err := serveScenario(os.Args[len(os.Args)-1]); err != nil {
		log.Fatal(err)
	}
}

func serveScenario(row string) error {
	var s scenario.Scenario
	if err := json.Unmarshal([]byte(row), &s); err != nil {
		return err
	}
	network, err := s.StartNetwork(context.Background())
	if err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(network); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}
