package admission

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// A room is admitted only if the stores can hold diskHorizon more of every feed above their floors.
	diskHorizon = time.Minute
	// A disk's floor is what the live rooms go on writing to after admission has closed. It lasts
	// for operatorTime, and is at least leastFloor, but is never more than floorShare of the disk.
	operatorTime = 15 * time.Minute
	floorShare   = 0.05

	// Each pack takes one inode on each of its stores. A mixer seals a pack for each
	// part, but no more than packsPerMixer a second unless the packs are full.
	packsPerRoom  = feed.PartsPerSegment
	packsPerMixer = 10
)

var leastFloor = space.Amount{Bytes: 10 << 30, Inodes: 100_000}

// A diskUnit is one of the two things that a disk runs out of.
type diskUnit func(space.Amount) float64

func inBytes(a space.Amount) float64  { return float64(a.Bytes) }
func inInodes(a space.Amount) float64 { return float64(a.Inodes) }

func diskFree(m *cell.Node) space.Amount {
	return space.Amount{Bytes: m.Report.DiskFree, Inodes: m.Report.InodesFree}
}

func diskSize(m *cell.Node) space.Amount {
	return space.Amount{Bytes: m.Report.DiskSize, Inodes: m.Report.Inodes}
}

// diskSpare returns the space above the floor of a node's disk.
func (c *Controller) diskSpare(m *cell.Node) space.Amount {
	if m.Report.DiskFull && m.Report.DiskFree > 0 && m.Report.InodesFree > 0 {
		return space.Amount{Inodes: m.Report.InodesFree} // It lacks the bytes for a large pack, or has reached a quota.
	}
	var writes space.Amount // in operatorTime
	if m.Role == ledger.Store {
		packs := min(packsPerRoom*c.booked[roomCount], int64(packsPerMixer*len(c.cell.Available(ledger.Mixer))))
		share := min(1, copies/float64(len(c.cell.Nodes(ledger.Store))))
		writes = space.Amount{Bytes: c.booked[feedBytes], Inodes: packs}.Times(share * operatorTime.Seconds())
	}
	floor := leastFloor.Plus(writes.Minus(leastFloor)).AtMost(diskSize(m).Times(floorShare))
	return diskFree(m).Minus(floor)
}

// withDisks returns those of nodes that have reported a disk's size in unit.
func withDisks(nodes []*cell.Node, unit diskUnit) []*cell.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(m *cell.Node) bool { return unit(diskSize(m)) == 0 })
}

// diskLimits returns the limits of the stores' bytes, of their inodes, and of the control nodes' disks.
func (c *Controller) diskLimits() []limit {
	bytes, inodes := c.storeLimit("disk", "bytes", inBytes), c.storeLimit("inodes", "inodes", inInodes)
	bytes.rates[feedBytes] = diskHorizon.Seconds()
	// The rate of packs is the lower of two lines. Either is an upper bound, so we take the one that admits more.
	if saturated := packsPerMixer * diskHorizon.Seconds() * float64(len(c.cell.Available(ledger.Mixer))); inodes.size > 2*saturated {
		inodes.base, inodes.rates[roomCount] = saturated, packsPerRoom*diskHorizon.Seconds()/ledger.HeadsPerTxn
	} else {
		inodes.rates[roomCount] = packsPerRoom * diskHorizon.Seconds()
	}
	// A cell on S3, or on an etcd of the operator's, has no such disks.
	return slices.DeleteFunc([]limit{bytes, inodes, c.ledgerLimit()}, func(l limit) bool { return l.size == unknown })
}

// storeLimit returns a limit whose size is how much of the feeds the stores have space for.
//
// A pack is saved if any two stores take it. So admission needs three stores with space, of
// which any one may fail, or all that are up if those are fewer. Fuller stores do not count.
func (c *Controller) storeLimit(name, unitName string, unit diskUnit) limit {
	l := limit{name: name, size: unknown, reserve: "up to a twentieth of each store's " + unitName}
	stores := withDisks(c.cell.Available(ledger.Store), unit)
	spare := func(m *cell.Node) float64 { return unit(c.diskSpare(m)) }
	slices.SortStableFunc(stores, func(a, b *cell.Node) int { return cmp.Compare(spare(b), spare(a)) })
	// Packs are spread evenly, so the n roomiest stores hold n/copies times what the last of them does.
	for i, m := range stores {
		n := i + 1
		spread := max(1, float64(n)/copies)
		if size := spread * spare(m); n == min(copies, len(stores)) || n > copies && size > l.size {
			l.size, l.taken = size, spread*unit(diskSize(m).Minus(diskFree(m)))
			l.shortage = fmt.Sprintf("the stores are short of %s (%s); delete recordings ('kiteline room recordings' lists them), or add a store",
				unitName, describeDisks(stores[i:]))
		}
	}
	return l
}

// ledgerLimit is full unless a majority of the ledger's members are up and above their floors.
// Rooms have no price in it, because a member already sets aside twice the ledger's size.
func (c *Controller) ledgerLimit() limit {
	l := limit{name: "ledger", size: unknown, reserve: "the disks of a minority of the control nodes"}
	members := withDisks(c.cell.Available(ledger.Control), inBytes)
	if len(members) == 0 {
		return l
	}
	slices.SortStableFunc(members, func(a, b *cell.Node) int { return cmp.Compare(c.diskFill(a), c.diskFill(b)) })
	last := min(len(withDisks(c.cell.Nodes(ledger.Control), inBytes))/2, len(members)-1)
	// The limit counts in shares of a disk. Its tiny base makes it overflow when nothing is spare.
	fill := c.diskFill(members[last])
	l.size, l.taken, l.base = 1-fill, fill, 1e-8
	l.shortage = fmt.Sprintf("the control nodes' disks are nearly full (%s); free space on them", describeDisks(members[last:]))
	return l
}

// LedgerIsShort reports whether the control nodes' disks are too full for another room.
func (c *Controller) LedgerIsShort() bool { return c.ledgerLimit().taken >= 1 }

// LedgerIsTight reports whether a member of the ledger has under a fifth of its disk free beside its reserves.
// On the smallest disks, one more step of the database's growth would close admission.
func (c *Controller) LedgerIsTight() bool {
	return slices.ContainsFunc(withDisks(c.cell.Available(ledger.Control), inBytes), func(m *cell.Node) bool {
		return m.Report.DiskFree < m.Report.DiskSize/5
	})
}

// LedgerDisk returns the size in bytes of the smallest disk of the ledger's members, or 0 if none is known.
func (c *Controller) LedgerDisk() (least int64) {
	for _, m := range withDisks(c.cell.Nodes(ledger.Control), inBytes) {
		least = min(cmp.Or(least, m.Report.DiskSize), m.Report.DiskSize)
	}
	return least
}

// diskFill returns how far a disk is on its way to its floor, from 0 to 1, in bytes or in inodes.
func (c *Controller) diskFill(m *cell.Node) (fill float64) {
	used, spare := diskSize(m).Minus(diskFree(m)), c.diskSpare(m)
	for _, unit := range []diskUnit{inBytes, inInodes} {
		if unit(used) > 0 {
			fill = max(fill, unit(used)/(unit(used)+unit(spare)))
		}
	}
	return fill
}

func describeDisks(nodes []*cell.Node) string {
	var texts []string
	for _, m := range nodes {
		text := fmt.Sprintf("%s has %d MiB", m.Name, m.Report.DiskFree>>20)
		if m.Report.Inodes > 0 && m.Report.Inodes < space.Unlimited {
			text += fmt.Sprintf(" and %d inodes", m.Report.InodesFree)
		}
		texts = append(texts, text+" left")
	}
	return strings.Join(texts, ", ")
}

// describeDisk returns nil for a node that keeps nothing on a disk.
func (c *Controller) describeDisk(m *cell.Node) *api.Disk {
	switch {
	case m.Report.DiskSize == 0 && m.Report.DiskFails: // A dead disk does not even tell its size.
		return &api.Disk{State: api.DiskFull, Fill: 1}
	case m.Report.DiskSize == 0:
		return nil
	}
	d := &api.Disk{State: api.DiskOK, Fill: c.diskFill(m), FreeBytes: m.Report.DiskFree, FreeInodes: m.Report.InodesFree}
	if m.Report.Inodes == 0 || m.Report.Inodes >= space.Unlimited {
		d.FreeInodes = -1
	}
	if m.Report.DiskFull || m.Report.DiskFails {
		d.State = api.DiskFull
	} else if d.Fill >= 1 {
		d.State = api.DiskLow
	}
	return d
}
