package control

import (
	"cmp"
	"context"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// The ledger forgets a room soon after its end, and only the catalog knows of it then.
// That is read from the stores, so it is left to the requests that need it, and the batcher
// never waits for it.

// open has the batcher open a room, unless the catalog shows that it was opened long ago.
func (s *server) open(ctx context.Context, r *Request) *api.Error {
	for r.Catalog = *s.lastCatalog.Load(); ; s.lastCatalog.Store(new(r.Catalog)) {
		switch listed, err := s.catalog.Knows(ctx, r.Catalog.Root, r.Room); {
		case err != nil:
			return refusalOf(r.Room, err)
		case listed:
			return usedUp(r.Room)
		}
		r.Answered = false
		if refusal := s.queue.submit(ctx, r); refusal != errNewCatalog {
			return refusal
		}
	}
}

// recall corrects a refusal that says that there is no such room, if it has only ended.
//
// A speaker's token proves that the room was opened. If the ledger has never held it, the control
// nodes are on the wrong disks. Clients hang up on not_found, so they are told to try again instead.
func (s *server) recall(ctx context.Context, id room.ID, refusal *api.Error) *api.Error {
	if refusal.Code != api.NotFound {
		return refusal
	}
	status, d, err := s.locate(ctx, id)
	removed, abandoned := d.RemovedHolder(id)
	switch role := holder(ctx).Role; {
	case err != nil:
		return refusalOf(id, err)
	case status == catalog.Unknown && d.MayBeElsewhere(id) != nil:
		return api.AsRefusal(d.MayBeElsewhere(id))
	case status == catalog.Unknown && abandoned && id.Cell() != s.cells.Name():
		return refuse(api.NotFound, "room %s is of cell %s, which was removed from the service", id, removed.Name)
	case status == catalog.Recorded:
		return refusalOf(id, room.ErrEnded)
	case status == catalog.Unknown && (role == token.Host || role == token.Guest):
		return refuse(api.Unavailable, "this ledger has never held room %q, so the control nodes may be on the wrong disks; try again later", id)
	}
	return refusal
}

// forgotten returns the answer to a change of a room that the ledger does not hold, if it was rebuilt so lately
// that the change may be a repeat of one whose answer was lost with the old ledger. Otherwise it returns nil.
func (s *server) forgotten(ctx context.Context, id room.ID, refusal *api.Error) *api.Error {
	if refusal.Code != api.NotFound {
		return nil
	}
	switch at, err := ledger.RecoveredAt(ctx, s.ledger); {
	case err != nil:
		return refusalOf(id, err)
	case at != 0 && s.clock.Now().Sub(at).Abs() < time.Minute:
		return refuse(api.Unavailable,
			"a recovery has just ended every room, and has not kept the answers, so this change may or may not have happened before it")
	}
	return nil
}

func (s *server) statusOf(ctx context.Context, id room.ID) (catalog.Status, error) {
	statuses, err := s.catalog.Statuses(ctx, s.ledger, []room.ID{id})
	if err != nil {
		return catalog.Unknown, err
	}
	return statuses[0], nil
}

// locate is statusOf with the current directory, if the room is unknown here.
func (s *server) locate(ctx context.Context, id room.ID) (status catalog.Status, d ledger.Directory, err error) {
	if status, err = s.statusOf(ctx, id); err == nil && status == catalog.Unknown {
		d, err = ledger.ReadDirectory(ctx, s.ledger)
	}
	return status, d, err
}

// deleteRecording succeeds for a recording that is not there, so that it can be asked again.
// It answers once no edge can serve the recording. So does a repeat, which cannot tell how long ago the deletion was.
func (s *server) deleteRecording(ctx context.Context, in *InRoom) (*output[api.Deletion], error) {
	status, d, err := s.locate(ctx, in.Room)
	if err == nil && status == catalog.Unknown {
		if err := d.MayBeElsewhere(in.Room); err != nil {
			return nil, reply(api.AsRefusal(err))
		}
		if c, removed := d.RemovedHolder(in.Room); removed {
			return nil, reply(refuse(api.Forbidden, "room %s may be of cell %s, which was removed from the service with its recordings; "+
				"delete it at that cell's own control nodes, or `kiteline cell add` the cell first", in.Room, c.Name))
		}
		status, err = s.deleteIfItMayTurnUp(ctx, in.Room)
	}
	recorded := status == catalog.Recorded
	unfinished := recorded
	if status == catalog.Deleted { // The end of a rehearsal only begins its deletion.
		unfinished, err = ledger.DeletionBegun(ctx, s.ledger, in.Room)
	}
	if unfinished {
		err = s.deleter.Delete(ctx, in.Room)
	}
	if deleted := time.Now(); err == nil && status != catalog.Unknown {
		err = cmp.Or(s.queue.awaitWitnesses(ctx), ledger.AwaitLeases(ctx, deleted))
	}
	return respond(api.Deletion{Deleted: recorded}, refusalOf(in.Room, err))
}

// deleteIfItMayTurnUp begins to delete a room that the cell does not know, and returns its status. It does so only after a recovery,
// which may have gone by a backup or a replica that lacked the room. The next would bring it back.
func (s *server) deleteIfItMayTurnUp(ctx context.Context, id room.ID) (catalog.Status, error) {
	identity, err := ledger.ReadIdentity(ctx, s.ledger)
	if err != nil || identity.RecoveryGeneration <= 1 {
		return catalog.Unknown, err
	}
	searched, err := ledger.ReadCatalog(ctx, s.ledger)
	if err != nil {
		return catalog.Unknown, err
	}
	if status, err := s.statusOf(ctx, id); err != nil || status != catalog.Unknown {
		return status, err
	}
	return catalog.Deleted, ledger.BeginUnknownDeletion(ctx, s.ledger, id, searched)
}

func (s *server) ownRecordings(ctx context.Context, after catalog.Cursor, limit int) (list api.RecordingList, _ *api.Error) {
	if refusal := s.catchUp(ctx); refusal != nil {
		return list, refusal
	}
	ends := map[room.ID]catalog.End{}
	for _, r := range s.mirror.Rooms() {
		if r.Seats.Ended {
			ends[r.ID] = catalog.End{Decided: r.Seats.EndedAt, Written: s.endSeen(r.ID)}
		}
	}
	feeds, err := s.catalog.List(ctx, s.ledger, after, limit, ends)
	if err == nil {
		listed := make([]*ledger.Feed, len(feeds))
		for i := range feeds {
			listed[i] = &feeds[i].Feed
		}
		err = s.tracks.heads.Complete(ctx, s.ledger, listed...)
	}
	if err != nil {
		return list, refuse(api.Unavailable, "list the recordings: %v", err)
	}
	// This comes second, so a room that the mirror lacks has been retired, and is not one that has only just opened.
	if refusal := s.catchUp(ctx); refusal != nil {
		return list, refusal
	}
	for _, f := range feeds {
		r := api.Recording{ID: f.Room, Segments: f.Next.Segment(), Cursor: f.Position.String()}
		r.Private, r.RetentionS = f.Private, int64(f.Retention.Seconds())
		state, known := s.mirror.Room(f.Room)
		r.Live = known && !state.Seats.Ended
		if f.Next > 0 {
			r.Until, r.Bytes = f.End().UTC(), int64(f.Size())
		}
		list.Recordings = append(list.Recordings, r)
	}
	return list, nil
}

// endSeen returns when this node first saw that a room has ended.
func (s *server) endSeen(id room.ID) clock.Time {
	at, _ := s.endsSeen.LoadOrStore(id, s.clock.Now())
	return at.(clock.Time)
}

// noteEnds keeps endSeen prompt, and forgets the rooms that are retired, until ctx ends.
func (s *server) noteEnds(ctx context.Context) {
	for changed := range s.mirror.Changes(ctx) {
		for _, id := range changed.Rooms {
			if r, _ := s.mirror.Room(id); r.Seats.Ended {
				s.endSeen(id)
			} else {
				s.endsSeen.Delete(id)
			}
		}
	}
}
