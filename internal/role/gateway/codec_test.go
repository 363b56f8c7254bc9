package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

func TestUnknownBinaryFieldIsRejectedAtAnyDepth(t *testing.T) {
	query, page := &remintv1.Query{}, &remintv1.Page{}
	items := &remintv1.ListItemsRequest{Page: page}
	for altered, request := range map[proto.Message]proto.Message{
		items: items, page: items, query: &remintv1.ReadRequest{Queries: []*remintv1.Query{{}, query}},
	} {
		decodeRequest := func() error {
			data, err := proto.Marshal(request)
			require.NoError(t, err)
			return unmarshalKnownFields(data, request.ProtoReflect().New().Interface())
		}
		altered.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 7))
		require.ErrorContains(t, decodeRequest(), "has no field number 99")
		altered.ProtoReflect().SetUnknown(nil)
		require.NoError(t, decodeRequest())
	}
}

func TestCommasInJSONStringsAreNoFields(t *testing.T) {
	const query = `{"payment":"a,b\",c\\"}`
	require.Equal(t, 100, countJSONFields([]byte(`{"queries":[`+strings.Repeat(query+",", 99)+query+`]}`)))
}
