package main

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// These types are the twins of those in sdk/src/protocol/definition.ts, which documents them.
type (
	sdkField struct {
		Type      market.FieldType `json:"type"`
		MaxLength int              `json:"maxLength,omitempty"`
		IsBound   bool             `json:"isBound,omitempty"`
		HasFlag   bool             `json:"hasFlag,omitempty"`
		Members   [][2]any         `json:"members,omitempty"`
	}
	sdkLayout struct {
		Prefix  []int    `json:"prefix"`
		Fields  []string `json:"fields"`
		Options []string `json:"options,omitempty"`
		Rules   int      `json:"rules"`
	}
	sdkDefinition struct {
		Layouts        []sdkLayout       `json:"layouts"`
		Defaults       []string          `json:"defaults,omitempty"`
		HasExistingKey bool              `json:"hasExistingKey,omitempty"`
		IsGrantable    bool              `json:"isGrantable,omitempty"`
		IsExclusive    bool              `json:"isExclusive,omitempty"`
		Allocated      string            `json:"allocated,omitempty"`
		ItemEffect     market.ItemEffect `json:"itemEffect,omitempty"`
		Amounts        string            `json:"amounts,omitempty"`
		Escrow         market.EscrowFlow `json:"escrow,omitempty"`
		Counterparties []string          `json:"counterparties,omitempty"`
		Reads          []keyTemplate     `json:"reads,omitempty"`
		Writes         []keyTemplate     `json:"writes,omitempty"`
	}
)

func generateSDK() string {
	var union, grantable, definitions, fields, codes string
	reads, writes := probeInputs()
	for _, kind := range market.ListOperationKinds() {
		definition := describeDefinition(kind)
		definition.Reads, definition.Writes = reads[kind], writes[kind]
		union += generateOperationType(kind)
		definitions += formatProperty(kind.String(), definition)
		if definition.IsGrantable {
			grantable += fmt.Sprintf("\n  | %q", kind)
		}
	}
	for _, field := range market.ListFields() {
		fields += formatProperty(convertToCamelCase(field.Name), describeField(field))
	}
	for code := range math.MaxUint8 + 1 {
		if name := market.GetCodeName(protocol.Code(code)); !strings.HasPrefix(name, "unknown(") {
			codes += formatProperty(fmt.Sprint(code), name)
		}
	}
	return header + fmt.Sprintf(`import type { Definition, Field } from "./definition.js";
import type { Uint64 } from "./wire.js";

/** The action of a transaction, with integers of type N. Keys and seals are hexadecimal. */
export type Operation<N = Uint64> =%s;

/** What a limited key may sign. A permission of later rules is "unknown(N)". */
export type Permission =
  | "sponsor"%s
  | %s;

export const FIELDS: Record<string, Field> = {
%s};

export const DEFINITIONS: Record<Operation["op"], Definition> = {
%s};

/** The outcome codes by number. */
export const OUTCOME_CODES = {
%s} as const;
`, union, grantable, "`unknown(${number})`", fields, definitions, codes)
}

func formatProperty(name string, value any) string {
	encoded, _ := json.Marshal(value) // These types always have an encoding.
	return fmt.Sprintf("  %s: %s,\n", name, encoded)
}

// convertNames never returns nil, which would be null in JSON.
func convertNames(names []string) []string {
	converted := []string{}
	for _, name := range names {
		converted = append(converted, convertToCamelCase(name))
	}
	return converted
}

func describeField(field *market.Field) sdkField {
	described := sdkField{Type: field.Type, MaxLength: field.MaxLength, IsBound: field.IsBound, HasFlag: field.HasFlag}
	for _, member := range field.Members {
		described.Members = append(described.Members, [2]any{convertToCamelCase(member.Name), describeField(member)})
	}
	return described
}

func describeDefinition(kind market.OperationKind) sdkDefinition {
	d := market.GetDefinition(kind)
	described := sdkDefinition{
		Defaults: convertNames(d.Defaults), HasExistingKey: d.KeyArgument == market.ExistingKey,
		IsGrantable: slices.Contains(market.ListGrantableKinds(), kind), IsExclusive: isExclusive(kind),
		Allocated: d.AllocatedName, ItemEffect: d.ItemEffect, Escrow: d.Escrow, Counterparties: convertNames(d.Counterparties),
	}
	if d.Amounts != nil {
		described.Amounts = d.Amounts.Name
	}
	for _, l := range d.Layouts {
		layout := sdkLayout{Fields: convertNames(l.Fields), Options: convertNames(l.Options), Rules: max(int(l.Rules), 1)}
		for _, number := range l.Prefix {
			layout.Prefix = append(layout.Prefix, int(number))
		}
		described.Layouts = append(described.Layouts, layout)
	}
	return described
}

// isExclusive reports whether kind must be the only operation of its transaction.
func isExclusive(kind market.OperationKind) bool {
	return kind.ManagesKeys() || market.GetDefinition(kind).IsCostly
}

// generateOperationType returns the member of the union for kind.
func generateOperationType(kind market.OperationKind) string {
	definition := market.GetDefinition(kind)
	text := fmt.Sprintf("\n  | {\n      /** %s. */\n      op: %q;\n", definition.Summary, kind)
	for _, value := range market.ListAllValues(&market.Operation{Kind: kind}) {
		name := convertToCamelCase(value.Name)
		if definition.IsOptional(value.Field) {
			name += "?"
		}
		text += fmt.Sprintf("      /** %s */\n      %s: %s;\n", makeSentence(definition.GetHelp(value.Field)), name, formatTypeScriptType(value.Field))
	}
	return text + "    }"
}

func formatTypeScriptType(field *market.Field) string {
	switch field.Type {
	case market.TypePermissions:
		return "readonly Permission[]"
	case market.TypeBoolean:
		return "boolean"
	case market.TypeKey, market.TypePublicKey, market.TypeText, market.TypeReference, market.TypeBytes:
		return "string"
	case market.TypeList:
		var members []string
		for _, member := range field.Members {
			members = append(members, fmt.Sprintf("/** %s */ %s: %s", makeSentence(member.Help), convertToCamelCase(member.Name), formatTypeScriptType(member)))
		}
		return "readonly { " + strings.Join(members, "; ") + " }[]"
	}
	return "N"
}
