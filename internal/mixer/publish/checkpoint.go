package publish

import (
	"encoding/json"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// A checkpoint is a copy of a committed head, saved in a pack. `kiteline recover`
// rebuilds a lost ledger from checkpoints, because the parts in a pack do not show
// whether the ledger accepted them.
//
// Each pack holds a checkpoint for every room that has parts in it, so in a steady
// feed the newest checkpoint is one part behind the ledger.
type checkpoint struct {
	room room.ID
	head feed.Head
	// retracts is the room whose refused parts this head is to replace, or nil.
	retracts *feedState
}

const (
	// maxCheckpointLag is how many parts a live room's head may be ahead of its newest
	// checkpoint. That bounds the loss if its last pack is damaged on every store.
	maxCheckpointLag = 3
	// maxCheckpointsPerPack keeps a pack within its format. A checkpoint takes about 250 bytes.
	maxCheckpointsPerPack = 1000
)

func (f *feedState) checkpoint() checkpoint { return checkpoint{room: f.bid.Room, head: f.head.Head} }

func (c checkpoint) packAs(kind pack.Kind, b *pack.Builder) {
	if kind == pack.Checkpoint {
		c.head.Cursors, c.head.Settled = nil, nil // a recovered room is never resumed
	}
	b.Add(pack.Label{Room: c.room, Kind: kind, Part: c.head.Next}, c.head.Encode())
}

// packAirNews adds what the room's air log has gained since its last pack. So the packs of a feed say who was on air, and under
// which name, up to its last part, and late media can still be judged when the ledger is lost.
func (f *feedState) packAirNews(b *pack.Builder) {
	version := f.seats.Version
	if f.packed > 0 {
		version = max(version, f.parts[f.packed-1].SeatsVersion)
	}
	if version <= f.airPacked {
		return
	}
	var news room.AirLog // If a part has come before its seats, this says that nobody is known to be on air.
	if version == f.seats.Version {
		if news = f.seats.AirNews(f.airPacked); f.head.Private {
			news.Merge(f.seats.BanNewsAfter(f.airPacked))
		}
		for _, seat := range f.seats.Seat {
			if seat.Name != "" && seat.Name != seat.User.Name {
				news.Merge(room.Participants{Names: map[room.Speaker]string{seat.Speaker: seat.Name}})
			}
		}
		f.airPacked = version
	}
	text, _ := json.Marshal(news) // It has no type that can fail.
	b.Add(pack.Label{Room: f.bid.Room, Kind: pack.AirNews, Part: feed.Part(version)}, text)
}

// checkpointIfBehind queues a checkpoint without waiting for the room's next part, if the
// one at saved is too old: after the commit of a backlog, or because no part will follow.
func (p *Publisher) checkpointIfBehind(f *feedState, saved feed.Part) {
	if lag := f.head.Next - saved; lag > maxCheckpointLag || lag > 0 && f.head.Ended {
		p.checkpoints = append(p.checkpoints, f.checkpoint())
	}
}

// packCheckpoints moves queued checkpoints into b, and returns them.
func (p *Publisher) packCheckpoints(b *pack.Builder) []checkpoint {
	n := min(len(p.checkpoints), maxCheckpointsPerPack)
	packed := p.checkpoints[:n:n]
	p.checkpoints = p.checkpoints[n:]
	for _, c := range packed {
		if c.packAs(pack.Checkpoint, b); c.isLatestProposal() {
			c.packAs(pack.Proposal, b)
		}
	}
	return packed
}
