package main

import (
	"fmt"
	"go/format"
	"slices"
	"strings"

	"github.com/remint/remint/internal/market"
)

func generateGoClient() (string, error) {
	kinds, constructors := "", ""
	for _, kind := range market.ListOperationKinds() {
		name := convertToCamelCase("_" + kind.String())
		kinds += fmt.Sprintf("Kind%s = market.%[1]s\n", name)
		if definition := market.GetDefinition(kind); definition.Doc != "" {
			constructors += generateConstructor(name, definition.Doc, &definition.Layouts[0])
		}
	}
	aliases := ""
	for _, field := range market.ListFields() {
		if field.Type == market.TypeList {
			aliases += fmt.Sprintf("// %s is an element of Operation.%s.\ntype %[1]s = market.%[1]s\n\n", field.GoType.Elem().Name(), field.GoName)
		}
	}
	source, err := format.Source([]byte(header + "package client\n\nimport \"github.com/remint/remint/internal/market\"\n\n" +
		"// The kinds of operation. KindAtomic occurs only in an Event or a SponsorshipRequest, which then has Steps.\n" +
		"const (\n" + kinds + "KindAtomic = market.Atomic\n)\n\n" + aliases + constructors))
	return string(source), err
}

// generateConstructor returns a function with a parameter for each field and option of layout. An option that has a
// flag is a pointer, which is nil if it is absent.
func generateConstructor(name, doc string, layout *market.Layout) string {
	if layout.Rules > 1 {
		doc += fmt.Sprintf(" It needs rules version %d.", layout.Rules)
	}
	var parameters []string
	members, statements, previousType := "Kind: market."+name, "", ""
	for _, fieldName := range slices.Concat(layout.Fields, layout.Options) {
		field, parameter := market.GetField(fieldName), convertToCamelCase(fieldName)
		goType := formatGoType(field)
		if field.HasFlag && slices.Contains(layout.Options, fieldName) {
			goType = "*" + goType
			statements += fmt.Sprintf("if %s != nil {\noperation.Has%s, operation.%[2]s = true, *%[1]s\n}\n", parameter, field.GoName)
		} else {
			members += fmt.Sprintf(", %s: %s", field.GoName, parameter)
		}
		if last := len(parameters) - 1; goType == previousType {
			parameters[last] = strings.TrimSuffix(parameters[last], " "+goType)
		}
		parameters, previousType = append(parameters, parameter+" "+goType), goType
	}
	body := "return Operation{" + members + "}"
	if statements != "" {
		body = "operation := Operation{" + members + "}\n" + statements + "return operation"
	}
	return fmt.Sprintf("%sfunc %s(%s) Operation {\n%s\n}\n\n", formatComment("//", name+" "+doc), name, strings.Join(parameters, ", "), body)
}

// formatGoType relies on the client's aliases, which have the names of the internal types.
func formatGoType(field *market.Field) string {
	switch field.Type {
	case market.TypeList:
		return "[]" + field.GoType.Elem().Name()
	case market.TypeText, market.TypeBytes:
		return "[]byte"
	}
	return field.GoType.Name()
}
