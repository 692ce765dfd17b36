package store

import (
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/store/disk"
)

// watchedPerAudit covers four million packs, for a stat of each range. A larger disk takes several audits.
const watchedPerAudit = 4096

// A folderWatch finds the pack ranges whose folders have changed since their audit, as when someone has removed files.
type folderWatch struct {
	versions map[pack.Range]disk.Version
	order    []pack.Range
	next     int
}

// note is called just before a pack range is listed.
func (w *folderWatch) note(d *disk.Disk, packRange pack.Range) {
	if _, known := w.versions[packRange]; !known {
		w.order = append(w.order, packRange)
	}
	w.versions[packRange] = d.RangeVersion(packRange)
}

// changed looks at all pack ranges, or at those whose turn it is.
func (w *folderWatch) changed(d *disk.Disk, all bool) (packRanges []pack.Range) {
	for i := 0; i < len(w.order) && (all || i < watchedPerAudit); i++ {
		w.next = (w.next + 1) % len(w.order)
		if packRange := w.order[w.next]; d.RangeVersion(packRange).Since(w.versions[packRange]) {
			packRanges = append(packRanges, packRange)
		}
	}
	return packRanges
}
