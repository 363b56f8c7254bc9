package fileio

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
)

// ReadJSON is DecodeJSON for the text file at path.
func ReadJSON(path string, value any) error {
	data, err := ReadText(path)
	if err != nil {
		return err
	}
	return DecodeJSON(path, data, value)
}

// DecodeJSON decodes data, the content of the file at path, into the pointer value. It rejects what
// encoding/json accepts silently: invalid UTF-8, and members that are unknown, in another letter case,
// repeated, missing or null. Only a member whose tag has omitempty or omitzero is optional. An error
// names the line. Well-formed JSON is decoded even so, which lets the caller report a version first.
func DecodeJSON(path string, data []byte, value any) error {
	decodeErr := json.Unmarshal(data, value)
	checker := jsonChecker{Decoder: json.NewDecoder(bytes.NewReader(data)), data: data, decodesLeaves: decodeErr != nil}
	err := checker.checkSyntax(decodeErr)
	if err == nil {
		err = cmp.Or(checker.checkValue("the top-level value", reflect.TypeOf(value).Elem(), false), decodeErr)
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// CheckDuplicateFields returns an error if the well-formed JSON object repeats a member.
func CheckDuplicateFields(object []byte) error {
	checker := jsonChecker{Decoder: json.NewDecoder(bytes.NewReader(object)), data: object}
	return errors.Unwrap(checker.checkObject(reflect.TypeFor[map[string]json.RawMessage]())) // Unwrap removes the line number.
}

// jsonChecker compares a JSON text with a Go type.
type jsonChecker struct {
	*json.Decoder
	data []byte
	// decodesLeaves locates an invalid value. It is off for a valid text, whose keys are costly to decode.
	decodesLeaves bool
}

func (c *jsonChecker) newError(offset int, format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", 1+bytes.Count(c.data[:offset], []byte("\n")), fmt.Errorf(format, arguments...))
}

// findNextToken returns the offset of the next name or value.
func (c *jsonChecker) findNextToken() int {
	return len(c.data) - len(bytes.TrimLeft(c.data[c.InputOffset():], " \t\r\n,:"))
}

func (c *jsonChecker) checkSyntax(decodeErr error) error {
	offset := 0
	for line := range bytes.Lines(c.data) {
		if !utf8.Valid(line) {
			return c.newError(offset, "invalid UTF-8: save the file as UTF-8")
		}
		offset += len(line)
	}
	if syntaxErr, isMalformed := errors.AsType[*json.SyntaxError](decodeErr); isMalformed {
		return c.newError(max(int(syntaxErr.Offset)-1, 0), "invalid JSON: %w", syntaxErr)
	}
	return nil
}

// checkValue consumes the next value, which label names in an error.
func (c *jsonChecker) checkValue(label string, valueType reflect.Type, isOptional bool) error {
	offset, kind := c.findNextToken(), valueType.Kind()
	switch first := c.data[offset]; {
	case reflect.PointerTo(valueType).Implements(reflect.TypeFor[json.Unmarshaler]()):
	case first == 'n' && !isOptional && kind != reflect.Slice && kind != reflect.Map && kind != reflect.Interface:
		return c.newError(offset, "%s is null, expected a value", label)
	case kind == reflect.Pointer:
		return c.checkValue(label, valueType.Elem(), isOptional)
	case first == '{' && (kind == reflect.Struct || kind == reflect.Map):
		return c.checkObject(valueType)
	case first == '[' && kind == reflect.Slice:
		return c.visitChildren(func() error { return c.checkValue("an element of "+label, valueType.Elem(), false) })
	}
	var leaf any = new(json.RawMessage)
	if c.decodesLeaves {
		leaf = reflect.New(valueType).Interface()
	}
	if err := c.Decode(leaf); err != nil {
		return c.newError(offset, "%s: %w", label, err)
	}
	return nil
}

// visitChildren consumes the next array or object. checkChild consumes one element or member.
func (c *jsonChecker) visitChildren(checkChild func() error) error {
	_, err := c.Token()
	for err == nil && c.More() {
		err = checkChild()
	}
	if err == nil {
		_, err = c.Token()
	}
	return err
}

func (c *jsonChecker) checkObject(objectType reflect.Type) error {
	startOffset, members, isPresent := c.findNextToken(), listMembers(objectType), map[any]bool{}
	err := c.visitChildren(func() error {
		offset := c.findNextToken()
		token, err := c.Token()
		if err != nil {
			return err
		}
		name := token.(string)
		label := fmt.Sprintf("field %.64q", name)
		key, err := decodeKey(objectType, name)
		if err != nil {
			return c.newError(offset, "the name of %s: %w", label, err)
		}
		if isPresent[key] {
			return c.newError(offset, "duplicate %s", label)
		}
		isPresent[key] = true
		if objectType.Kind() == reflect.Map {
			return c.checkValue(label, objectType.Elem(), false)
		}
		index := slices.IndexFunc(members, func(member jsonMember) bool { return member.name == name })
		if index < 0 {
			return c.newError(offset, "unknown %s, expected one of %v", label, members)
		}
		return c.checkValue(label, members[index].valueType, members[index].isOptional)
	})
	for _, member := range members {
		if err == nil && !member.isOptional && !isPresent[member.name] {
			err = c.newError(startOffset, "the object lacks the required field %q", member.name)
		}
	}
	return err
}

// decodeKey returns the map key that name encodes, or name itself if objectType has no encoded keys.
// Different names can encode one key, such as hexadecimal digits in either letter case.
func decodeKey(objectType reflect.Type, name string) (any, error) {
	if objectType.Kind() != reflect.Map {
		return name, nil
	}
	key := reflect.New(objectType.Key())
	unmarshaler, isEncoded := reflect.TypeAssert[encoding.TextUnmarshaler](key)
	if !isEncoded {
		return name, nil
	}
	err := unmarshaler.UnmarshalText([]byte(name))
	return key.Elem().Interface(), err
}

// jsonMember is a struct field as encoding/json sees it.
type jsonMember struct {
	name       string
	valueType  reflect.Type
	isOptional bool
}

func (m jsonMember) String() string { return m.name }

// listMembers returns the members of a struct and of its embedded structs, and none for a map.
func listMembers(objectType reflect.Type) (members []jsonMember) {
	if objectType.Kind() != reflect.Struct {
		return nil
	}
	for field := range objectType.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.Anonymous && name == "" {
			members = append(members, listMembers(field.Type)...)
		} else if field.IsExported() && name != "-" {
			members = append(members, jsonMember{cmp.Or(name, field.Name), field.Type, strings.Contains(options, "omit")})
		}
	}
	return members
}
