package art

import (
	"bytes"
	"encoding/binary"
	"image"

	"github.com/disintegration/imaging"
)

// Package imaging finds an orientation only in a JPEG, and only in its first APP1 segment.

const exifPrefix = "Exif\x00\x00"

// cut splits b after so many bytes, or at its end.
func cut(b []byte, size uint32) (head, rest []byte) {
	size = min(size, uint32(len(b)))
	return b[:size], b[size:]
}

// exifOf returns the EXIF of a file, or nil.
func exifOf(format string, file []byte) (body []byte) {
	switch format {
	case "jpeg":
		const marker, app1, startOfScan = 0xff, 0xe1, 0xda
		for _, b := cut(file, 2); len(b) > 4 && b[0] == marker && b[1] != startOfScan; {
			kind := b[1]
			if kind == marker { // padding
				b = b[1:]
				continue
			}
			if body, b = cut(b[4:], uint32(binary.BigEndian.Uint16(b[2:]))-2); kind == app1 && bytes.HasPrefix(body, []byte(exifPrefix)) {
				return body
			}
		}
	case "png":
		for _, b := cut(file, 8); len(b) > 8; _, b = cut(b, 4) { // Each chunk ends with a checksum.
			name := string(b[4:8])
			if body, b = cut(b[8:], binary.BigEndian.Uint32(b)); name == "eXIf" {
				return body
			}
		}
	case "webp":
		for _, b := cut(file, 12); len(b) > 8; _, b = cut(b, uint32(len(body)%2)) { // Each chunk is padded to an even size.
			name := string(b[:4])
			if body, b = cut(b[8:], binary.LittleEndian.Uint32(b[4:])); name == "EXIF" {
				return body
			}
		}
	}
	return nil
}

// orientationIn returns the orientation in the first directory of some EXIF, or 0.
func orientationIn(exif []byte) uint16 {
	const headerSize, entrySize, orientationTag = 8, 12, 0x0112
	tiff := bytes.TrimPrefix(exif, []byte(exifPrefix))
	if len(tiff) < headerSize {
		return 0
	}
	var order binary.ByteOrder = binary.BigEndian
	if tiff[0] == 'I' {
		order = binary.LittleEndian
	}
	_, directory := cut(tiff, order.Uint32(tiff[4:]))
	if len(directory) < 2 {
		return 0
	}
	entries, _ := cut(directory[2:], entrySize*uint32(order.Uint16(directory)))
	for ; len(entries) >= entrySize; entries = entries[entrySize:] {
		if order.Uint16(entries) == orientationTag {
			return order.Uint16(entries[8:])
		}
	}
	return 0
}

func upright(picture *image.NRGBA, orientation uint16) *image.NRGBA {
	turn := map[uint16]func(image.Image) *image.NRGBA{
		2: imaging.FlipH, 3: imaging.Rotate180, 4: imaging.FlipV,
		5: imaging.Transpose, 6: imaging.Rotate270, 7: imaging.Transverse, 8: imaging.Rotate90,
	}[orientation]
	if turn == nil {
		return picture
	}
	return turn(picture)
}
