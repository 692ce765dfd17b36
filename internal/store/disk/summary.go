package disk

import (
	"os"
	"path/filepath"

	"kiteline.dev/kiteline/internal/recording/pack"
)

const summaryName = "summary"

// Summary returns what [Disk.SaveSummary] last saved for a pack range, unverified.
func (d *Disk) Summary(s pack.Range) ([]byte, error) {
	return os.ReadFile(filepath.Join(d.folder(s), summaryName))
}

// SaveSummary keeps some bytes with a pack range's packs, so that a copy of the folder has both. A full disk refuses them.
func (d *Disk) SaveSummary(s pack.Range, data []byte) error {
	return d.space.use(len(data), media, func() error {
		temp, err := d.writeTemp(data, nil)
		if err != nil {
			return err
		}
		defer os.Remove(temp) //nolint:errcheck // it is gone unless the rename failed
		return os.Rename(temp, filepath.Join(d.folder(s), summaryName))
	})
}
