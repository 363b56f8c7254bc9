package market

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"unsafe"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
)

// FieldType decides a field's encoding, its JSON form, its checks for mistakes and its rendering in the explorer.
type FieldType string

// The values of the tag "type". The first seven are those of a uint64.
const (
	TypeInteger     FieldType = "integer"
	TypeAccount     FieldType = "account"
	TypeDrop        FieldType = "drop"
	TypeSerial      FieldType = "serial"
	TypeTime        FieldType = "time"
	TypeDuration    FieldType = "duration"
	TypePermissions FieldType = "permissions"
	TypeBoolean     FieldType = "boolean"
	TypePublicKey   FieldType = "public_key"
	TypeKey         FieldType = "key"
	// TypeText is a []byte that should be UTF-8. TypeReference is a string that must be.
	TypeText      FieldType = "text"
	TypeReference FieldType = "reference"
	TypeBytes     FieldType = "bytes"
	// TypeList is a slice of a struct, whose members are fields too.
	TypeList FieldType = "list"
)

// goTypes holds the Go type of each FieldType but TypeList.
var goTypes = map[FieldType]any{
	TypeInteger: uint64(0), TypeAccount: uint64(0), TypeDrop: uint64(0), TypeSerial: uint64(0), TypeTime: uint64(0),
	TypeDuration: uint64(0), TypePermissions: uint64(0), TypeBoolean: false, TypePublicKey: eddsa.PublicKey{},
	TypeKey: protocol.AccountKey{}, TypeText: []byte{}, TypeReference: "", TypeBytes: []byte{},
}

// Field describes a tagged member of Operation, or of the element of a list.
type Field struct {
	// Name is GoName in snake case.
	Name, GoName string
	GoType       reflect.Type
	// Type, Help, APINumber and MaxLength are the tags "type", "help", "api" and "max". APINumber is the field's number in
	// the API's message. MaxLength bounds the bytes or the elements.
	Type                 FieldType
	Help                 string
	APINumber, MaxLength int
	// IsBound is the tag `bound:"true"`: a layout without the field implies the largest uint64, and a user must state it.
	IsBound bool
	// HasFlag is set if the struct has the bool "Has" + GoName, which tells an absent value from 0.
	HasFlag bool
	// Members describes the elements of a TypeList.
	Members []*Field

	isInteger          bool
	offset, flagOffset uintptr
}

var wordStart = regexp.MustCompile(`\B[A-Z]`)

// parseFields describes the members of structType that have the tag "type". It panics if a tag does not fit its member,
// which makes every access through an offset type-safe.
func parseFields(structType reflect.Type) (fields []*Field) {
	for member := range structType.Fields() {
		f := &Field{
			Name: strings.ToLower(wordStart.ReplaceAllString(member.Name, "_$0")), GoName: member.Name, GoType: member.Type,
			Type: FieldType(member.Tag.Get("type")), Help: member.Tag.Get("help"), IsBound: member.Tag.Get("bound") == "true",
			isInteger: member.Type == reflect.TypeFor[uint64](), offset: member.Offset,
		}
		f.APINumber, _ = strconv.Atoi(member.Tag.Get("api"))
		f.MaxLength, _ = strconv.Atoi(member.Tag.Get("max"))
		if flag, found := structType.FieldByName("Has" + member.Name); found && flag.Type.Kind() == reflect.Bool {
			f.HasFlag, f.flagOffset = true, flag.Offset
		}
		switch {
		case f.Type == "":
			continue
		case f.Type == TypeList && member.Type.Kind() == reflect.Slice:
			f.Members = parseFields(member.Type.Elem())
		case member.Type != reflect.TypeOf(goTypes[f.Type]):
			panic(fmt.Sprintf("%s.%s is a %s, which does not fit type=%q", structType, member.Name, member.Type, f.Type))
		}
		fields = append(fields, f)
	}
	return fields
}

// operationFields describes Operation.
var operationFields = parseFields(reflect.TypeFor[Operation]())

// ListFields returns the read-only fields of Operation.
func ListFields() []*Field { return operationFields }

// GetField returns the field of Operation with name, and panics if there is none.
func GetField(name string) *Field { return findField(operationFields, name) }

func findField(fields []*Field, name string) *Field {
	for _, field := range fields {
		if field.Name == name {
			return field
		}
	}
	panic(fmt.Sprintf("no field has name=%q", name))
}

// getMember returns the address of the T at offset in the struct at base. Unlike package reflect or an accessor
// function, it lets that struct stay on the stack.
func getMember[T any](base unsafe.Pointer, offset uintptr) *T { return (*T)(unsafe.Add(base, offset)) }
