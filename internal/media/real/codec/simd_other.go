//go:build !amd64

package codec

// hasSIMD is false, so nothing calls the functions below: libswscale scales, and colours are converted in Go.
const hasSIMD = false

func blendRows(_, _ *byte, _, _ int, _ *[taps]int8)           {}
func blendColumns(_, _ *byte, _ *columnGroup, _ int)          {}
func convertVectors(_, _, _, _ *byte, _ int, _ *vectorMatrix) {}
