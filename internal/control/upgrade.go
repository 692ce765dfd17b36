package control

import (
	"context"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A cell is upgraded one node at a time. A node of the build before would drop what it does not know from a room's record,
// or fail to enforce it. So a request that needs this build waits until every node that has not been removed runs it.

// needsThisBuild reports whether r would store something that the build before does not know.
func (r *Request) needsThisBuild() bool {
	if o := r.Open; o != nil {
		described := room.OpeningDigest(o.Host, o.Metadata) != 0
		return described || o.Rehearsal || o.Private || o.RetentionS != 0
	}
	c := &r.Change
	user := c.User
	if c.Op == room.Ask {
		user.ID = "" // That build gave viewers ids too.
	}
	return c.Op.Recent() || c.Moderator || c.Backstage || user != room.User{}
}

// checkUpgraded refuses r if it needs a build that some node does not run.
func (s *server) checkUpgraded(ctx context.Context, r *Request) *api.Error {
	if !r.needsThisBuild() {
		return nil
	}
	nodes := s.mirror.Nodes()
	var runs uint64 // Every start of a node raises this.
	for _, n := range nodes {
		runs += n.Run
	}
	if s.upgradedRuns.Load() == runs {
		return nil
	}
	switch name, err := ledger.Outdated(ctx, s.ledger, nodes); {
	case err != nil:
		return api.AsRefusal(err)
	case name != "":
		return refuse(api.Unavailable, "that needs a newer kiteline on %s; upgrade that node, or remove it if it is gone, and ask again", name)
	}
	s.upgradedRuns.Store(runs)
	return nil
}
