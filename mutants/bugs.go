package main

// A mutant is one server bug, and the run that must catch it.
type mutant struct {
	name     string
	scenario string // in scenarios/extra
	rooms    int    // replaces the scenario's number of rooms, unless it is 0
	breaks   string // the promise
	// The bug is planted by replacing the one occurrence of old in file.
	file, old, new string
	// also is a further replacement, which removes a defence behind which the bug would not show. Without the bug, it must keep the promise.
	also *mutant
}

// uninformedMixer keeps a mixer that has lost the ledger from hearing of revocations, which its relay and control both send it.
var uninformedMixer = &mutant{
	file: "internal/node/seats.go", old: "case self != nil && ", new: "case self != nil && n.Role != ledger.Mixer && ",
}

// format9Mixer commits heads, as a mixer does until its cell's upgrade from format 9 is finished.
var format9Mixer = &mutant{file: "internal/mixer/publish/service.go", old: ".Format < format.CommitLogs", new: ".Format <= format.Version"}

// uninformedFormat9Mixer is both of those.
var uninformedFormat9Mixer = &mutant{file: uninformedMixer.file, old: uninformedMixer.old, new: uninformedMixer.new, also: format9Mixer}

// trustingMixer is an uninformedFormat9Mixer that also never refuses a part by itself: it makes no seat check, and keeps
// its parts when it hears of a revocation. After a cut, either would come before the first commit of a part that is stale.
var trustingMixer = &mutant{
	file: "internal/mixer/publish/seatcheck.go", old: "if p.checking || ", new: "if true || ",
	also: &mutant{file: "internal/mixer/publish/publish.go", old: "f != nil && rev > f.seatsRev", new: "false", also: uninformedFormat9Mixer},
}

var mutants = []mutant{
	{
		// Control acknowledges a kick although the room's mixer has not confirmed it, and its log is open.
		name: "no-confirmation", scenario: "stale-seats.yaml", breaks: "absent",
		file: "internal/control/notices.go",
		old:  "case revokes(r.Event, &r.State.Seats):",
		new:  "case false:",
		also: uninformedMixer,
	},
	{
		// This and the next two are bugs of format 9's commit. Parts are published although someone was kicked or muted
		// after they were mixed. Neither their commit nor a seat check compares the seats.
		name: "no-seat-fence", scenario: "stale-seats.yaml", breaks: "absent",
		file: "internal/mixer/publish/seatcheck.go",
		old:  "return f.parts[i].SeatsRev",
		new:  "return ledger.AnySeats",
		also: uninformedFormat9Mixer,
	},
	{
		// The commit's compare is missing, where it is the last defence.
		name: "no-seat-compare", scenario: "stale-seats.yaml", breaks: "absent",
		file: "internal/ledger/commit.go",
		old:  ", NotSince(RevocationKey(a.Room), a.SeatsRev)",
		new:  "",
		also: trustingMixer,
	},
	{
		// A mixer may commit after it was replaced. A claim raises the epoch by rewriting the head, so the compare of
		// the head's revision is the only epoch fence, and the number fence goes with it.
		// The bug shows only in the rooms of the one commit that is in flight at a cut, so it needs many rooms.
		name: "no-epoch-fence", scenario: "late-commits.yaml", rooms: 128, breaks: "saved",
		file: "internal/ledger/commit.go",
		old:  "Unchanged(head, a.From), ",
		new:  "",
		also: format9Mixer,
	},
	{
		// A store acknowledges a pack at once, and writes and syncs it afterwards.
		name: "early-ack", scenario: "power-loss.yaml", breaks: "saved",
		file: "internal/store/store.go",
		old:  "start(s.name, func() error { return s.save(id, buf.Data) })",
		new: `start(s.name, func() error {
			buf.Hold()
			go func() { defer buf.Release(); _ = s.save(id, buf.Data) }()
			return nil
		})`,
	},
	{
		// A mixer commits once one store has the pack. The other two copies are still made, a moment later.
		name: "one-copy", scenario: "lost-disk.yaml", breaks: "saved",
		file: "internal/recording/bucket/disks.go",
		old:  "quorum := ledger.QuorumOf(stores)",
		new:  "quorum := ledger.Quorum{Stores: 1}",
	},
	{
		// A relay sends listeners only the first byte of each video packet but a frame's first.
		name: "cut-packets", scenario: "plain.yaml", breaks: "speaker_delay",
		file: "internal/relay/video.go",
		old:  "s.midFrame = !p.Marker",
		new: `if s.midFrame && len(p.Payload) > 1 {
			p.Payload = p.Payload[:1]
		}
		s.midFrame = !p.Marker`,
	},
	{
		// The same cut on the way into the mix, where no speaker can see it.
		name: "cut-packets-to-mixer", scenario: "plain.yaml", breaks: "mix_complete",
		file: "internal/mixer/align/layer.go",
		old:  "decoded, err := l.decoder.Decode(packets[0].Codec(), l.payloads)",
		new: `for i := 1; i < len(l.payloads); i++ {
			l.payloads[i] = l.payloads[i][:1]
		}
		decoded, err := l.decoder.Decode(packets[0].Codec(), l.payloads)`,
	},
	{
		// Every feed is saved and served with an init section that is not fMP4.
		name: "garbage-init", scenario: "plain.yaml", breaks: "content",
		file: "internal/media/synthetic/engine.go",
		old:  "{ return e.init }",
		new:  "{ return noise[:len(e.init)] }",
	},
	{
		// The mixer plays the first 55% of every audio packet, and says so truthfully in the feed.
		name: "short-audio", scenario: "plain.yaml", breaks: "mix_complete",
		file: "internal/media/synthetic/engine.go",
		old:  "expand(pcm, payload)",
		new:  "expand(pcm, payload[:len(payload)*55/100])",
	},
	{
		// A mixer tells the relays that it has disposed of the sound that it left out, and saves none of it.
		name: "unsaved-speech", scenario: "late-guests.yaml", breaks: "kept",
		file: "internal/mixer/leftover/settle.go",
		old:  "s.out.Add(f.sender.id, f.Stream, new(f.placed(i)))",
		new:  "if f.Video { s.out.Add(f.sender.id, f.Stream, new(f.placed(i))) }",
	},
	{
		// A relay holds the sound that a late guest sends under a mute, and passes it on at the unmute. Only their track takes it.
		name: "saved-under-a-mute", scenario: "late-guests.yaml", breaks: "absent",
		file: "internal/relay/onair/settle.go",
		old:  "e.earliest < max(gate.OpenedAt, gate.LastListenerAt)", new: "gate.OpenedAt == room.Never",
	},
	{
		// A seat that is backstage counts as on air.
		name: "backstage-on-air", scenario: "backstage.yaml", breaks: "absent",
		file: "internal/room/stage.go",
		old:  "s.Speaks() && !s.Backstage && ",
		new:  "s.Speaks() && ",
	},
	{
		// A relay forwards those who are backstage to the guests on stage, whose clients discard them.
		// Both the choice of a slot's source and the check of each packet go by this one value, and either alone keeps the promise.
		name: "backstage-overheard", scenario: "backstage.yaml", breaks: "absent",
		file: "internal/relay/backstage.go",
		old:  "= seats.HearsBackstage(seats.Seat[i].Speaker)",
		new:  "= true",
	},
}
