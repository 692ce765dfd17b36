package ledger

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
)

// A cold start or a recovery may do without a whole zone only if every pack and every change is also outside that zone.
// A [Quorum] ensures that for what is written under the stores' present zones. It says nothing of what an older build wrote,
// or of what was written while the stores had other zones. The stores' audits settle that:
//
// Of the stores outside any one zone, the one with the greatest weight for a pack is one of that pack's homes. So once each of
// those stores has finished an audit under the present zones, they hold every pack between them.
// Each store notes such an audit in its superblock, where it outlives the ledger.

// A Zoning says which of a cell's stores share a zone. It has a hash of each store's name, zone by zone, after the
// latest [Node.ZoneRun], which tells it from an earlier time with the same zones.
//
// It is empty if no zone has several stores, or if the cell's [Quorum] does not demand two zones.
type Zoning string

const zoneSeparator = "|"

func zoningEntry(name string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(name))) }

// ZoningOf returns the zoning of a cell that lists these stores, in the order of their names.
func ZoningOf(listed []Node) Zoning {
	zones := byZone(listed)
	if len(zones) == len(listed) || !QuorumOf(listed).TwoZones {
		return ""
	}
	var since uint64
	var texts []string
	for _, zone := range zones {
		var entries []string
		for _, store := range zone {
			entries, since = append(entries, zoningEntry(store.Name)), max(since, store.ZoneRun)
		}
		texts = append(texts, strings.Join(entries, " "))
	}
	return Zoning(fmt.Sprint(since, zoneSeparator, strings.Join(texts, zoneSeparator)))
}

// CoveredBy reports whether the named stores include all that are outside some one zone. It is false for an empty zoning.
func (z Zoning) CoveredBy(names []string) bool {
	incomplete := 0
	for _, zone := range strings.Split(string(z), zoneSeparator)[1:] {
		missing := func(entry string) bool {
			return !slices.ContainsFunc(names, func(name string) bool { return zoningEntry(name) == entry })
		}
		if slices.ContainsFunc(strings.Fields(zone), missing) {
			incomplete++
		}
	}
	return z != "" && incomplete <= 1
}

// NoteAudited sets [Superblock.Audited] in the superblock that the client gives, and by which it verifies a ledger.
func (c *Client) NoteAudited(z Zoning) {
	c.fence.mu.Lock()
	defer c.fence.mu.Unlock()
	c.fence.superblock.Audited = z
}
