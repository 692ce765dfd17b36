package ledger

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// Any number of viewers may ask for a seat, so a room cannot keep all their answers. But it keeps a hash of
// each question, its trace, for as long as they may ask. A question that has no trace is surely new.
//
// The same goes for timed messages, of which a long show has over 100,000.
//
// The crowd's and the messages' traces are in shards, so that a question reads and writes one small key.
const (
	traceBytes  = 8
	crowdShards = 4096
	// shardTraces bounds a shard at 4 KiB, and so a room's crowd at about two million asks.
	shardTraces = 512
)

// filterOf begins the keys of the traces of someone who has waited for a seat, who has one shard, or with Nobody of the crowd's.
func filterOf(id room.ID, who room.Speaker) string {
	return fmt.Sprintf("%sfilter/%d", answersOf(id), who)
}

func shardKey(id room.ID, who room.Speaker, shard uint16) string {
	return fmt.Sprintf("%s:%x", filterOf(id, who), shard)
}

// A trace is a question's hash, with the keys that may hold it.
type trace struct {
	hash  []byte
	shard string
	// bloom is the key of the Bloom filter that formats before 6 kept in place of the shard. It is only read.
	bloom string
}

// trace returns q's trace. The ledger's salts hide it from viewers, who could otherwise
// choose keys that fill one shard. A rebuilt ledger has new salts, and no traces.
func (q Question) trace(salts Salts) trace {
	mac := hmac.New(sha256.New, []byte(salts))
	fmt.Fprint(mac, answersOf(q.Room), q.name())
	sum := mac.Sum(nil)
	t := trace{hash: sum[:traceBytes], bloom: filterOf(q.Room, q.Caller.By)}
	var shard uint16
	if q.Message {
		t.shard = fmt.Sprintf("%sfilter/messages:%x", answersOf(q.Room), binary.BigEndian.Uint16(sum[traceBytes:])%crowdShards)
		return t
	}
	if q.Caller.By == room.Nobody {
		shard = binary.BigEndian.Uint16(sum[traceBytes:]) % crowdShards
		t.bloom += fmt.Sprintf(".%x", binary.BigEndian.Uint16(sum)%bloomShards)
	}
	t.shard = shardKey(q.Room, q.Caller.By, shard)
	return t
}

// The shape of the older formats' filters.
const bloomShards, bloomBits, bloomProbes = 512, 4096, 4

func (t trace) inBloom(filter []byte) bool {
	hash := binary.BigEndian.Uint64(t.hash)
	for range bloomProbes {
		if bit := hash % bloomBits; len(filter) != bloomBits/8 || filter[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
		hash /= bloomBits
	}
	return true
}

func (t trace) inShard(shard []byte) bool {
	for hash := range slices.Chunk(shard, traceBytes) {
		if bytes.Equal(hash, t.hash) {
			return true
		}
	}
	return false
}

// MayHaveForgotten reports whether q, which has no answer in the file, may once have had one. If so, it always will.
func (f *File) MayHaveForgotten(q Question) bool {
	t := q.trace(f.salts)
	if q.Message {
		return t.inShard(f.shards[t.shard])
	}
	return f.Tally.Sides[Viewers].Number > 1 && (t.inShard(f.shards[t.shard]) || t.inBloom(f.shards[t.bloom]))
}

// CanTrace reports whether there is space for the trace of a viewer's question, or of a message. Once there is none, there never is again.
func (f *File) CanTrace(q Question) bool {
	return len(f.shards[q.trace(f.salts).shard]) < shardTraces*traceBytes
}

// traces returns the steps that add the viewers' and the messages' decisions to the shards. Someone who has departed
// needs none, as the room refuses them everything from then on. Nor does a decline.
func (a *Amendment) traces() (steps []Op) {
	for _, who := range a.Departed {
		steps = append(steps, Delete(shardKey(a.ID, who, 0)))
	}
	for _, d := range a.Decisions {
		declines := d.Caller.By == room.Host || d.Event.By != room.Nobody && d.Event.By != d.Event.Speaker
		if d.Side != Messages && (d.Side != Viewers || declines || slices.Contains(a.Departed, d.Caller.By)) {
			continue
		}
		t := d.trace(a.salts)
		i := slices.IndexFunc(steps, func(step Op) bool { return step.Key == t.shard })
		if i < 0 {
			i, steps = len(steps), append(steps, Put(t.shard, a.shards[t.shard]))
		}
		steps[i].Value = slices.Concat(steps[i].Value, t.hash)
	}
	return steps
}
