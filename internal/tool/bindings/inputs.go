package main

import (
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

const senderName = "sender"

// keyTemplate describes a state key as its table, ID, field and sub-ID, or as its table and what its hash covers. Each part
// is a number, the SDK's name of a field, or senderName.
type keyTemplate []any

// getFamily returns what the keys of t have in common with all that may equal one of them.
func (t keyTemplate) getFamily() [2]any {
	if len(t) == 4 {
		return [2]any{t[0], t[2]}
	}
	return [2]any{t[0]}
}

// probeInputs returns the inputs through which the operations of an atomic transaction can depend on each other.
func probeInputs() (reads, writes map[market.OperationKind][]keyTemplate) {
	reads, writes = map[market.OperationKind][]keyTemplate{}, map[market.OperationKind][]keyTemplate{}
	isWritten := map[[2]any]bool{}
	for _, kind := range slices.DeleteFunc(market.ListOperationKinds(), isExclusive) {
		inputs, _ := declareProbe(kind, "")
		for index, input := range inputs {
			if template := probeTemplate(kind, index); input.Access == contract.AccessWrite {
				writes[kind], isWritten[template.getFamily()] = append(writes[kind], template), true
			} else {
				reads[kind] = append(reads[kind], template)
			}
		}
	}
	for kind := range reads {
		reads[kind] = slices.DeleteFunc(reads[kind], func(t keyTemplate) bool { return !isWritten[t.getFamily()] })
	}
	return reads, writes
}

// probeTemplate finds the fields on which the input with index depends, by changing one at a time.
func probeTemplate(kind market.OperationKind, index int) keyTemplate {
	inputs, names := declareProbe(kind, "")
	key := inputs[index].Key
	structured := keyTemplate{key[0], getID(key), key[9], getSubID(key)}
	hashed, isHashed := keyTemplate{key[0]}, false
	for _, name := range names {
		changedInputs, _ := declareProbe(kind, name)
		changed := changedInputs[index].Key
		switch changed {
		case key:
			continue
		case contract.MakeKey(key[0], getID(key)+1, key[9], getSubID(key)):
			structured[1] = convertToCamelCase(name)
		case contract.MakeKey(key[0], getID(key), key[9], getSubID(key)+1):
			structured[3] = convertToCamelCase(name)
		default:
			isHashed = true
		}
		hashed = append(hashed, convertToCamelCase(name))
	}
	if isHashed {
		return hashed
	}
	return structured
}

func getID(key state.Key) uint64    { return binary.BigEndian.Uint64(key[1:]) }
func getSubID(key state.Key) uint64 { return binary.BigEndian.Uint64(key[10:]) }

// declareProbe returns the inputs of an operation with all flags, whose values are 1, except for 2 in changedName. names
// holds all that can change.
func declareProbe(kind market.OperationKind, changedName string) (inputs []contract.Input, names []string) {
	getNumber := func(name string) byte {
		if names = append(names, name); name == changedName {
			return 2
		}
		return 1
	}
	operation := market.MakeOperation(kind, func(string) bool { return true })
	for _, value := range market.ListAllValues(&operation) {
		switch number := getNumber(value.Name); {
		case value.GetInteger() != nil:
			*value.GetInteger() = uint64(number)
		case value.Type != market.TypeList && value.Type != market.TypeBoolean:
			value.SetText(string(slices.Repeat([]byte{'0' + number}, 64)))
		}
	}
	var declaration contract.Declaration
	transaction := &protocol.Transaction{Account: uint64(getNumber(senderName)), Payload: operation.Encode()}
	market.Application{}.DeclareOperation(transaction, &declaration)
	return declaration.GetCongestionInputs(protocol.Rules6), names
}
