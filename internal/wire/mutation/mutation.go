// Package mutation changes random fields of any encodable value. Unlike a change of bytes, the result usually
// decodes, so it tests the code behind the decoder.
package mutation

import (
	"iter"
	"math"
	"math/rand/v2"
	"reflect"
	"unsafe"

	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// MutateCopy returns a copy of original with up to three mutated fields, and whether that copy decodes. newValue
// returns a zero value of original's type. repair gets the mutated copy, to update its hashes and signatures.
func MutateCopy[T wire.Coder](original T, newValue func() T, random *rand.Rand, repair func(T)) (mutated T, ok bool) {
	draft := newValue()
	if wire.Decode(wire.Encode(original), draft) != nil {
		// A zero value need not decode.
		draft = newValue()
	}
	for range pickOne(random, 1, 1, 2, 3) {
		mutateValue(reflect.ValueOf(draft).Elem(), random)
	}
	encoding, ok := encodeDraft(draft, repair)
	mutated = newValue()
	return mutated, ok && wire.Decode(encoding, mutated) == nil
}

// encodeDraft reports false if the encoder panics, which it may for a value that no decoder returns.
func encodeDraft[T wire.Coder](draft T, repair func(T)) (encoding []byte, ok bool) {
	defer func() { ok = recover() == nil }()
	repair(draft)
	return wire.Encode(draft), true
}

// FindFields yields the fields of type T of the struct to which value points.
func FindFields[T any](value wire.Coder) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		parent := reflect.ValueOf(value).Elem()
		for index := range parent.NumField() {
			field := parent.Field(index)
			if field.Type() == reflect.TypeFor[T]() && !yield((*T)(field.Addr().UnsafePointer())) {
				return
			}
		}
	}
}

func pickOne[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

// mutateValue mutates value, which must be addressable, or one of its nested fields.
func mutateValue(value reflect.Value, random *rand.Rand) {
	fields := appendFields(nil, value, random)
	if len(fields) > 0 {
		mutateField(pickOne(random, fields...), random)
	}
}

// appendFields appends the parts of value that mutateField can change, with one random element of each list.
func appendFields(fields []reflect.Value, value reflect.Value, random *rand.Rand) []reflect.Value {
	// This makes an unexported field settable.
	value = reflect.NewAt(value.Type(), unsafe.Pointer(value.UnsafeAddr())).Elem()
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			fields = appendFields(fields, value.Field(index), random)
		}
	case reflect.Interface:
		if value.Elem().Kind() == reflect.Pointer {
			fields = appendFields(fields, value.Elem().Elem(), random)
		}
	case reflect.Pointer:
		fields = append(fields, value)
		if !value.IsNil() {
			fields = appendFields(fields, value.Elem(), random)
		}
	case reflect.Slice:
		fields = appendElement(append(fields, value), value, random)
	case reflect.Array:
		fields = appendElement(fields, value, random)
	default:
		if value.Kind() == reflect.Bool || value.CanInt() || value.CanUint() {
			fields = append(fields, value)
		}
	}
	return fields
}

// appendElement usually skips bytes, because a changed hash or signature fails the receiver's first check.
func appendElement(fields []reflect.Value, list reflect.Value, random *rand.Rand) []reflect.Value {
	if list.Len() == 0 || list.Type().Elem().Kind() == reflect.Uint8 && random.IntN(4) > 0 {
		return fields
	}
	return appendFields(fields, list.Index(random.IntN(list.Len())), random)
}

func mutateField(field reflect.Value, random *rand.Rand) {
	switch kind := field.Kind(); {
	case field.Type() == reflect.TypeFor[bitmap.Bitmap]():
		field.Set(reflect.ValueOf(drawBitmap(random)))
	case kind == reflect.Bool:
		field.SetBool(!field.Bool())
	case kind == reflect.Pointer && field.IsNil():
		field.Set(reflect.New(field.Type().Elem()))
		mutateValue(field.Elem(), random)
	case kind == reflect.Pointer:
		field.SetZero()
	case kind == reflect.Slice:
		mutateLength(field, random)
	case field.CanInt():
		field.SetInt(int64(drawInteger(uint64(field.Int()), random) & math.MaxInt64))
	default:
		field.SetUint(drawInteger(field.Uint(), random))
	}
}

func mutateLength(list reflect.Value, random *rand.Rand) {
	length := list.Len()
	clipped := list.Slice3(0, length, length)
	switch choice := random.IntN(5); {
	case length == 0 || choice == 0:
		list.Set(reflect.Append(clipped, reflect.Zero(list.Type().Elem())))
		for range 3 {
			mutateValue(list.Index(length), random)
		}
	case choice == 1:
		list.SetZero()
	case choice == 2:
		list.Set(list.Slice(0, length-1))
	case choice == 3:
		list.Set(list.Slice(1, length))
	default:
		list.Set(reflect.AppendSlice(clipped, list))
	}
}

func drawInteger(original uint64, random *rand.Rand) uint64 {
	return pickOne(random, 0, 1, original+1, original-1, original+2, random.Uint64N(8), random.Uint64N(64),
		math.MaxUint8, 4096, 1<<31, math.MaxInt64, math.MaxUint64)
}

// drawBitmap returns all indexes below a limit near the size of a role, or only the last of them.
func drawBitmap(random *rand.Rand) (set bitmap.Bitmap) {
	limit := pickOne(random, 0, 1, 3, 4, 5, 7, 8, 14, 300)
	isDense := random.IntN(2) == 0
	for index := range limit {
		if isDense || index == limit-1 {
			set.Set(index)
		}
	}
	return set
}
