package mutator

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/remint/remint/internal/wire"
)

// Declaration is a wire.MessageSpec in the source code.
type Declaration struct {
	Type     wire.MessageType
	Position token.Position
}

// ListDeclarations returns the message types that the Go files below directory declare, except in tests.
func ListDeclarations(directory string) (declarations []Declaration, err error) {
	files := token.NewFileSet()
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for syntax := range ast.Preorder(file) {
			literal, isLiteral := syntax.(*ast.CompositeLit)
			if !isLiteral || literal.Type == nil || types.ExprString(literal.Type) != "wire.MessageSpec" {
				continue
			}
			position := files.Position(literal.Pos())
			messageType, err := parseMessageType(literal)
			if err != nil {
				return fmt.Errorf("%s: the Type of a wire.MessageSpec must be a decimal literal: %w", position, err)
			}
			declarations = append(declarations, Declaration{messageType, position})
		}
		return nil
	})
	return declarations, err
}

func parseMessageType(spec *ast.CompositeLit) (wire.MessageType, error) {
	var text string
	for _, element := range spec.Elts {
		field, hasKey := element.(*ast.KeyValueExpr)
		if hasKey && types.ExprString(field.Key) == "Type" {
			text = types.ExprString(field.Value)
		}
	}
	number, err := strconv.ParseUint(text, 10, 8)
	return wire.MessageType(number), err
}
