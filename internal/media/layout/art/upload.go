package art

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"io"

	"github.com/disintegration/imaging"
	_ "golang.org/x/image/webp" // imaging registers JPEG, PNG, GIF, BMP and TIFF
)

// The limits of an upload.
const (
	MaxBytes  = 10 << 20
	MaxPixels = 25_000_000
	// maxSide bounds an image as it is saved. No canvas is larger.
	maxSide = 1920
)

// ErrBadImage is wrapped by the refusal of an upload.
var ErrBadImage = errors.New("the image cannot be used")

// Normalize decodes an upload, and returns it as it is saved: upright, no larger than any canvas, and with none of its metadata.
// So a mixer decodes only what we have encoded. It gives up when ctx ends.
func Normalize(ctx context.Context, upload []byte) (saved []byte, size image.Point, err error) {
	config, format, err := image.DecodeConfig(bytes.NewReader(upload))
	switch {
	case bytes.HasPrefix(upload, []byte("--")): // That is a multipart boundary.
		return nil, size, fmt.Errorf("%w: it is no PNG, JPEG, WebP or GIF; send the file itself as the body, not a form", ErrBadImage)
	case errors.Is(err, image.ErrFormat) || format == "tiff" || format == "bmp":
		return nil, size, fmt.Errorf("%w: it is no PNG, JPEG, WebP or GIF; convert an SVG, HEIC or AVIF to one of those", ErrBadImage)
	case err != nil:
		return nil, size, damaged(format, err)
	case config.Width < 1 || config.Height < 1 || config.Width > MaxPixels/config.Height || max(config.Width, config.Height) > 1<<14:
		return nil, size, fmt.Errorf("%w: it has %d by %d pixels, and the most is 25 million, with no side over 16,384",
			ErrBadImage, config.Width, config.Height)
	}
	decoded, err := imaging.Decode(impatientReader{ctx, bytes.NewReader(upload)})
	if ctx.Err() != nil {
		return nil, size, fmt.Errorf("the image was not decoded in time, or the node has too many uploads; try again: %w", ctx.Err())
	} else if err != nil {
		return nil, size, damaged(format, err)
	}
	if format == "webp" {
		expandRange(decoded)
	}
	if canvas := image.Rect(0, 0, config.Width, config.Height); format == "gif" && decoded.Bounds() != canvas {
		decoded = imaging.Paste(image.NewNRGBA(canvas), decoded, decoded.Bounds().Min) // Browsers leave the rest transparent.
	}
	picture := imaging.Fit(decoded, maxSide, maxSide, imaging.Box)
	if picture.Rect.Empty() {
		return nil, size, fmt.Errorf("%w: it is too narrow", ErrBadImage)
	}
	picture = upright(picture, orientationIn(exifOf(format, upload)))
	var b bytes.Buffer
	if picture.Opaque() {
		err = jpeg.Encode(&b, picture, &jpeg.Options{Quality: 92})
	} else {
		err = (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&b, picture)
	}
	if b.Len() > MaxBytes {
		return nil, size, fmt.Errorf("%w: it is over 10 MB once it is saved as a PNG; make it smaller, or opaque", ErrBadImage)
	}
	return b.Bytes(), picture.Rect.Size(), err
}

// expandRange corrects a lossy WebP. Its samples are in limited range, and package image takes them to be in full range, as a JPEG's are.
func expandRange(decoded image.Image) {
	p, lossy := decoded.(*image.YCbCr)
	if translucent, ok := decoded.(*image.NYCbCrA); ok {
		p = &translucent.YCbCr
	} else if !lossy {
		return
	}
	for i, y := range p.Y {
		p.Y[i] = byte(min(max((int(y)-16)*255/219, 0), 255))
	}
	for _, chroma := range [][]byte{p.Cb, p.Cr} {
		for i, c := range chroma {
			chroma[i] = byte(min(max((int(c)-128)*255/224+128, 0), 255))
		}
	}
}

func damaged(format string, err error) error {
	return fmt.Errorf("%w: the %s file is damaged, or of a kind that is not supported, such as an animated WebP (%w)",
		ErrBadImage, format, err)
}

// An impatientReader stops a decoder when its time is up. It gives little at a time, since
// each scan of a progressive JPEG may take a dozen bytes, and a pass over all of the picture.
type impatientReader struct {
	ctx context.Context
	io.Reader
}

func (r impatientReader) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(p[:min(len(p), 512)])
}
