package store

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A draft is an addendum in the making. It takes only those packets into the speakers' tracks that are shown to have been on air.
//
// The room's own air log shows that, unless a recovery has cut it short. Then the relays' attestations count too. Each is
// no more than its relay has read in the ledger, so it is true of any relay's packets. Relays hand in in any order, and some
// never do. So none waits for another: the addenda keep the attestations, and the packets that a later one may yet prove.
type draft struct {
	ledger.Annex
	earlier      feed.Bundle // the tracks of the room's addenda, if it needs attestations
	attestations []room.AirLog
	sum          uint32 // of the attestations' checksums, which stands for the set of them
	laterHost    bool   // An attestation has given the air log a host that the recovery did not find.

	table         feed.Bundle
	data          []byte
	kept, leftOut int // bytes of payload
}

// An undecidedRun is an element of the JSON in a [feed.Undecided] track.
type undecidedRun struct {
	Speaker room.Speaker `json:"speaker"`
	Stream  trunk.Stream `json:"stream"`
	Source  uint64       `json:"source"`
	Arrived clock.Time   `json:"arrived"`
	Records []byte       `json:"records"`
}

// A proof is the end of one on-air interval, and the log that has it.
type proof struct {
	*room.AirLog
	revocation *room.Revocation
}

// final reports whether control wrote the revocation. Any other only says how far its log reaches.
func (p proof) final() bool { return p.revocation.Cutoff != room.Cutoff{} }

// covers reports whether a run came before the interval's end.
func (p proof) covers(run *addendum.Run) bool {
	return p.revocation.Follows(run.Arrived, run.Source, run.Arrived)
}

// keeps reports whether p shows that a packet of a run was on air.
func (p proof) keeps(run *addendum.Run, packet *trunk.Packet) bool {
	sent := run.Arrived
	if packet.Straggler {
		sent = packet.Latest()
	}
	return p.Keeps(p.revocation, room.Evidence{
		Source: run.Source, Arrived: run.Arrived, Sent: sent, Video: packet.Video, Unmutes: packet.Unmutes, Straggler: packet.Straggler,
		Earliest: run.Slack.Earliest(packet), Capture: packet.Capture, Latest: packet.Latest(), Unbounded: packet.Unbounded, Error: packet.Error,
	})
}

// afterReturn reports whether a packet was on air in a later interval than its stream's, of which its relay had not heard.
func (d *draft) afterReturn(run *addendum.Run, p *trunk.Packet) bool {
	later := proof{&d.AirLog, run.Stream.MissedReturn(&d.AirLog, run.Speaker, run.Slack.Earliest(p))}
	return later.revocation != nil && later.keeps(run, p)
}

// proofsIn returns what each of some logs has of the interval of a speaker's stream.
func proofsIn(logs []room.AirLog, who room.Speaker, stream trunk.Stream) (found []proof) {
	for i := range logs {
		revocations := logs[i].Revocations
		if j := slices.IndexFunc(revocations, func(x room.Revocation) bool { return x.Speaker == who && stream.Within(x.Since) }); j >= 0 {
			found = append(found, proof{&logs[i], &revocations[j]})
		}
	}
	return found
}

// ownProofs returns what the room's own log has of an interval, and whether that is all there is to know.
func (d *draft) ownProofs(who room.Speaker, stream trunk.Stream) (found []proof, whole bool) {
	found = proofsIn([]room.AirLog{d.AirLog}, who, stream)
	return found, d.Room == "" || d.Seats != nil || slices.ContainsFunc(found, proof.final)
}

// needsAttestations reports whether a relay's log concerns an interval whose end the room's own lacks.
func (d *draft) needsAttestations(log *addendum.Log) bool {
	lacks := func(who room.Speaker, stream trunk.Stream) bool {
		_, whole := d.ownProofs(who, stream)
		return !whole
	}
	return slices.ContainsFunc(log.Runs, func(run addendum.Run) bool { return lacks(run.Speaker, run.Stream) }) ||
		slices.ContainsFunc(log.Vouched.Revocations, func(x room.Revocation) bool { return lacks(x.Speaker, trunk.NewStream(x.Since, 0)) })
}

func (d *draft) trust(air room.AirLog, checksum uint32) {
	d.attestations = append(d.attestations, air)
	d.sum += checksum
}

func (d *draft) add(kind feed.TrackKind, id uint32, note string, data []byte) {
	d.table.Add(kind, id, note, data)
	d.data = append(d.data, data...)
}

// addOnce adds a track, named by its content, unless an earlier addendum has it.
func (d *draft) addOnce(kind feed.TrackKind, id uint32, data []byte) (added bool) {
	hash := sha256.Sum256(data)
	name := string(hash[:16])
	if slices.ContainsFunc(d.earlier, func(t feed.Track) bool { return t.Kind == kind && t.Note == name }) {
		return false
	}
	d.add(kind, id, name, data)
	return true
}

func (d *draft) addAttestation(air room.AirLog) {
	text, _ := json.Marshal(air) // It has no type that can fail.
	if !air.Empty() && d.addOnce(feed.Attestation, 0, text) {
		d.trust(air, feed.Checksum(text))
		d.laterHost = air.HostSince > d.AirLog.HostSince
		d.AirLog.Merge(room.Participants{Host: air.Host, HostSince: air.HostSince})
	}
}

// packHost saves the air log with its later host, and that news for the next recovery.
func (d *draft) packHost(b *pack.Builder) {
	d.Head.AirLog = catalog.AddAirLog(b, pack.Label{Room: d.Room, Kind: pack.AirLog, Part: pack.Late}, d.AirLog)
	catalog.AddAccess(b, d.Room, room.Participants{Host: d.AirLog.Host, HostSince: d.AirLog.HostSince})
}

// judge adds the packets that were on air to the speakers' tracks. It returns the runs that only another attestation could decide.
func (d *draft) judge(runs []addendum.Run) (undecided []undecidedRun) {
	var tracks track.Builder
	for _, run := range runs {
		proofs, whole := d.ownProofs(run.Speaker, run.Stream)
		if !whole {
			proofs = append(proofs, proofsIn(d.attestations, run.Speaker, run.Stream)...)
			whole = slices.ContainsFunc(proofs, proof.final)
		}
		if !whole && !slices.ContainsFunc(proofs, func(p proof) bool { return p.covers(&run) }) {
			undecided = append(undecided, undecidedRun{run.Speaker, run.Stream, run.Source, run.Arrived, run.Records})
		}
		for p := range run.Packets() {
			shown := func(by proof) bool { return by.keeps(&run, &p) }
			if slices.ContainsFunc(proofs, shown) || d.afterReturn(&run, &p) {
				tracks.Add(run.Speaker, run.Stream, &p)
				d.kept += len(p.Payload)
			} else {
				d.leftOut += len(p.Payload)
			}
		}
	}
	for _, chunk := range tracks.Finish() {
		d.data = chunk.AddTo(&d.table, d.data)
	}
	return undecided
}

// hold keeps runs for the next attestation.
func (d *draft) hold(runs []undecidedRun) {
	text, _ := json.Marshal(runs) // It has no type that can fail.
	d.addOnce(feed.Undecided, d.sum, text)
}

// stale returns an undecided track that has not been judged by all of the attestations.
func (d *draft) stale() (_ feed.Track, found bool) {
	for _, t := range d.earlier {
		judges := func(by feed.Track) bool { return by.Note == t.Note && by.ID == d.sum }
		if t.Kind == feed.Undecided && !slices.ContainsFunc(d.earlier, judges) {
			return t, true
		}
	}
	return feed.Track{}, false
}

// rejudge judges the runs of a stale track. What is still undecided stays there.
func (d *draft) rejudge(stale feed.Track, held []undecidedRun) {
	runs := make([]addendum.Run, len(held))
	for i, r := range held {
		runs[i] = addendum.Run{Run: trunk.Run{Speaker: r.Speaker, Stream: r.Stream, Source: r.Source, Records: r.Records}, Arrived: r.Arrived}
	}
	d.judge(runs)
	d.add(feed.Rejudged, d.sum, stale.Note, nil)
}
