package nodedir

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

var (
	hostNamePattern = regexp.MustCompile(`^\w([\w-]{0,61}\w)?(\.\w([\w-]{0,61}\w)?)*\.?$`)
	// numericHostPattern matches a mistyped IPv4 address, such as 10.0.1 or 010.0.0.1. Some resolvers
	// would read it as another address.
	numericHostPattern = regexp.MustCompile(`(?i)(^|\.)(\d+|0x[0-9a-f]+)\.?$`)
)

// CheckHost returns an error unless host is an IP address or a well-formed host name.
func CheckHost(host string) error {
	if _, err := netip.ParseAddr(host); err != nil && (!hostNamePattern.MatchString(host) || numericHostPattern.MatchString(host)) {
		return fmt.Errorf("host %q is neither an IP address nor a host name", host)
	}
	return nil
}

// splitAddress parses [HOST]:PORT, the value of the setting with name.
func splitAddress(name, address string) (host string, port uint64, err error) {
	host, portText, splitErr := net.SplitHostPort(address)
	if port, err = strconv.ParseUint(portText, 10, 16); splitErr != nil || err != nil || port == 0 {
		return "", 0, fmt.Errorf("%s=%q, expected HOST:PORT with a port from 1 to 65535", name, address)
	}
	if err := CheckHost(host); host != "" && err != nil {
		return "", 0, fmt.Errorf("%s=%q: %w", name, address, err)
	}
	return host, port, nil
}

// isWildcard reports whether host stands for all interfaces.
func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// MakeListenAddress validates the address at which others reach a node, and returns the address on
// which it listens: the same port on all interfaces, unless address is on loopback.
func MakeListenAddress(address string) (string, error) {
	switch host, port, err := splitAddress("address", address); {
	case err != nil:
		return "", err
	case isWildcard(host):
		return "", fmt.Errorf("address=%q, expected a HOST:PORT at which others reach the node", address)
	case net.ParseIP(host).IsLoopback() || host == "localhost":
		return address, nil
	default:
		return fmt.Sprintf(":%d", port), nil
	}
}

// CheckAddress validates the address at which others reach a node.
func CheckAddress(address string) error {
	_, err := MakeListenAddress(address)
	return err
}
