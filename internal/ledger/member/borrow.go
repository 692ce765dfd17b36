package member

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
)

// A member whose disk is full cannot start from its log, but can still read it. If that log is the
// freshest, another member borrows it for the cold start.

const (
	logPath        = "/kiteline/log"
	borrowedFolder = "borrowed"
)

// starter returns the member that must start the ledger from the log of candidate, or "".
func (p poll) starter(candidate string) string {
	if !p.of[candidate].Full {
		return candidate
	}
	if able := p.where(func(s status) bool { return s.Waiting && !s.Full && !p.foreign(s) }); len(able) >= p.list.Majority() {
		return able[0]
	}
	return ""
}

// lendLog sends a folder as a tar file. A failure breaks the answer off, so that it is not taken for whole.
func lendLog(w http.ResponseWriter, dir string) {
	archive := tar.NewWriter(w)
	if archive.AddFS(os.DirFS(dir)) != nil || archive.Close() != nil {
		panic(http.ErrAbortHandler)
	}
}

// borrowLog copies the freshest log of another member, which has this status, into dir.
func (m *Member) borrowLog(ctx context.Context, addr string, s status, dir string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint(urls(addr, peerPortOffset), logPath, "?to=", s.ID), nil)
	if err != nil {
		return err
	}
	response, err := m.raftTransport(connTimeout).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New("it has started over")
	}
	for archive := tar.NewReader(response.Body); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err == nil && header.Typeflag == tar.TypeReg && filepath.IsLocal(header.Name) {
			err = writeFrom(archive, filepath.Join(dir, header.Name))
		}
		if err != nil {
			return err
		}
	}
	if log, err := readLog(dir); err != nil || log.end() != s.Log {
		return errors.Join(err, errors.New("the copy is not the log that it reported"))
	}
	return nil
}

func writeFrom(r io.Reader, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, r)
	return errors.Join(err, f.Close())
}
