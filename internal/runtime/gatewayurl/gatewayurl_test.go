package gatewayurl

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseNormalizesEveryPart(t *testing.T) {
	for text, expectedBase := range map[string]string{
		" HTTP://host:9000/ ":               "http://host:9000",
		"http://host:":                      "http://host",
		"https://[::1]:9000//":              "https://[::1]:9000",
		"http://host/a//b/../c/./":          "http://host/a/c",
		"http://host/a/b/c d":               "http://host/a/b/c%20d",
		"http://host/a%2Fb/@c":              "http://host/a%2Fb/@c",
		"http://host?user=secret@b":         "http://host",
		"http://host?":                      "http://host",
		"http://secret@host":                "http://host",
		"http://a:secret@b@host/?secret#x":  "http://host",
		"http://host/prefix/#/token=secret": "http://host/prefix",
	} {
		parsed, err := Parse(text)
		require.NoError(t, err, text)
		require.Equal(t, expectedBase, parsed.Base)
		require.NotContains(t, parsed.Name, "secret")
	}
}

func TestParseRejectsMalformedURLWithoutPrintingIt(t *testing.T) {
	for _, text := range []string{
		"", "a:secret@host:9000", "ftp://a:secret@host", "http://a:secret@", "http://:9000", "http://a:secret@host:0", "http://host:65536",
		"http://a:secret/b@host", "http://a:12/secret@host", "http://a:#secret@host", "http://a:secret%@host", "http://host,other",
		"http://secret:12?b@host", "http://secret:?b@host/c?d=e",
	} {
		_, err := Parse(text)
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestSplitListKeepsCommasWithinURLs(t *testing.T) {
	require.Equal(t, []string{"http://a:b,c@host?d=1,2", "HTTPS://other"}, SplitList("http://a:b,c@host?d=1,2,HTTPS://other"))
}
