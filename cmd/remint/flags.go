package main

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	decimalInteger = regexp.MustCompile(`^([+-]?)0*([0-9]+)$`)
	decimalFloat   = regexp.MustCompile(`^[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][+-]?[0-9]+)?$`)
)

// makeFlagsDecimal makes every numeric flag of command and its subcommands decimal. By default pflag
// parses Go literals, in which 0100 is 64.
func makeFlagsDecimal(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch strings.TrimRight(flag.Value.Type(), "0123456789") {
		case "int", "uint", "float":
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		makeFlagsDecimal(subcommand)
	}
}

// decimalValue restricts a numeric flag to decimal notation.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	if strings.HasPrefix(v.Type(), "float") {
		if !decimalFloat.MatchString(text) {
			return errors.New("expected a decimal number, such as 250 or 0.5")
		}
		return v.Value.Set(text)
	}
	match := decimalInteger.FindStringSubmatch(text)
	if match == nil {
		return errors.New("expected a decimal integer, such as 250")
	}
	return v.Value.Set(match[1] + match[2])
}
