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
// It drops those that are shown to have been off air, and puts the rest in the room's quarantine.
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
	kept, leftOut int  // bytes of payload
	unverified    int  // packets
	quarantines   bool // the room keeps those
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

func (p proof) final() bool { return p.revocation.Final() }

// covers reports whether a run came before the interval's end.
func (p proof) covers(run *addendum.Run) bool {
	return p.revocation.Follows(run.Arrived, run.Source, run.Arrived)
}

// verdict judges a packet by some proofs of its stream's interval, and by the room's own log. It also returns the stream to save it under.
func (d *draft) verdict(p *latePacket, proofs []proof) (room.Verdict, trunk.Stream) {
	e := p.evidence
	if slices.ContainsFunc(proofs, func(by proof) bool { return by.Keeps(by.revocation, e) }) {
		return room.OnAir, p.run.Stream
	}
	var gaps []room.Interval
	if lacksInterval := len(proofs) == 0 && !e.Quarantined; lacksInterval || !d.AirLog.Whole {
		gaps = append(gaps, room.AllTime)
	}
	// It may be on air in a later interval than its stream's, of which its relay had not heard.
	later := p.run.Stream.LaterInterval(&p.Packet, &d.AirLog, e.Speaker, e.Earliest)
	if verdict := d.AirLog.Judge(later, e, gaps...); verdict != room.OnAir {
		return verdict, p.run.Stream
	}
	return room.OnAir, p.run.Stream.Promoted(later)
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
	return found, stream.Quarantined() || d.Room == "" || d.Seats != nil || slices.ContainsFunc(found, proof.final)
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

// judge adds the packets of some runs to the speakers' tracks, or to the quarantine, as their verdicts say. The later runs help to
// date them. It returns the runs that only another attestation could decide.
func (d *draft) judge(runs, later []addendum.Run) (undecided []undecidedRun) {
	proofs := map[*addendum.Run][]proof{}
	for i := range runs {
		run := &runs[i]
		found, whole := d.ownProofs(run.Speaker, run.Stream)
		if !whole {
			found = append(found, proofsIn(d.attestations, run.Speaker, run.Stream)...)
			whole = slices.ContainsFunc(found, proof.final)
		}
		if proofs[run] = found; !whole && !slices.ContainsFunc(found, func(p proof) bool { return p.covers(run) }) {
			undecided = append(undecided, undecidedRun{run.Speaker, run.Stream, run.Source, run.Arrived, run.Records})
		}
	}
	var tracks track.Builder
	for _, p := range placeRuns(runs, later) {
		verdict, stream, saved := room.OffAir, p.run.Stream, p.Packet
		if saved.Bounds = p.placed; d.Room != "" { // Otherwise the recording has been deleted.
			verdict, stream = d.verdict(p, proofs[p.run])
		}
		if verdict == room.OnAir {
			tracks.Add(p.run.Speaker, stream, &saved)
			d.kept += len(p.Payload)
			continue
		}
		if d.leftOut += len(p.Payload); verdict == room.Unverified {
			if d.unverified++; d.quarantines {
				tracks.Quarantine(p.run.Speaker, p.run.Stream, &saved)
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
	d.quarantines = false // They went there when they were first judged.
	d.judge(runs, nil)
	d.add(feed.Rejudged, d.sum, stale.Note, nil)
}
