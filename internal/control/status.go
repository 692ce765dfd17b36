package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// This file judges the service's health. Each cell judges itself, by its own clock, and the node that was asked joins the verdicts.

// sampledRooms bounds the heads that one request reads from a cell's ledger. The status page asks twice a second.
const sampledRooms = 20

func (s *server) status(ctx context.Context, in *InCell) (*output[api.Status], error) {
	cells, partial, refusal := gather(ctx, s, *in, "/v1/status", func() (api.Status, *api.Error) { return s.ownStatus(ctx) })
	all := api.Status{Time: s.clock.Now().UTC(), Health: api.HealthOK, Findings: []api.Finding{}, Rooms: []api.RoomStatus{}}
	for _, missing := range partial.Unreachable {
		all.Findings = append(all.Findings, s.judgeMissing(missing))
	}
	for _, c := range cells {
		all.Findings, all.Rooms = append(all.Findings, c.Findings...), append(all.Rooms, c.Rooms...)
	}
	for _, f := range all.Findings {
		if all.Health != api.HealthCritical {
			all.Health = f.Severity
		}
	}
	return respond(all, refusal)
}

// judgeMissing describes a cell that gave no status. A cell of an older build has no such route, but still answers polls.
func (s *server) judgeMissing(missing api.UnreachableCell) api.Finding {
	if missing.Cell == allOthers {
		return api.Finding{Severity: api.HealthCritical, Message: fmt.Sprintf("The other cells cannot be asked: %s.", missing.Reason)}
	}
	if c, known := s.cells.Directory().Named(missing.Cell); known && s.cells.Reachable(c) {
		return api.Finding{Severity: api.HealthWarning, Cell: missing.Cell, Message: fmt.Sprintf("The cell gives no status: %s.", missing.Reason)}
	}
	return api.Finding{Severity: api.HealthCritical, Cell: missing.Cell, Message: "The cell does not answer."}
}

// ownCapacity returns what admission would allow, or no space at all while the stores could not save a room's opening.
func (s *server) ownCapacity() api.Capacity {
	capacity := s.admission.Capacity()
	if s.storesLacking() == nil {
		return capacity
	}
	capacity = capacity.Closed()
	i := slices.IndexFunc(capacity.Resources, func(r api.Resource) bool { return r.Name == string(ledger.Store) })
	if i < 0 {
		i, capacity.Resources = len(capacity.Resources), append(capacity.Resources, api.Resource{Name: string(ledger.Store), Reserve: "none"})
	}
	capacity.Resources[i].Fill, capacity.Resources[i].Shortage = 1, "a new room needs two stores; start those that are down"
	return capacity
}

func (s *server) ownStatus(ctx context.Context) (api.Status, *api.Error) {
	if refusal := s.catchUp(ctx); refusal != nil {
		return api.Status{}, refusal
	}
	rooms, err := s.sampleRooms(ctx)
	if err != nil {
		return api.Status{}, api.AsRefusal(err)
	}
	var found findings
	nodes := s.admission.Nodes()
	unready := s.unreadyNodes()
	found.judgeRoles(s.nodesOfOwnRegion(), unready)
	if s.bucketFails() {
		found.add(api.HealthCritical, "The bucket fails this control node's requests, so no room can open and no feed can be saved.")
	}
	if !s.onS3 {
		found.judgeStores(nodes, s.storesLacking())
		found.judgeStoreZones(s.nodesOfOwnRegion())
	}
	found.judgeNodes(nodes, unready)
	found.judgeMembers(s.fatalMembers())
	found.judgeCapacity(s.ownCapacity(), s.cells.Directory().Own().State)
	found.judgeFeeds(rooms)
	if unserved := s.unservedRooms(); unserved > 0 {
		found.add(api.HealthCritical, "Rooms whose mixer, or whose every relay, is down: %d.", unserved)
	}
	for i := range found {
		if s.cells.Several() {
			found[i].Cell = s.cells.Name()
		}
	}
	return api.Status{Findings: found, Rooms: rooms}, nil
}

// nodesOfOwnRegion leaves out the relays of far sites, which no feed can use in place of the cell's own.
func (s *server) nodesOfOwnRegion() []ledger.Node {
	return slices.DeleteFunc(s.mirror.Nodes(), func(n ledger.Node) bool { return n.Far })
}

// unreadyNodes names those that send heartbeats, but cannot do their job.
func (s *server) unreadyNodes() (names []string) {
	s.cell.Open()
	defer s.cell.Close()
	for _, role := range cell.Roles {
		for _, n := range s.cell.Nodes(role) {
			lostLedger := role != ledger.Relay && n.Report.LedgerLost > ledger.MaxElection // A node of format 9 says only this.
			if isWorking(n.State) && (n.Report.Unready || lostLedger) {
				names = append(names, n.Name)
			}
		}
	}
	return names
}

// unservedRooms counts the live rooms that have no running mixer, or no running relay. They stay so while no other node can take them.
func (s *server) unservedRooms() (count int) {
	s.cell.Open()
	defer s.cell.Close()
	lacks := func(a room.Assignment) bool { return s.cell.Holder(a) == nil }
	for _, r := range s.cell.Rooms() {
		if p := &r.Placement; !r.Ended && (lacks(p.Mixer) || lacks(p.Relay) && lacks(p.Standby)) {
			count++
		}
	}
	return count
}

// sampleRooms returns the first live rooms, with the state of their feeds.
func (s *server) sampleRooms(ctx context.Context) (sample []api.RoomStatus, _ error) {
	rooms := slices.DeleteFunc(s.mirror.Rooms(), func(r ledger.Room) bool { return r.Seats.Ended })
	ids := make([]room.ID, min(len(rooms), sampledRooms))
	for i := range ids {
		ids[i] = rooms[i].ID
	}
	now := s.clock.Now() // The time is taken first, so that a slow read does not make the feeds seem late.
	// A head that the stores do not give is taken at its checkpoint. The feed then counts as stalled, as it is for its viewers.
	heads, err := s.tracks.heads.Heads(ctx, s.ledger, ids)
	for i, head := range heads {
		r := rooms[i]
		r.Details = nil // A list of rooms has no metadata.
		status := api.RoomStatus{Room: s.describe(r)}
		status.Feed, status.BehindS = feedState(&r, &head.Head.Head, now)
		if status.Private { // The expiry is rounded, so that the token stays the same from one request to the next.
			status.ViewerToken = s.viewerKeys.Sign(r.ID, now.UTC().Truncate(time.Hour).Add(viewerTokenLife))
		}
		if !head.Ended {
			sample = append(sample, status)
		}
	}
	return sample, err
}

// promisedSegments is how many segments a feed may be behind live. A new feed has as long to begin.
const promisedSegments = 4

func feedState(r *ledger.Room, head *feed.Head, now clock.Time) (state api.FeedState, behindSeconds float64) {
	state, since := api.FeedLive, head.End()
	if head.Next == 0 {
		state, since = api.FeedStarting, max(r.Placement.Booking.At, r.Seats.LiveAt)
	}
	behind := max(0, now.Sub(since)).Round(time.Millisecond)
	switch {
	case r.Seats.Rehearsal:
		return api.FeedRehearsal, 0
	case behind > promisedSegments*feed.SegmentDuration:
		state = api.FeedStalled
	}
	return state, behind.Seconds()
}

// findings collects what is wrong with one cell.
type findings []api.Finding

func (f *findings) add(severity api.Health, format string, args ...any) {
	*f = append(*f, api.Finding{Severity: severity, Message: fmt.Sprintf(format, args...)})
}

func isWorking(state ledger.State) bool { return state == ledger.Up || state == ledger.Degraded }

// judgeRoles reports each role of which a show needs one node, and has none.
func (f *findings) judgeRoles(nodes []ledger.Node, unready []string) {
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer, ledger.Edge} {
		running := slices.DeleteFunc(slices.Clone(nodes), func(n ledger.Node) bool { return n.Role != role || !isWorking(n.State) })
		switch {
		case len(running) == 0:
			f.add(api.HealthCritical, "Every %s is down, draining or not started.", role)
		case !slices.ContainsFunc(running, func(n ledger.Node) bool { return !slices.Contains(unready, n.Name) }):
			f.add(api.HealthCritical, "No %s is ready.", role)
		}
	}
}

// judgeStores reports that too few stores can take a pack. lacking is what the node's own connections say of that.
func (f *findings) judgeStores(nodes []api.Node, lacking error) {
	var all, usable []ledger.Node
	for _, n := range nodes {
		if n.Role != string(ledger.Store) {
			continue
		}
		store := ledger.Node{Name: n.Name, Zone: n.Zone}
		if all = append(all, store); n.State != string(ledger.Down) && (n.Disk == nil || n.Disk.State != api.DiskFull) {
			usable = append(usable, store)
		}
	}
	if lacking != nil || !ledger.QuorumOf(all).MetBy(usable) {
		f.add(api.HealthCritical, "Too few stores are up, in reach and not full, so no room can open and no feed can be saved.")
	}
}

func (f *findings) judgeNodes(nodes []api.Node, unready []string) {
	list := func(title string, affected func(api.Node) bool) {
		var names []string
		for _, n := range nodes {
			if affected(n) {
				names = append(names, n.Name)
			}
		}
		if len(names) > 0 {
			f.add(api.HealthWarning, "%s: %s.", title, strings.Join(names, ", "))
		}
	}
	for _, title := range []string{"Down", "Degraded", "Draining"} {
		list(title, func(n api.Node) bool { return strings.EqualFold(n.State, title) })
	}
	list("Not ready, as each one's /readyz explains", func(n api.Node) bool { return slices.Contains(unready, n.Name) })
	list("Short of disk", func(n api.Node) bool { return n.Disk != nil && n.Disk.State != api.DiskOK })
}

func (f *findings) judgeCapacity(capacity api.Capacity, state ledger.CellState) {
	if state == ledger.CellDraining || state == ledger.CellRemoved {
		f.add(api.HealthWarning, "The cell is %s, and takes no new rooms.", state)
		return
	}
	if capacity.RoomsLeft == 0 {
		f.add(api.HealthWarning, "New rooms of the default kind are refused.")
	}
	for _, r := range capacity.Resources {
		if r.Shortage != "" {
			f.add(api.HealthWarning, "%s%s.", strings.ToUpper(r.Shortage[:1]), r.Shortage[1:])
		}
	}
}

func (f *findings) judgeFeeds(sample []api.RoomStatus) {
	stalled := 0
	for _, r := range sample {
		if r.Feed == api.FeedStalled {
			stalled++
		}
	}
	if noun := map[bool]string{true: "feed", false: "feeds"}[stalled == 1]; stalled > 0 {
		f.add(api.HealthCritical, "Over %d s behind live: %d %s of the %d listed.", promisedSegments, stalled, noun, len(sample))
	}
}
