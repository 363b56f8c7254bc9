package main

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/ledgertest"
)

func visitFlags(command *cobra.Command, visit func(*cobra.Command, *pflag.Flag)) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) { visit(command, flag) })
	for _, subcommand := range command.Commands() {
		visitFlags(subcommand, visit)
	}
}

func TestEveryNumericFlagIsDecimal(t *testing.T) {
	// The pattern also matches pflag's slice and map types, which normalizeNumber does not support.
	numericType, flagCount := regexp.MustCompile(`(?i)int|float|count`), 0
	visitFlags(newRootCommand(), func(command *cobra.Command, flag *pflag.Flag) {
		if !numericType.MatchString(flag.Value.Type()) {
			return
		}
		flagCount++
		for _, text := range []string{"0x10", "0X10", "0o17", "0b11", "1_0", "0_1", "0x1p4", "NaN", "Inf", "1,5", " 1", ""} {
			if flag.Value.Set(text) == nil {
				t.Errorf("%s --%s accepts %q", command.CommandPath(), flag.Name, text)
			}
		}
		if err := flag.Value.Set("0100"); err != nil || flag.Value.String() != "100" {
			t.Errorf("%s --%s 0100 is %s, expected 100; error: %v", command.CommandPath(), flag.Name, flag.Value, err)
		}
	})
	if flagCount < 50 {
		t.Fatalf("found %d numeric flags, expected at least 50", flagCount)
	}
}

func TestWalletIgnoresLeadingZeros(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("transfer --dev-account 09 --to 0100 --amount 0250", false, "ok: transfer account=9 to=100 amount=250")
	f.runWallet("transfer --dev-account 1 --to 000 --amount 1", false, "to=0 amount=1")
}

func TestIncompleteOrContradictoryFlagsAreErrors(t *testing.T) {
	t.Chdir(t.TempDir())
	for line, expected := range map[string]string{
		"network start --dir net --host=":                             `"--host" flag: expected a value`,
		"node --dir=":                                                 `"--dir" flag: expected a value`,
		"status --dir net --gateway=":                                 `"--gateway" flag: expected a value`,
		"status --dir net --prefer -1":                                "not negative",
		"wallet items 1 --timeout -1s":                                "not negative",
		"wallet transfer --dev-account 1 --to 2 --to 3 --amount 1":    "already set to 2",
		"keygen --dir a --network n --role consensus --role verifier": "already set to consensus",
		"load --workload drop --warmup-rate 5":                        "--warmup-rate needs --warmup",
		"load --workload drop --copies 0":                             "--copies is 0",
		"load --workload drop --history a --report ./a":               "different files",
		"audit --recent 0":                                            "--recent is 0",
		"audit --recent 5 --accounts a":                               "none of the others can be",
	} {
		command := newRootCommand()
		command.SetArgs(strings.Fields(line))
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected)
	}
}

func TestStartTimeInMillisecondsIsRefused(t *testing.T) {
	now := time.Now()
	_, err := parseStartTime(now.UnixMilli())
	require.ErrorContains(t, err, "expected a Unix time in seconds")
	parsed, err := parseStartTime(now.Unix())
	require.NoError(t, err)
	require.Equal(t, now.Unix(), parsed.Unix())
}
