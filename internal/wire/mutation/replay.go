package mutation

import (
	"math/rand/v2"
	"reflect"
	"unsafe"

	"github.com/remint/remint/internal/wire"
)

// maxReplayLead exceeds the number of heights or views that are usually in progress.
const maxReplayLead = 32

// RelabelReplay makes earlier claim the position of current, which has the same type, and keeps its hashes and
// signatures. Each 64-bit field, such as a height or a view, stays or gets that of current with a lead. Epoch is copied.
func RelabelReplay(earlier, current wire.Coder, random *rand.Rand) {
	relabelFields(reflect.ValueOf(earlier).Elem(), reflect.ValueOf(current).Elem(), random)
}

func relabelFields(earlier, current reflect.Value, random *rand.Rand) {
	for index := range earlier.NumField() {
		field, source := earlier.Field(index), current.Field(index)
		// This makes an unexported field settable.
		field = reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
		switch {
		case field.Kind() == reflect.Struct:
			relabelFields(field, source, random)
		case field.Kind() == reflect.Interface && field.Elem().Kind() == reflect.Pointer:
			relabelFields(field.Elem().Elem(), source.Elem().Elem(), random)
		case field.Kind() != reflect.Uint64:
		case earlier.Type().Field(index).Name == "Epoch":
			field.SetUint(source.Uint())
		case random.IntN(2) == 0:
			field.SetUint(source.Uint() + pickOne(random, 0, 1, random.Uint64N(maxReplayLead)))
		}
	}
}
