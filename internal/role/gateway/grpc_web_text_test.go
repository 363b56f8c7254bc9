package gateway

import (
	"bufio"
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestGRPCWebTextCarriesAStream(t *testing.T) {
	type text = wrapperspb.StringValue
	handler := acceptGRPCWebText(connect.NewServerStreamHandler("/test.Service/Echo",
		func(_ context.Context, request *connect.Request[text], stream *connect.ServerStream[text]) error {
			return stream.Send(request.Msg)
		}))
	sendRequest := func(body string) (header http.Header, decoded string) {
		request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/test.Service/Echo", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Content-Type", grpcWebTextType)
		handler.ServeHTTP(recorder, request)
		require.Equal(t, grpcWebTextType, recorder.Header().Get("Content-Type"))
		data, err := io.ReadAll(&base64Body{source: bufio.NewReader(recorder.Body)})
		require.NoError(t, err)
		return recorder.Header(), string(data)
	}
	const prefix, message = "\x00\x00\x00\x00\x04", "\x0a\x02ab"
	_, response := sendRequest(base64.StdEncoding.EncodeToString([]byte(prefix)) + base64.StdEncoding.EncodeToString([]byte(message)))
	require.True(t, strings.HasPrefix(response, prefix+message), "response=%q", response)
	require.Contains(t, response, "grpc-status: 0")
	header, _ := sendRequest("????????")
	require.NotContains(t, []string{"", "0"}, header.Get("Grpc-Status"))
}

// The limits of a request count decoded bytes, so characters that decode to nothing would escape them.
func TestGRPCWebTextRefusesLineBreaksAtOnce(t *testing.T) {
	const byteCount = 1 << 20
	source := strings.NewReader(strings.Repeat("\r\n", byteCount/2))
	_, err := io.ReadAll(&base64Body{source: bufio.NewReader(source)})
	require.ErrorIs(t, err, errLineBreak)
	require.Greater(t, source.Len(), byteCount/2)
}
