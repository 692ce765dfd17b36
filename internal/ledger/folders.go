package ledger

import (
	"context"
	"strconv"
)

// A relay's folder that was put back from a snapshot looks like that of a relay which died when the snapshot was taken.
// So a running relay keeps telling the ledger how new its folder is, and the next process compares its own folder with that.

// foldersPrefix has a key for each relay, with the revision of a high-water mark that the relay has saved in its folder.
const foldersPrefix = "folders/"

// NoteFolder is the step that records the superblock which a relay has last saved.
func NoteFolder(saved Superblock) Op {
	return Put(foldersPrefix+saved.Name, strconv.AppendInt(nil, saved.HighWaterMark.Rev, 10))
}

// lacksItsLog reports whether a node that registers is a relay on an empty folder, or on one that is older than its last run left it.
func (n *Node) lacksItsLog(ctx context.Context, kv KV) (bool, error) {
	if n.NewFolder || n.Role != Relay {
		return n.NewFolder, nil
	}
	noted, err := read(ctx, kv, foldersPrefix+n.Name)
	rev, _ := strconv.ParseInt(string(noted.Value), 10, 64) // It is 0 if the key is absent.
	return n.FolderRev < rev, err
}
