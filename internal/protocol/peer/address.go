package peer

import "net/netip"

// ParseAddress returns the unit by which anonymous clients share resources: the IPv4 address of
// hostPort, or the first address of its IPv6 /64 network. A host name gives the zero Addr.
func ParseAddress(hostPort string) netip.Addr {
	addressPort, _ := netip.ParseAddrPort(hostPort)
	address := addressPort.Addr().Unmap()
	if address.Is6() && !address.IsLoopback() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}
