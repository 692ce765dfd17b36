package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
)

// An auditRecord is the superblock in which a store notes its audits. A [ledger.Client] is one.
type auditRecord interface {
	Superblock() ledger.Superblock
	NoteAudited(ledger.Zoning)
}

// A zoneAudit notes under which [ledger.Zoning] the store has last found or copied all of its share of the packs.
// A cold start or a recovery does without a lost zone only if all the other stores have such a note. The zero value notes nothing.
type zoneAudit struct {
	record auditRecord
	zoning ledger.Zoning // of the audit that is under way
}

// begin is called before an audit reads which packs are kept, with the stores by which it finds their homes.
// An audit counts only if it began after the last node of an older build was shut out.
func (z *zoneAudit) begin(listed []ledger.Node) {
	if z.zoning = ""; z.record != nil && z.record.Superblock().Format >= format.ZoneQuorums {
		z.zoning = ledger.ZoningOf(listed)
	}
}

// due reports whether the audit that is under way would be the first under its zoning.
func (z *zoneAudit) due() bool { return z.zoning != "" && z.record.Superblock().Audited != z.zoning }

// finish is called when an audit has left no pack to copy.
func (z *zoneAudit) finish() {
	if z.record != nil {
		z.record.NoteAudited(z.zoning)
	}
}

// forget is called when the disk may no longer be the one that was audited.
func (z *zoneAudit) forget() {
	z.zoning = ""
	z.finish()
}

func publishZoneAudit(n *node.Node) {
	opts := prometheus.GaugeOpts{
		Name: "kiteline_store_zones_unaudited",
		Help: "1 until this store has checked its packs under the stores' present zones. Until then a restart of the ledger, " +
			"or a recovery, cannot do without another zone that has several stores.",
	}
	promauto.With(n.Metrics).NewGaugeFunc(opts, func() float64 {
		if n.Superblock().Audited != ledger.ZoningOf(n.Mirror.Nodes(ledger.Store)) {
			return 1
		}
		return 0
	})
}
