package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	decimalInteger = regexp.MustCompile(`^\+?0*([0-9]+)$`)
	decimalFloat   = regexp.MustCompile(`^\+?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?$`)

	// emptyableFlags may be empty. In others, an unset shell variable would select the default.
	emptyableFlags = []string{"cursor", "metadata"}
	// signingCommands have irreversible effects, so two values of one flag are an error. In other
	// commands the last value overrides, as is usual.
	signingCommands = []string{"wallet", "keygen", "genesis", "membership"}
)

// makeFlagsStrict applies strictValue to every flag of command and its subcommands that takes a value.
func makeFlagsStrict(command *cobra.Command, refusesOverride bool) {
	refusesOverride = refusesOverride || slices.Contains(signingCommands, command.Name())
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "bool" {
			return
		}
		_, isRepeatable := flag.Value.(pflag.SliceValue)
		flag.Value = &strictValue{Value: flag.Value, flag: flag, refusesOverride: refusesOverride && !isRepeatable}
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = "" // The help omits these zero values only for pflag's own types.
		}
	})
	for _, subcommand := range command.Commands() {
		makeFlagsStrict(subcommand, refusesOverride)
	}
}

// strictValue refuses an empty value, a negative one, and a number that is not decimal.
type strictValue struct {
	pflag.Value
	flag            *pflag.Flag
	refusesOverride bool
}

func (v *strictValue) Set(text string) error {
	if text == "" && !slices.Contains(emptyableFlags, v.flag.Name) {
		return errors.New("expected a value")
	}
	text, err := normalizeNumber(strings.TrimRight(v.Type(), "0123456789"), text)
	if err != nil {
		return err
	}
	previous := v.String()
	if err = v.Value.Set(text); err == nil && v.refusesOverride && v.flag.Changed && v.String() != previous {
		return fmt.Errorf("the flag is already set to %s", previous)
	}
	return err
}

// normalizeNumber returns text in a form that pflag reads as decimal, if flagType is numeric. pflag
// parses Go literals, in which 0100 is 64.
func normalizeNumber(flagType, text string) (string, error) {
	isInteger := flagType == "int" || flagType == "uint"
	switch {
	case strings.HasPrefix(text, "-") && (isInteger || flagType == "float" || flagType == "duration"):
		return "", errors.New("expected a value that is not negative")
	case flagType == "float" && !decimalFloat.MatchString(text):
		return "", errors.New("expected a decimal number, such as 250 or 0.5")
	case isInteger && !decimalInteger.MatchString(text):
		return "", errors.New("expected a decimal integer, such as 250")
	case isInteger:
		return decimalInteger.ReplaceAllString(text, "$1"), nil
	}
	return text, nil
}

// refuseZeroFlags returns an error if one of the flags with names is explicitly 0, which would select
// its default.
func refuseZeroFlags(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if flag := flags.Lookup(name); flag.Changed && strings.TrimSuffix(flag.Value.String(), "s") == "0" {
			return fmt.Errorf("--%s is 0, expected a positive value", name)
		}
	}
	return nil
}

// parseStartTime returns the time of --start-at, which is in Unix seconds.
func parseStartTime(unixTime int64) (time.Time, error) {
	if unixTime > time.Now().AddDate(1, 0, 0).Unix() {
		return time.Time{}, fmt.Errorf("--start-at %d is over a year ahead, expected a Unix time in seconds", unixTime)
	}
	return time.Unix(unixTime, 0), nil
}
