package record

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// An Archive is whole records, as one process made them. A run needs none. They serve to look into a verdict, and
// the checkers' tests plant violations in one.
type Archive struct {
	Rooms     []*Room
	Audiences []*Audience
	Tracks    []*SavedTracks // a later one of a room replaces an earlier
}

// Save writes the archive to a file.
func (a *Archive) Save(path string) error {
	var data bytes.Buffer
	compressed := gzip.NewWriter(&data)
	err := errors.Join(gob.NewEncoder(compressed).Encode(a), compressed.Close(), os.MkdirAll(filepath.Dir(path), 0o755))
	if err == nil {
		err = os.WriteFile(path, data.Bytes(), 0o644)
	}
	if err != nil {
		return fmt.Errorf("saving the whole record: %w", err)
	}
	return nil
}

// Load reads a file that Save wrote.
func Load(path string) (*Archive, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	a := new(Archive)
	plain, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		err = gob.NewDecoder(plain).Decode(a)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole record from this version of kitelab: %w", path, err)
	}
	return a, nil
}
