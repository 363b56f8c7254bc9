package main

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/remint/remint/client"
)

// fetchDiagnosis returns an empty diagnosis with each error.
func fetchDiagnosis(ctx context.Context, ledger *client.Client, gatewayURL string) (client.Diagnosis, error) {
	ctx, cancel := context.WithTimeout(ctx, statusDetailTimeout)
	defer cancel()
	diagnosis, err := ledger.GetDiagnosis(ctx, gatewayURL)
	if err != nil {
		return client.Diagnosis{}, err
	}
	return *diagnosis, nil
}

// printDiagnosis prints the results of fetchDiagnosis.
func printDiagnosis(output io.Writer, diagnosis client.Diagnosis, err error) {
	if err != nil {
		fmt.Fprintln(output, "pipeline    unknown:", escapeText(err.Error()))
	} else if len(diagnosis.Stalls) == 0 {
		fmt.Fprintln(output, "pipeline    no stall reported")
	}
	for _, stall := range diagnosis.Stalls {
		fmt.Fprintln(output, "pipeline   ", escapeText(stall.Message))
		printMissingNodes(output, stall.Missing)
	}
	for _, seal := range diagnosis.OutsideSeals {
		fmt.Fprintln(output, "waiting    ", seal)
	}
	if len(diagnosis.Absent) > 0 {
		fmt.Fprintln(output, "absent     ", len(diagnosis.Absent), "of the members")
		printMissingNodes(output, diagnosis.Absent)
	}
}

func printMissingNodes(output io.Writer, nodes []client.MissingNode) {
	for _, node := range nodes {
		fmt.Fprintf(output, "  %-14s %q%s\n", escapeText(node.Node), node.Address, formatOperator(node.OperatorInfo))
	}
}

// escapeText escapes the control characters of untrusted text.
func escapeText(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}
