package ledger

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
)

// roomIDSaltKey holds the HMAC keys that turn an opening's idempotency key into its room's id, end to end.
//
// The first names new rooms. It is drawn at random for each new or rebuilt ledger, because that may lack
// a room that was opened before, and must never give its id to another. The others are those of earlier
// ledgers, by which an old idempotency key still finds its room. Every superblock has a copy, for the next recovery.
const roomIDSaltKey = "room-id-salt"

// FirstSaltPurpose derives from the cell's secret the salt that ledgers had up to format 2.
const FirstSaltPurpose = "room ids"

const (
	saltSize = 32
	// maxSalts is as many recoveries as a superblock has space for. The oldest are then forgotten.
	maxSalts = 48
)

// Salts are the value of [roomIDSaltKey], in base64.
type Salts string

// SaltsOf returns the salts in some bytes.
func SaltsOf(joined []byte) Salts { return Salts(base64.StdEncoding.EncodeToString(joined)) }

// Each returns the salts, the newest first.
func (s Salts) Each() [][]byte {
	joined, _ := base64.StdEncoding.DecodeString(string(s)) // A superblock is checked as it is read.
	return slices.Collect(slices.Chunk(joined, saltSize))
}

// putSalts is the step that gives a ledger a new salt, before the earlier ones.
func putSalts(earlier ...Salts) Op {
	salt := make([]byte, saltSize)
	_, _ = rand.Read(salt) // It never fails.
	return Put(roomIDSaltKey, joinSalts(append([]Salts{SaltsOf(salt)}, earlier...)...))
}

// joinSalts returns the first maxSalts different salts of some lists, end to end.
func joinSalts(lists ...Salts) []byte {
	var all [][]byte
	for _, salts := range lists {
		for _, salt := range salts.Each() {
			if len(all) < maxSalts && !slices.ContainsFunc(all, func(known []byte) bool { return bytes.Equal(known, salt) }) {
				all = append(all, salt)
			}
		}
	}
	return slices.Concat(all...)
}

// RoomIDSalts returns the cell's salts for room ids. A ledger of an older build may have none, and then gets
// initial. They never change while it lasts, so an idempotency key names the same room however the secret is rotated.
func RoomIDSalts(ctx context.Context, kv KV, initial []byte) (Salts, error) {
	// A ledger that is out of space refuses any transaction that might write.
	if e, err := read(ctx, kv, roomIDSaltKey); err != nil || e.Rev != 0 {
		return SaltsOf(e.Value), err
	}
	res, err := kv.Do(ctx, Txn{If: []Compare{Absent(roomIDSaltKey)}, Then: []Op{Put(roomIDSaltKey, initial)}, Else: []Op{Get(roomIDSaltKey)}})
	switch {
	case err != nil:
		return "", fmt.Errorf("save the salt for room ids: %w", err)
	case res.OK:
		return SaltsOf(initial), nil
	}
	return SaltsOf(res.Ops[0].Entry().Value), nil
}
