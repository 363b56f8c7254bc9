package main

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/spf13/pflag"

	"github.com/remint/remint/internal/protocol"
)

// newParameterFlags returns the flags of the parameters that a change can set.
func newParameterFlags(parameters *protocol.Parameters) *pflag.FlagSet {
	flags := pflag.NewFlagSet("parameters", pflag.ContinueOnError)
	addParameterFlags(flags, parameters)
	flags.Uint64Var(&parameters.Fee, "fee", parameters.Fee, "the fee of a transaction")
	return flags
}

// addParameterChangeFlags adds those flags without their defaults, which are for a new network.
func addParameterChangeFlags(flags *pflag.FlagSet) {
	newParameterFlags(new(protocol.Parameters)).VisitAll(func(flag *pflag.Flag) {
		if flag.Usage += " (default: unchanged)"; flag.Value.Type() != "bool" {
			flag.DefValue = "0"
		}
		flags.AddFlag(flag)
	})
}

// applyParameterFlags returns current with the parameters that flags has set, or nil if none differs.
func applyParameterFlags(flags *pflag.FlagSet, current protocol.Parameters) (_ *protocol.Parameters, err error) {
	var next protocol.Parameters
	targets := newParameterFlags(&next)
	next = current
	flags.Visit(func(flag *pflag.Flag) {
		if targets.Lookup(flag.Name) != nil {
			err = errors.Join(err, targets.Set(flag.Name, flag.Value.String()))
		}
	})
	if next == current {
		return nil, err
	}
	return &next, err
}

// printParameters prints each parameter under its name in the genesis file, and marks those that
// differ from previous.
func printParameters(output io.Writer, parameters, previous protocol.Parameters) {
	values, previousValues := reflect.ValueOf(parameters), reflect.ValueOf(previous)
	for _, field := range reflect.VisibleFields(values.Type()) {
		if field.Anonymous {
			continue
		}
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if value, previousValue := values.FieldByIndex(field.Index), previousValues.FieldByIndex(field.Index); value.Equal(previousValue) {
			fmt.Fprintf(output, "%-22s %v\n", name, value)
		} else {
			fmt.Fprintf(output, "%-22s %v, CHANGED from %v\n", name, value, previousValue)
		}
	}
}
