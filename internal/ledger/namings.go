package ledger

import (
	"crypto/hmac"
	"crypto/sha256"

	"kiteline.dev/kiteline/internal/room"
)

// A Naming is how one cell turns idempotency keys into the ids of its rooms.
type Naming struct {
	Cell  string `json:"cell"` // its name
	Salts Salts  `json:"salts"`
}

// RoomIDs returns every id that a key's room may have in that cell.
func (n Naming) RoomIDs(key string) (ids []room.ID) {
	for _, bare := range n.Salts.BareIDs(key) {
		ids = append(ids, bare.In(n.Cell), bare)
	}
	return ids
}

// BareIDs returns the id that each salt gives the room of an idempotency key, without the cell's name.
func (s Salts) BareIDs(key string) (ids []room.ID) {
	for _, salt := range s.Each() {
		mac := hmac.New(sha256.New, salt)
		mac.Write([]byte(key))
		ids = append(ids, room.IDFrom(mac.Sum(nil)))
	}
	return ids
}
