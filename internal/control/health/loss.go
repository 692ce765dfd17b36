package health

import "math/bits"

// longestRun is the most datagrams in a row that count as lost. A longer run is a cut, which silence judges.
const longestRun = 3

// A lossMeter knows which of a node's last 32 datagrams have not come.
type lossMeter struct {
	newest uint64
	lost   uint32 // bit n stands for the nth before the newest
}

// observe takes a datagram's number, or 0 if it has none.
func (m *lossMeter) observe(seq uint64) {
	if seq <= m.newest {
		m.lost &^= 1 << (m.newest - seq) // It was only overtaken.
		return
	}
	if run := seq - m.newest - 1; m.newest != 0 && run <= longestRun {
		m.lost = m.lost<<(run+1) | (1<<run-1)<<1
	} else {
		m.lost <<= 1
	}
	m.newest = seq
}

func (m *lossMeter) share() float64 { return float64(bits.OnesCount32(m.lost)) / 32 }
