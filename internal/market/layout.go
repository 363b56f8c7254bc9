package market

import (
	"slices"
	"unsafe"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Layout is one encoding of an operation: Prefix, Fields and, if it has Options, a varint whose bit N says that the
// option with index N follows.
//
// An option is present if its flag is set or, without a flag, if it is not zero. An operation has the last layout of its
// definition that it needs, or else the first. It needs one that adds Fields to the first if all of those are present,
// and one that adds Options to its predecessor if any of those is.
type Layout struct {
	// Prefix starts with the number of the operation. No prefix starts with another.
	Prefix []byte
	// Fields and Options hold values of Field.Name.
	Fields, Options []string
	// Rules is the first version that knows the layout. 0 stands for protocol.Rules1.
	Rules protocol.RulesVersion

	kind                                       OperationKind
	fields, options, addedFields, addedOptions []*Field
}

// resolveLayouts looks up the names of layouts, those of one definition, in fields.
func resolveLayouts(layouts []Layout, kind OperationKind, fields []*Field) {
	resolveNames := func(names, excluded []string) (resolved []*Field) {
		for _, name := range names {
			if !slices.Contains(excluded, name) {
				resolved = append(resolved, findField(fields, name))
			}
		}
		return resolved
	}
	for index := range layouts {
		l := &layouts[index]
		l.kind, l.fields, l.options = kind, resolveNames(l.Fields, nil), resolveNames(l.Options, nil)
		if index > 0 {
			l.addedFields = resolveNames(l.Fields, layouts[0].Fields)
			l.addedOptions = resolveNames(l.Options, slices.Concat(layouts[index-1].Fields, layouts[index-1].Options))
		}
	}
}

// selectLayout returns the layout of the struct at base.
func selectLayout(layouts []Layout, base unsafe.Pointer) *Layout {
	index := len(layouts) - 1
	for index > 0 && !layouts[index].isNeeded(base) {
		index--
	}
	return &layouts[index]
}

func (l *Layout) isNeeded(base unsafe.Pointer) bool {
	for _, field := range l.addedFields {
		if !(Value{field, base}).isPresent() {
			return false
		}
	}
	return len(l.addedOptions) == 0 || makePresenceMask(l.addedOptions, base) != 0
}

func makePresenceMask(options []*Field, base unsafe.Pointer) (mask uint64) {
	for bit, option := range options {
		if (Value{option, base}).isPresent() {
			mask |= 1 << bit
		}
	}
	return mask
}

// hasValue reports whether the encoding has value.
func (l *Layout) hasValue(value Value) bool {
	return slices.Contains(l.fields, value.Field) || slices.Contains(l.options, value.Field) && value.isPresent()
}

// visitValues calls visit for each field that the encoding of the struct at base has.
func (l *Layout) visitValues(base unsafe.Pointer, visit func(*Field)) {
	for _, field := range l.fields {
		visit(field)
	}
	for _, option := range l.options {
		if (Value{option, base}).isPresent() {
			visit(option)
		}
	}
}

// code codes what follows the prefix. It decodes only the one encoding that the result has.
func (l *Layout) code(c *wire.Codec, base unsafe.Pointer) {
	for _, field := range l.fields {
		Value{field, base}.code(c)
	}
	for _, field := range l.addedFields {
		Value{field, base}.setFlag(true)
	}
	if len(l.options) == 0 {
		return
	}
	mask := makePresenceMask(l.options, base)
	wire.Uint(c, &mask)
	for bit, option := range l.options {
		if value := (Value{option, base}); mask>>bit&1 == 1 {
			value.setFlag(true)
			value.code(c)
		}
	}
	if mask != makePresenceMask(l.options, base) || !l.isNeeded(base) {
		c.Reject("the mask %b has an unknown or empty option, or belongs to an earlier layout", mask)
	}
}
