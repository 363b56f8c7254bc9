package httpserver

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// Proxies holds the networks of the reverse proxies whose X-Forwarded-For header is trusted.
type Proxies []netip.Prefix

// ParseProxies parses IP addresses and networks in CIDR notation.
func ParseProxies(texts []string) (proxies Proxies, _ error) {
	for index, text := range texts {
		prefix, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			prefix, err = address.Prefix(address.BitLen())
		}
		switch {
		case err != nil || prefix != prefix.Masked() || prefix.Addr().Is4In6():
			return nil, fmt.Errorf("trusted_proxies[%d]=%q, expected an IP address or a network such as 192.0.2.0/24", index, text)
		case prefix.Bits() == 0:
			return nil, fmt.Errorf("trusted_proxies[%d]=%q lets every client choose its address, expected the network of the proxies", index, text)
		}
		proxies = append(proxies, prefix)
	}
	return proxies, nil
}

func (p Proxies) containsAddress(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(address.Unmap().WithZone("")) })
}

// findClientAddress returns the last hop of request that is not a trusted proxy. Each proxy appends its
// peer to X-Forwarded-For, so the client controls only the elements before that one.
func (p Proxies) findClientAddress(request *http.Request) string {
	hop, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil || !p.containsAddress(hop.Addr()) {
		return request.RemoteAddr
	}
	for _, text := range slices.Backward(strings.Split(strings.Join(request.Header.Values("X-Forwarded-For"), ","), ",")) {
		previous := parseHop(strings.TrimSpace(text))
		if !previous.IsValid() {
			break
		}
		if hop = previous; !p.containsAddress(hop.Addr()) {
			break
		}
	}
	return hop.String()
}

// parseHop parses an IP address with or without a port. The result is invalid for other text.
func parseHop(text string) netip.AddrPort {
	if address, err := netip.ParseAddr(text); err == nil {
		return netip.AddrPortFrom(address, 0)
	}
	hop, _ := netip.ParseAddrPort(text)
	return hop
}

// restoreClientAddress gives next requests whose RemoteAddr is that of findClientAddress.
func (p Proxies) restoreClientAddress(next http.Handler) http.Handler {
	if len(p) == 0 {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		restored := *request
		restored.RemoteAddr = p.findClientAddress(request)
		next.ServeHTTP(writer, &restored)
	})
}
