package rtc

import (
	"slices"
	"strings"
)

// MaxLayers is how many simulcast layers of a camera are accepted. OBS offers up to four,
// and does not start unless the answer has them all. The answer leaves out any others.
const MaxLayers = 4

const (
	midURI         = "urn:ietf:params:rtp-hdrext:sdes:mid"
	ridURI         = "urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id"
	repairedRIDURI = "urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id"
)

// Simulcast tells apart the layers in which a speaker sends one camera (RFC 8853).
//
// The offer names each layer by a rid. A packet carries its layer's rid in a header extension (RFC 8852), but
// only until the sender has seen a receiver report on that SSRC. So the first SSRC to carry a rid is bound to it.
type Simulcast struct {
	layers []simulcastLayer
	// The ids of the header extensions. The first is only echoed: a speaker has one camera.
	mid, rid, repairedRID uint8
}

type simulcastLayer struct {
	rid        string
	paused     bool // in the offer
	media, rtx uint32
}

// NewSimulcast returns the layers that have these rids, which travel in the header extensions with these ids.
func NewSimulcast(ridExtension, repairedRIDExtension uint8, rids ...string) *Simulcast {
	s := &Simulcast{rid: ridExtension, repairedRID: repairedRIDExtension}
	for _, rid := range rids {
		s.layers = append(s.layers, simulcastLayer{rid: rid})
	}
	return s
}

// Layers returns how many layers were agreed on.
func (s *Simulcast) Layers() int { return len(s.layers) }

// LayerOf returns the place in the offer of the layer that a video or RTX packet belongs to.
func (s *Simulcast) LayerOf(p Packet) (layer int, ok bool) {
	for i := range s.layers {
		if l := &s.layers[i]; l.media == p.SSRC || l.rtx == p.SSRC {
			return i, p.SSRC != 0
		}
	}
	rid, repaired := p.Extension(s.rid), p.Extension(s.repairedRID)
	for i := range s.layers {
		switch l := &s.layers[i]; {
		case l.rtx == 0 && l.rid == string(repaired):
			l.rtx = p.SSRC
			return i, true
		case l.media == 0 && l.rid == string(rid) && repaired == nil:
			l.media = p.SSRC
			return i, true
		}
	}
	return 0, false
}

// readSimulcast returns the layers that a section offers to send, or nil if it offers no simulcast that can be used.
func readSimulcast(s section) *Simulcast {
	sim := &Simulcast{mid: s.extensionID(midURI), rid: s.extensionID(ridURI), repairedRID: s.extensionID(repairedRIDURI)}
	value, _ := s.Attribute("simulcast")
	_, list, _ := strings.Cut(value, "send ")
	list, _, _ = strings.Cut(list, " ")
	for alternatives := range strings.SplitSeq(list, ";") {
		first, _, _ := strings.Cut(alternatives, ",")
		rid, paused := strings.CutPrefix(first, "~")
		known := slices.ContainsFunc(sim.layers, func(l simulcastLayer) bool { return l.rid == rid })
		if rid != "" && !known && len(sim.layers) < MaxLayers {
			sim.layers = append(sim.layers, simulcastLayer{rid: strings.Clone(rid), paused: paused})
		}
	}
	if sim.rid == 0 || len(sim.layers) == 0 {
		return nil
	}
	return sim
}

// answer accepts the layers. One that was offered as paused is answered so, or the sender would start it.
func (s *Simulcast) answer(w *writer) {
	for i, id := range [...]uint8{s.mid, s.rid, s.repairedRID} {
		if id != 0 {
			w.line("a=extmap:%d %s", id, [...]string{midURI, ridURI, repairedRIDURI}[i])
		}
	}
	var list []string
	for _, l := range s.layers {
		if w.line("a=rid:%s recv", l.rid); l.paused {
			l.rid = "~" + l.rid
		}
		list = append(list, l.rid)
	}
	w.line("a=simulcast:recv %s", strings.Join(list, ";"))
}
