//go:build linux

package test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
)

func pickOne[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

// fillMessage gives about half of the fields of message small or extreme values.
func fillMessage(message protoreflect.Message, random *rand.Rand) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		switch {
		case random.IntN(2) == 0 || field.IsMap():
		case field.IsList():
			list := message.Mutable(field).List()
			for range pickOne(random, 1, 1, 2, 5) {
				list.Append(drawFieldValue(field, list.NewElement(), random))
			}
		default:
			message.Set(field, drawFieldValue(field, message.NewField(field), random))
		}
	}
}

func drawFieldValue(field protoreflect.FieldDescriptor, zero protoreflect.Value, random *rand.Rand) protoreflect.Value {
	number := pickOne(random, 0, 1, 2, random.Uint64N(30), random.Uint64N(30), 4096, 1<<31,
		math.MaxInt64, math.MaxUint64)
	switch zero.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(true)
	case uint64:
		return protoreflect.ValueOf(number)
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case string:
		return protoreflect.ValueOf(
			pickOne(random, "0", "1", "3.0.0", "3.9999.9999", "-1.-1.-1", "18446744073709551615", "mint"),
		)
	case []byte:
		return protoreflect.ValueOf(
			bytes.Repeat([]byte{byte(number)}, pickOne(random, 1, 8, 18, 32, 32, 33, 150, 1025)),
		)
	}
	if field.Message() != nil {
		fillMessage(zero.Message(), random)
	}
	return zero
}

// sendArbitraryRequest abandons the response after a short time, because some requests wait for a later height.
func sendArbitraryRequest(
	ctx context.Context, url string, method protoreflect.MethodDescriptor, random *rand.Rand,
) (isAccepted bool) {
	message := dynamicpb.NewMessage(method.Input())
	fillMessage(message, random)
	body, _ := proto.Marshal(message) // Every field is valid.
	contentType := "application/proto"
	if method.IsStreamingServer() {
		body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
		contentType = "application/connect+proto"
	}
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	url += "/" + string(method.Parent().FullName()) + "/" + string(method.Name())
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body)) // The URL is valid.
	request.Header.Set("Content-Type", contentType)
	response, err := monitorClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode == http.StatusOK
}

// No value from a client reaches a panic (I19). The test covers each method of the API without a change.
func TestArbitraryRequestsCauseNoPanic(t *testing.T) {
	const requestsPerMethod = 200
	n := startLoadedNetwork(t)
	var senders sync.WaitGroup
	var acceptedCount atomic.Int64
	protoregistry.GlobalFiles.RangeFilesByPackage("remint.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				random := rand.New(rand.NewPCG(*firstSeed, uint64(index)))
				senders.Go(func() {
					for range requestsPerMethod {
						if sendArbitraryRequest(t.Context(), n.Gateways[0], methods.Get(index), random) {
							acceptedCount.Add(1)
						}
					}
				})
			}
		}
		return true
	})
	senders.Wait()
	t.Logf("accepted_count=%d", acceptedCount.Load())
	require.Greater(t, acceptedCount.Load(), int64(requestsPerMethod))
	// The HTTP server recovers from a panic in a handler, and logs it.
	require.Zero(t, n.countLogLines("panic", n.listNodes()...), "see %s", n.getLogPath("gateway-0"))
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}
