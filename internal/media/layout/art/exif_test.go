package art

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/jpeg"
	"image/png"
	"testing"
)

func TestEveryFormatIsTurnedAsItsEXIFSays(t *testing.T) {
	const quarterTurn = "MM\x00*\x00\x00\x00\x08" + "\x00\x01" + "\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00" + "\x00\x00\x00\x00"
	const wideWebP = "VP8L\x0d\x00\x00\x00" + "\x2f\x01\x00\x00\x10\x07\x10\x11\x11\x88\x88\xfe\x07" + "\x00"
	var j, p bytes.Buffer
	wide := image.NewGray(image.Rect(0, 0, 2, 1))
	_, _ = jpeg.Encode(&j, wide, nil), png.Encode(&p, wide)
	checksum := string(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte("eXIf"+quarterTurn))))
	for format, file := range map[string]string{
		"JPEG": j.String()[:2] + "\xff\xe1\x00\x05XMP" + "\xff\xe1\x00\x22Exif\x00\x00" + quarterTurn + j.String()[2:],
		"PNG":  p.String()[:33] + "\x00\x00\x00\x1aeXIf" + quarterTurn + checksum + p.String()[33:],
		"WebP": "RIFF\x3c\x00\x00\x00WEBP" + wideWebP + "EXIF\x1a\x00\x00\x00" + quarterTurn,
	} {
		if _, size, err := Normalize(t.Context(), []byte(file)); size != image.Pt(1, 2) {
			t.Errorf("the %s is saved as %v, %v", format, size, err)
		}
	}
}
