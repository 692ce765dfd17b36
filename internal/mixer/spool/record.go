package spool

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/mixer/publish"
)

const (
	// recordHeader is the lengths of a copy's description and of its data, and the checksum of the description, which has
	// that of the data. So a long backlog is listed without reading its data. In format 3 the checksum was of both.
	recordHeader = 12
	// maxRecord, in bytes, is far more than any part takes.
	maxRecord = 64 << 20
)

// errUnsound says that one record is damaged, and that the next may still be read.
var errUnsound = errors.New("a record is damaged")

// A record is where a batch has one copy.
type record struct {
	publish.Key
	from, to int
}

func appendRecord(dst []byte, c publish.Copy) []byte {
	data := c.Data
	if c.Data = nil; len(data) > 0 {
		c.Sum = feed.Checksum(data)
	}
	description, _ := json.Marshal(c) // It fails only for types that JSON cannot express.
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(description)))
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(data)))
	dst = binary.BigEndian.AppendUint32(dst, feed.Checksum(description))
	return append(append(dst, description...), data...)
}

// readRecord returns the copy in r's next record, and the record's size. Unless whole is set, it
// returns no data, and need not read any. The error is [io.EOF] at the end of the last record.
func readRecord(r io.Reader, whole bool) (c publish.Copy, size int, _ error) {
	var header [recordHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return c, 0, err
	}
	described, length, sum := int(binary.BigEndian.Uint32(header[:])), int(binary.BigEndian.Uint32(header[4:])), binary.BigEndian.Uint32(header[8:])
	if size = recordHeader + described + length; size > maxRecord {
		return c, 0, errors.New("a record's length is damaged")
	}
	description := make([]byte, described)
	if _, err := io.ReadFull(r, description); err != nil {
		return c, 0, io.ErrUnexpectedEOF
	}
	sound, decodes := feed.Checksum(description) == sum, json.Unmarshal(description, &c) == nil
	if length > 0 && (whole || !sound) {
		data := make([]byte, length)
		if _, err := io.ReadFull(r, data); err != nil {
			return c, 0, io.ErrUnexpectedEOF
		}
		if sound {
			sound = feed.Checksum(data) == c.Sum
		} else {
			sound, c.Sum = feed.Checksum(append(description, data...)) == sum, feed.Checksum(data)
		}
		if whole {
			c.Data = data
		}
	}
	if !sound || !decodes {
		return c, size, errUnsound
	}
	return c, size, nil
}

// readRecords calls visit with each sound copy in r. It returns nil at the end of the last record.
func readRecords(r io.Reader, visit func(publish.Copy)) error {
	for {
		switch c, _, err := readRecord(r, true); {
		case err == nil:
			visit(c)
		case errors.Is(err, io.EOF):
			return nil
		case !errors.Is(err, errUnsound):
			return err
		}
	}
}

// index returns the records of a batch of some size, which may have been cut short.
func index(batch io.ReaderAt, size int) (records []record) {
	for from := 0; ; {
		c, length, err := readRecord(io.NewSectionReader(batch, int64(from), int64(size-from)), false)
		if length == 0 || from+length > size {
			return records
		}
		if err == nil {
			records = append(records, record{c.Key(), from, from + length})
		}
		from += length
	}
}
