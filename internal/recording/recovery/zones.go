package recovery

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A placement says which zone each source is in, and which sources make a quorum.
type placement struct {
	sources []source
	stores  []ledger.Node // by the index of the source
	quorum  ledger.Quorum
}

// placeApart returns the placement of sources that are each a zone of their own, and of which need make a quorum.
func placeApart(sources []source, need int) placement {
	p := placement{sources: sources, stores: make([]ledger.Node, len(sources)), quorum: ledger.Quorum{Stores: need}}
	for i := range p.stores {
		p.stores[i].Name = strconv.Itoa(i)
	}
	return p
}

// placeListed returns the placement of the stores that verify a ledger. The quorum is that of all the stores that the ledger lists.
// A bucket is one place, whatever stores look after it.
func placeListed(ctx context.Context, kv ledger.KV, sources []source) (placement, error) {
	if slices.ContainsFunc(sources, func(s source) bool { _, ok := s.(s3Source); return ok }) {
		return placeApart(sources, 1), nil
	}
	listed, err := ledger.Nodes(ctx, kv, ledger.Store)
	p := placeApart(sources, min(bucket.Quorum, max(len(listed), len(sources))))
	if err != nil || ledger.ZoningOf(listed) == "" {
		return p, err
	}
	p.quorum.TwoZones = true
	for i, s := range sources {
		superblock, err := s.Superblock(ctx)
		if err != nil {
			return p, err
		}
		p.stores[i].Zone = zoneOf(superblock, listed)
	}
	return p, nil
}

// placement returns that of the stores that answer a recovery, which are all that the rebuilt ledger counts on.
func (r *recovery) placement() placement {
	p := placeApart(r.sources, min(bucket.Quorum, len(r.sources)))
	for i, superblock := range r.superblocks {
		p.stores[i].Zone = zoneOf(superblock, r.remains.Stores)
	}
	p.quorum = ledger.QuorumOf(p.stores)
	return p
}

// zoneOf returns the zone of the store that gave a superblock. A store of an older build does not say, but a ledger may list it.
func zoneOf(superblock ledger.Superblock, listed []ledger.Node) string {
	if i := slices.IndexFunc(listed, func(n ledger.Node) bool { return n.Name == superblock.Name }); i >= 0 {
		return cmp.Or(superblock.Zone, listed[i].Zone)
	}
	return superblock.Zone
}

// storesOf returns the stores of some of the sources.
func (p placement) storesOf(sources []source) (stores []ledger.Node) {
	for i, s := range p.sources {
		if slices.Contains(sources, s) {
			stores = append(stores, p.stores[i])
		}
	}
	return stores
}

// spread copies a pack that some stores hold to others, and reports whether a quorum then has it.
// It asks recheck whether a source whose write has failed has the pack all the same, and stops if that returns an error.
func (p placement) spread(ctx context.Context, pk pack.Pack, holding []ledger.Node, recheck func(source) (bool, error)) (bool, error) {
	for i, s := range p.sources {
		if p.quorum.MetBy(holding) || !p.quorum.HelpedBy(holding, p.stores[i]) {
			continue
		}
		saved := s.Write(ctx, pk) == nil
		if !saved {
			var err error
			if saved, err = recheck(s); err != nil {
				return false, err
			}
		}
		if saved {
			holding = append(holding, p.stores[i])
		}
	}
	return p.quorum.MetBy(holding), nil
}

// needsNoMoreStores reports whether all the stores outside one zone are among those that have packs, and are known to hold every pack
// between them. filled has the indexes of the sources that have packs, and are not out of date.
func (r *recovery) needsNoMoreStores(filled []int) bool {
	latest := r.latestSuperblock()
	var audited []string
	for _, i := range filled {
		if i < len(r.superblocks) && r.superblocks[i].Identity == latest.Identity && r.superblocks[i].Audited == latest.Audited {
			audited = append(audited, r.superblocks[i].Name)
		}
	}
	return latest.Audited.CoveredBy(audited)
}
