package storefront

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/remint/remint/internal/market"
)

func TestMessageHasEveryOperationField(t *testing.T) {
	for _, kind := range market.ListOperationKinds() {
		operation, next := market.Operation{Kind: kind, HasMaxPrice: true, HasCreator: true}, uint64(0)
		operation.VisitFields(func(_ string, value *uint64) { next++; *value = next })
		message := convertOperation(operation).ProtoReflect()
		operation.VisitFields(func(name string, value *uint64) {
			if actual := message.Get(message.Descriptor().Fields().ByName(protoreflect.Name(name))).Uint(); actual != *value {
				t.Errorf("%s has %s=%d, expected %d", kind, name, actual, *value)
			}
		})
	}
}
