package rtc

import (
	"log/slog"
	"math/bits"
	"slices"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// An SSRC and a packet's index make its SRTP nonce. Under GCM, whoever sees two different packets with one nonce can forge others.
// So a Cipher remembers a part of each recent packet's authentication tag, and gives out no packet whose tag differs from that.

// NonceReuseMessage is what a process logs when a Cipher has refused to seal other bytes under a nonce that it had used.
const NonceReuseMessage = "refused to reuse an SRTP nonce, and dropped the packet; please report this bug"

var nonceReuses atomic.Uint64

// NonceReuses returns how many packets this process has refused to seal for that reason. Each is a bug in a Cipher's caller.
func NonceReuses() uint64 { return nonceReuses.Load() }

// A mark says what was sealed under one index. Those of sealed packets are odd, and have 31 bits of the tag.
type mark uint32

const (
	unsealed  mark = 0
	forgotten mark = 2 // the index had left the ring before that grew
)

// sealedIndexes has a ring of marks for each SSRC that a Cipher sends on.
type sealedIndexes struct {
	ssrcs []uint32 // apart from the rings, so that a search reads few cache lines
	rings []markRing
}

type markRing struct {
	newest Seq
	marks  []mark // its length is a power of two
}

func (r *markRing) at(index Seq) *mark { return &r.marks[int(index)&(len(r.marks)-1)] }

// ringFor returns an SSRC's ring, with room for at least window marks, and prefetches the mark of an index. The ring has left the CPU's
// cache since its last packet, so the caller should ask for it before sealing, which takes about as long as the trip to memory.
func (s *sealedIndexes) ringFor(ssrc uint32, index Seq, window int) *markRing {
	i := slices.Index(s.ssrcs, ssrc)
	if i < 0 {
		i = len(s.ssrcs)
		s.ssrcs, s.rings = append(s.ssrcs, ssrc), append(s.rings, markRing{index, make([]mark, window)})
	}
	r := &s.rings[i]
	if len(r.marks) < window {
		r.grow(window)
	}
	prefetch.Of(r.at(index))
	return r
}

// admit reports whether a sealed packet may be sent, and remembers it if so. It may if its index is unused, or was used for the same
// bytes. An index that is a whole ring or more behind the newest may have been forgotten, and is then refused without being counted.
func (r *markRing) admit(ssrc uint32, index Seq, tag []byte) bool {
	sealed := mark(be.Uint32(tag) | 1)
	if index > r.newest {
		for skipped := max(r.newest, index-Seq(len(r.marks))) + 1; skipped < index; skipped++ {
			*r.at(skipped) = unsealed
		}
		r.newest, *r.at(index) = index, sealed
		return true
	}
	switch earlier := r.at(index); {
	case r.newest-index >= Seq(len(r.marks)) || *earlier == forgotten:
	case *earlier == unsealed || *earlier == sealed:
		*earlier = sealed
		return true
	default:
		if n := nonceReuses.Add(1); bits.OnesCount64(n) == 1 {
			slog.Error(NonceReuseMessage, "ssrc", ssrc, "index", index, "so_far", n)
		}
	}
	return false
}

func (r *markRing) grow(size int) {
	old := *r
	r.marks = slices.Repeat([]mark{forgotten}, size)
	for back := range Seq(len(old.marks)) {
		*r.at(r.newest - back) = *old.at(r.newest - back)
	}
}
