package codec

import "golang.org/x/sys/cpu"

// hasSIMD says that the functions below can run. They need AVX2.
var hasSIMD = cpu.X86.HasAVX2

// blendRows sets a row of at least 32 samples to the weighted sum of a row of src and the three below it.
//
//go:noescape
func blendRows(dst, src *byte, stride, width int, weights *[taps]int8)

// blendColumns writes 16 samples of dst for each of some groups. It reads 16 bytes of src at each of their offsets.
//
//go:noescape
func blendColumns(dst, src *byte, groups *columnGroup, count int)

// convertVectors is convertSamples, for so many times 16 samples of chroma.
//
//go:noescape
func convertVectors(top, bottom, cb, cr *byte, count int, m *vectorMatrix)
