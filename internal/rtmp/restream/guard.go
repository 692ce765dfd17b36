package restream

import (
	"net/netip"
	"slices"
)

// special has the ranges of IANA's special-purpose registries that package netip takes for public.
var special = prefixes(
	"0.0.0.0/8", "100.64.0.0/10", "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "198.18.0.0/15", "198.51.100.0/24", "203.0.113.0/24",
	"240.0.0.0/4", "2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20",
	"168.63.129.16/32", // Azure's hosts serve their guests here.
)

var (
	globalIPv6 = netip.MustParsePrefix("2000::/3")
	// nat64 holds IPv4 addresses, for a machine that has only IPv6.
	nat64 = netip.MustParsePrefix("64:ff9b::/96")
)

func prefixes(texts ...string) (list []netip.Prefix) {
	for _, text := range texts {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}

// permitted reports whether a feed may be sent to an address: one that the operator allows, or a public one that is none of the cell's own.
func permitted(addr netip.Addr, allowed []netip.Prefix, own []netip.Addr) bool {
	if addr = addr.Unmap().WithZone(""); nat64.Contains(addr) {
		addr = netip.AddrFrom4([4]byte(addr.AsSlice()[12:]))
	}
	holds := func(p netip.Prefix) bool { return p.Contains(addr) }
	switch {
	case slices.ContainsFunc(allowed, holds):
		return true
	case !addr.IsGlobalUnicast() || addr.IsPrivate() || slices.ContainsFunc(special, holds):
		return false
	case addr.Is6() && !globalIPv6.Contains(addr):
		return false
	}
	return !slices.ContainsFunc(own, func(node netip.Addr) bool { return node.Unmap().WithZone("") == addr })
}
