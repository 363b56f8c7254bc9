package httpserver

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientAddressComesOnlyFromTrustedProxies(t *testing.T) {
	proxies, err := ParseProxies([]string{"192.0.2.0/24", "2001:db8::1"})
	require.NoError(t, err)
	for _, test := range []struct {
		remoteAddress, expected string
		header                  []string
	}{
		{"198.51.100.1:1", "198.51.100.1:1", []string{"203.0.113.1"}},
		{"192.0.2.1:1", "192.0.2.1:1", nil},
		{"192.0.2.1:1", "203.0.113.2:0", []string{"203.0.113.1, 203.0.113.2"}},
		{"[::ffff:192.0.2.1]:1", "203.0.113.2:7", []string{"203.0.113.1", "203.0.113.2:7,192.0.2.2"}},
		{"[2001:db8::1]:1", "[2001:db8::2]:0", []string{"203.0.113.1, 2001:db8::2"}},
		{"192.0.2.1:1", "192.0.2.1:1", []string{"203.0.113.1, unknown"}},
	} {
		request := &http.Request{RemoteAddr: test.remoteAddress, Header: http.Header{"X-Forwarded-For": test.header}}
		if actual := proxies.findClientAddress(request); actual != test.expected {
			t.Errorf("header %q from %s gave %s, expected %s", test.header, test.remoteAddress, actual, test.expected)
		}
		if actual := Proxies(nil).findClientAddress(request); actual != test.remoteAddress {
			t.Errorf("header %q gave %s without trusted proxies, expected %s", test.header, actual, test.remoteAddress)
		}
	}
}

func TestInvalidProxiesAreRefused(t *testing.T) {
	for _, text := range []string{"", "proxy.invalid", "192.0.2.1/24", "192.0.2.1:80", "::ffff:192.0.2.1", "0.0.0.0/0", "::/0"} {
		_, err := ParseProxies([]string{text})
		require.ErrorContains(t, err, "trusted_proxies[0]")
	}
}

func FuzzForwardedHeader(f *testing.F) {
	f.Add("203.0.113.1:7, [2001:db8::1]:1,192.0.2.2")
	f.Fuzz(func(t *testing.T, header string) {
		request := &http.Request{RemoteAddr: "192.0.2.1:1", Header: http.Header{"X-Forwarded-For": {header}}}
		_, err := netip.ParseAddrPort(Proxies{netip.MustParsePrefix("192.0.2.0/24")}.findClientAddress(request))
		require.NoError(t, err)
	})
}
