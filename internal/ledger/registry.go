package ledger

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// A Registry is the cells that recorded a service's idempotency keys for some time.
type Registry struct {
	Cells []string `json:"cells"`
	// Era tells apart the times at which the same cells did. So a registry that has been replaced never gets another key.
	Era uint64 `json:"era,omitempty"`
}

// UnmarshalJSON also reads the bare list of cells that format 3 wrote.
func (r *Registry) UnmarshalJSON(text []byte) error {
	if bytes.HasPrefix(text, []byte("[")) {
		return json.Unmarshal(text, &r.Cells)
	}
	type fields Registry
	return json.Unmarshal(text, (*fields)(r))
}

// Compare orders registries, the smallest first.
func (r Registry) Compare(other Registry) int {
	return cmp.Or(cmp.Compare(len(r.Cells), len(other.Cells)), slices.Compare(r.Cells, other.Cells), cmp.Compare(r.Era, other.Era))
}

// Equal reports whether two registries are the same one.
func (r Registry) Equal(other Registry) bool { return r.Compare(other) == 0 }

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
