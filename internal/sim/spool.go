package sim

import (
	"bytes"
	"io/fs"
	"maps"
)

// A spool is one mixer's batches.
type spool map[uint64][]byte

func (s spool) Write(batch uint64, chunks [][]byte) error {
	s[batch] = bytes.Join(chunks, nil)
	return nil
}

func (s spool) Read(batch uint64, offset, size int) ([]byte, error) {
	if s[batch] == nil {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(s[batch][offset:][:size]), nil
}

func (s spool) Erase(before uint64) {
	maps.DeleteFunc(s, func(batch uint64, _ []byte) bool { return batch < before })
}
