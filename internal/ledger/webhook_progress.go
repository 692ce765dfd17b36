package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// postponedKey holds the time before which no node posts anything of a room. It follows the keys of the outbox, and goes with them.
func postponedKey(id room.ID) string { return outboxOf(id) + "postponed" }

// Postpone is the transaction that has every control node leave a room's events alone for a while.
func Postpone(id room.ID, until clock.Time) Txn {
	return Txn{If: []Compare{Present(SeatsKey(id))}, Then: []Op{PutJSON(postponedKey(id), until)}}
}

// gapKey is there while the webhook has been told past events that are lost, and is owed the room's state for them.
func gapKey(id room.ID) string { return outboxOf(id) + "skipped" }

// NoteGap is the step that sets a room's [WebhookProgress.Gap].
func NoteGap(id room.ID, gap bool) Op {
	if gap {
		return Put(gapKey(id), nil)
	}
	return Delete(gapKey(id))
}

// WebhookProgress is what a control node must know of a room before it posts.
type WebhookProgress struct {
	Told
	// Retired says that the room is gone. Its Told is then as that of a room which has just opened.
	Retired   bool
	NotBefore clock.Time // See [Postpone].
	Gap       bool       // See gapKey.
}

// ReadWebhookProgress returns that of up to [RoomsPerTxn] rooms.
func ReadWebhookProgress(ctx context.Context, kv KV, ids []room.ID) (all []WebhookProgress, _ error) {
	var gets []Op
	for _, id := range ids {
		gets = append(gets, Get(toldKey(id)), Get(PlaceKey(id)), Get(postponedKey(id)), Get(gapKey(id)))
	}
	got, err := readAtOnce(ctx, kv, gets)
	for own := range slices.Chunk(got, 4) {
		version, rev, toldErr := decodeWithRev[uint64](own[0].Entry())
		notBefore, timeErr := Decode[clock.Time](own[2].Entry())
		all = append(all, WebhookProgress{Told{version, rev}, own[1].Entry().Rev == 0, notBefore, own[3].Entry().Rev != 0})
		err = errors.Join(err, toldErr, timeErr)
	}
	if err != nil {
		return nil, fmt.Errorf("read what the webhook knows of %d rooms: %w", len(ids), err)
	}
	return all, nil
}

// ReadTold returns how far the webhook has been told of up to [RoomsPerTxn] rooms.
func ReadTold(ctx context.Context, kv KV, ids []room.ID) (told []Told, _ error) {
	all, err := ReadWebhookProgress(ctx, kv, ids)
	for _, progress := range all {
		told = append(told, progress.Told)
	}
	return told, err
}
