package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/room"
)

// detailsPrefix holds each [room.Detail], under ROOM/SPEAKER.VERSION. Details are written and deleted in the same transactions as
// their room's seats. They are part of the state, so control's mirror has all that the seats refer to, but they are in no node's share.
const detailsPrefix = StatePrefix + "details/"

func detailsOf(id room.ID) string { return detailsPrefix + string(id) + "/" }

func detailKey(id room.ID, key room.DetailKey) string {
	return fmt.Sprintf("%s%d.%d", detailsOf(id), key.Speaker, key.Version)
}

// ReadUsers adds to each file's details the users of the speakers that want names. A speaker's user never changes,
// so it reads only those that are not among the known details of the room, however old those are.
// A user can be missing only if the room has changed since its file was read, so that nothing decided from that can be written.
func ReadUsers(ctx context.Context, kv KV, files []File, want func(*File) []room.Speaker, known func(room.ID) room.Details) error {
	type wanted struct {
		file *File
		key  room.DetailKey
	}
	var all []wanted
	var gets []Op
	for i := range files {
		for _, who := range want(&files[i]) {
			w := wanted{&files[i], room.DetailKey{Speaker: who}}
			if w.file.Details == nil {
				w.file.Details = room.Details{}
			}
			if detail, ok := known(w.file.ID)[w.key]; ok {
				w.file.Details[w.key] = detail
			} else {
				all, gets = append(all, w), append(gets, Get(detailKey(w.file.ID, w.key)))
			}
		}
	}
	if len(gets) == 0 {
		return nil
	}
	got, err := readAtOnce(ctx, kv, gets)
	if err != nil {
		return fmt.Errorf("read %d users: %w", len(gets), err)
	}
	for i, w := range all {
		if w.file.Details[w.key], err = Decode[room.Detail](got[i].Entry()); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return nil
}

// keepDetails returns the steps that write the details which a room has come to need, and delete those that it no longer does.
// before is nil at the room's opening.
func keepDetails(id room.ID, before, after *room.Identities, details room.Details) []Op {
	var needed map[room.DetailKey]bool
	if before != nil {
		if before.NeedsSame(after) {
			return nil
		}
		needed = before.Needs()
	}
	var steps []Op
	needs := after.Needs()
	for key := range needed {
		if !needs[key] {
			steps = append(steps, Delete(detailKey(id, key)))
		}
	}
	for key, detail := range details {
		if needs[key] && !needed[key] {
			steps = append(steps, PutJSON(detailKey(id, key), detail))
		}
	}
	slices.SortFunc(steps, func(a, b Op) int { return strings.Compare(a.Key, b.Key) })
	return bundle(steps)
}

// setDetail records the entry of one detail, whose key ends in name. Readers may hold
// the room's details, so each update makes one copy of them.
func (m *Mirror) setDetail(name string, e Entry) error {
	text, rest, _ := strings.Cut(name, "/")
	id, key := room.ID(text), room.DetailKey{}
	if _, err := fmt.Sscanf(rest, "%d.%d", &key.Speaker, &key.Version); err != nil {
		return fmt.Errorf("parse ledger key %s: %w", e.Key, err)
	}
	r, held := m.rooms[id]
	if m.copied[id] == nil {
		m.copied[id] = room.Details{}
		maps.Copy(m.copied[id], r.Details)
	}
	detail, err := Decode[room.Detail](e)
	if m.copied[id][key] = detail; e.Rev == 0 {
		delete(m.copied[id], key)
	}
	if held { // Otherwise the room has gone, or its seats come later in this update.
		m.setRoom(id, r)
	}
	return err
}

// participantsPrefix is among the keys of the room's air log, which is how the list of participants comes to be saved with the recording.
func participantsPrefix(id room.ID) string { return annexKey(id, "air/participants/") }

// logParticipants returns the steps that add to a room's list of participants.
func logParticipants(id room.ID, added room.Participants) []Op {
	var steps []Op
	for _, who := range slices.Sorted(maps.Keys(added.Users)) {
		entry := room.Participants{Users: map[room.Speaker]room.User{who: added.Users[who]}}
		steps = append(steps, PutJSON(fmt.Sprint(participantsPrefix(id), who), entry))
	}
	for _, who := range slices.Sorted(maps.Keys(added.Names)) {
		entry := room.Participants{Names: map[room.Speaker]string{who: added.Names[who]}}
		steps = append(steps, PutJSON(fmt.Sprint(participantsPrefix(id), "name-", who), entry))
	}
	if added.HostSince != 0 {
		steps = append(steps, PutJSON(participantsPrefix(id)+"host", room.Participants{Host: added.Host, HostSince: added.HostSince}))
	}
	return bundle(steps)
}

// Participants returns a room's list of participants, unless that has moved to the air log which its head names. Read the head afterwards.
func Participants(ctx context.Context, kv KV, id room.ID) (participants room.Participants, _ error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetPrefix(participantsPrefix(id))}})
	if err != nil {
		return participants, fmt.Errorf("read the participants of room %s: %w", id, err)
	}
	for _, e := range res.Ops[0].Entries {
		added, err := Decode[room.Participants](e)
		if err != nil {
			return participants, err
		}
		participants.Merge(added)
	}
	return participants, nil
}

// readAccess returns all rooms' bans and hosts. It passes over a damaged record, which must not stop a recovery.
func readAccess(ctx context.Context, kv KV) (map[room.ID]room.Participants, error) {
	rooms := map[room.ID]room.Participants{}
	merge := func(id room.ID, more room.Participants) {
		all := rooms[id]
		more.Users, more.Names = nil, nil
		all.Merge(more)
		rooms[id] = all
	}
	seatsErr := scan(ctx, kv, SeatsPrefix, func(e Entry) error {
		if seats, err := Decode[room.Seats](e); err == nil {
			id := room.ID(strings.TrimPrefix(e.Key, SeatsPrefix))
			merge(id, seats.BanNews())
			merge(id, seats.HostNews())
		}
		return nil
	})
	return rooms, errors.Join(seatsErr, scan(ctx, kv, annexPrefix, func(e Entry) error {
		if more, err := Decode[room.Participants](e); err == nil {
			id, _, _ := strings.Cut(strings.TrimPrefix(e.Key, annexPrefix), "/")
			merge(room.ID(id), more)
		}
		return nil
	}))
}
