package synthetic

// The fixed work of docs/reference/scenarios.md, which stands in for a codec's.
const (
	// DecodeUnits is the price of one speaker's frame, whether or not it is shown.
	DecodeUnits = 10
	// EncodeUnits is the price of one frame of the feed.
	EncodeUnits = 100

	roundsPerUnit = 384
	golden        = 0x9E3779B97F4A7C15
)

// Work runs one chain of work units. Every round needs the one before, and no
// two chains are ever run side by side: that would be a gain no codec offers.
//
//go:noinline
func Work(seed uint64, units int) uint64 {
	x := seed | 1 // Zero would stay zero.
	for range units * roundsPerUnit {
		x ^= x << 13
		x ^= x >> 7
		x ^= x << 17
		x *= golden
	}
	return x
}

// decodeWork pays for one frame of a camera. The result for the frame before is
// part of the seed, or zero at a keyframe. So one result in the feed proves that
// the whole chain behind it was decoded, frames that came too late included.
func decodeWork(before uint64, source, index uint32) uint64 {
	return Work(stir(before, uint64(source)<<32|uint64(index)), DecodeUnits)
}

// encodeWork pays for one frame of the feed, seeded by its time and its inputs.
func encodeWork(f *Frame) uint64 {
	seed := stir(f.Number, uint64(f.At))
	for _, in := range f.Inputs {
		seed = stir(seed, in.work)
	}
	return Work(seed, EncodeUnits)
}

// stir hashes two numbers into one.
func stir(a, b uint64) uint64 {
	x := (a*golden + b + 1) * golden
	return x ^ x>>32
}
