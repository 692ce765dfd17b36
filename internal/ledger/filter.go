package ledger

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// Any number of viewers may ask for a seat, so a room cannot keep all their answers. But it keeps a trace of each
// in a Bloom filter, which is not cleared while they may ask. A question that the filter lacks is surely new.
//
// The crowd's filter is in shards, so that a question reads and writes one small key. It mistakes a new question for an old one
// in under 1 of 100,000 cases after 20,000 answers, in 1 of 1,000 after 100,000, and in 1 of 15 after 370,000.
const (
	shardBits  = 12 // A shard has 4,096 bits,
	shardsBits = 9  // and a filter 512 shards.
	filterBits = 4  // A question sets so many.
)

// filterOf returns the key of the filter of someone who has waited for a seat. It is still consulted when they are
// a guest, and a flood can fill a filter, so they share it with nobody. It has one shard.
func filterOf(id room.ID, who room.Speaker) string {
	return fmt.Sprintf("%sfilter/%d", answersOf(id), who)
}

// trace returns the key of q's shard, and its bits there. The ledger's salts hide both from
// viewers, who could otherwise choose keys that fill one shard. A rebuilt ledger has new salts, and no filters.
func (q Question) trace(salts Salts) (key string, bits [filterBits]uint64) {
	mac := hmac.New(sha256.New, []byte(salts))
	fmt.Fprint(mac, answersOf(q.Room), q.name())
	hash := binary.BigEndian.Uint64(mac.Sum(nil))
	for i := range bits {
		bits[i], hash = hash%(1<<shardBits), hash>>shardBits
	}
	if key = filterOf(q.Room, q.Caller.By); q.Caller.By == room.Nobody {
		key += fmt.Sprintf(".%x", hash%(1<<shardsBits))
	}
	return key, bits
}

// MayHaveForgotten reports whether q, which has no answer in the file, may once have had one. If so, it always will.
func (f *File) MayHaveForgotten(q Question) bool {
	key, bits := q.trace(f.salts)
	shard := f.shards[key]
	return f.Tally.Sides[Viewers].Number > 1 && len(shard) == 1<<shardBits/8 &&
		!slices.ContainsFunc(bits[:], func(bit uint64) bool { return shard[bit/8]&(1<<(bit%8)) == 0 })
}

// traces returns the steps that add the viewers' decisions to the filters. Someone who has departed
// needs none, as the room refuses them everything from then on. Nor does a decline of the host's.
func (a *Amendment) traces() (steps []Op) {
	for _, who := range a.Departed {
		steps = append(steps, Delete(filterOf(a.ID, who)))
	}
	for _, d := range a.Decisions {
		if d.Side != Viewers || d.Caller.By == room.Host || slices.Contains(a.Departed, d.Caller.By) {
			continue
		}
		key, bits := d.trace(a.salts)
		i := slices.IndexFunc(steps, func(step Op) bool { return step.Key == key })
		if i < 0 {
			i, steps = len(steps), append(steps, Put(key, make([]byte, 1<<shardBits/8)))
			copy(steps[i].Value, a.shards[key])
		}
		for _, bit := range bits {
			steps[i].Value[bit/8] |= 1 << (bit % 8)
		}
	}
	return steps
}
