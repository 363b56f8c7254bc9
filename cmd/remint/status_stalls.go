package main

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/remint/remint/client"
)

func fetchStalls(ctx context.Context, ledger *client.Client, gatewayURL string) ([]client.Stall, error) {
	ctx, cancel := context.WithTimeout(ctx, statusDetailTimeout)
	defer cancel()
	diagnosis, err := ledger.GetDiagnosis(ctx, gatewayURL)
	if err != nil {
		return nil, err
	}
	return diagnosis.Stalls, nil
}

// printStalls prints the results of fetchStalls.
func printStalls(output io.Writer, stalls []client.Stall, err error) {
	if err != nil {
		fmt.Fprintln(output, "pipeline    unknown:", escapeText(err.Error()))
	} else if len(stalls) == 0 {
		fmt.Fprintln(output, "pipeline    no stall reported")
	}
	for _, stall := range stalls {
		fmt.Fprintln(output, "pipeline   ", escapeText(stall.Message))
		for _, node := range stall.Missing {
			fmt.Fprintf(output, "  %-14s %q%s\n", escapeText(node.Node), node.Address, formatOperator(node.OperatorInfo))
		}
	}
}

// escapeText escapes the control characters of untrusted text.
func escapeText(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}
