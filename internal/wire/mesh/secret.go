package mesh

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"kiteline.dev/kiteline/internal/sys/textfile"
)

// A Secret is what the nodes of one cell share. Every key is derived from it.
//
// It is one line, and two while it is being rotated. A node proves itself and
// signs with the first, and trusts either. The new one is marked with newMark.
type Secret []byte

// newMark begins the line of the secret that a rotation brings in.
const newMark = "new "

// minSecret is 128 bits in the base32 of CreateSecret.
const minSecret = 26

// comment matches from a # that begins a line or follows a space, to the end of the line.
var comment = regexp.MustCompile(`(?:^|[\s\p{Zs}])#[^\r\n]*`)

// secretChanged is what the operator of a cell must know whose file gave another secret before format 6.
const secretChanged = "builds before format 6 took a comment or a byte order mark in this file as the secret, or as part of it. " +
	"If the cell ran on one, its secret has changed: restart all its nodes together, make new tokens, and give the webhook's receiver " +
	"the key from `kiteline token webhook`. Recordings are not affected. A file that begins with the bare secret gets no such message"

// ReadSecret reads a secret from its file, without the file's comments.
func ReadSecret(path string) (Secret, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster secret (`kiteline secret FILE` makes one): %w", err)
	}
	secret := Secret(bytes.ReplaceAll(comment.ReplaceAll(textfile.Decode(raw), nil), []byte("\r"), []byte("\n")))
	err = secret.check()
	old := Secret(raw) // as it was read before format 6
	readOtherwise := old.strong() && !bytes.Equal(old, secret)
	if readOtherwise && (err != nil || !bytes.Equal(old.All()[0], secret.All()[0])) {
		slog.Warn(secretChanged, "file", path)
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster secret in %s: %w", path, err)
	}
	return secret, nil
}

func (s Secret) strong() bool {
	lines := s.All()
	return len(lines) > 0 && !slices.ContainsFunc(lines, func(line Secret) bool { return len(line) < minSecret })
}

// check refuses all but one secret, or the two of a rotation. Every line is trusted, so a title that passed for one would be a way in.
func (s Secret) check() error {
	lines := s.All()
	switch rotating := len(lines) == 2 && s.added() >= 0; {
	case len(lines) == 0:
		return errors.New("the file is empty, or has only comments, which begin with #; remove it, and `kiteline secret FILE` makes a secret")
	case len(lines) > 1 && !rotating:
		return fmt.Errorf("%d lines could be the secret; begin each comment with #, and in a rotation the new secret with %q",
			len(lines), newMark)
	case !s.strong():
		return fmt.Errorf("it has under %d characters; `kiteline secret FILE` makes a good one", minSecret)
	}
	return nil
}

func marked(line Secret) Secret { return slices.Concat(Secret(newMark), line) }

// added returns which of the lines a rotation has brought in, or -1. A sentence that begins with "new" is none.
func (s Secret) added() int {
	return slices.IndexFunc(s.All(), func(line Secret) bool { return bytes.Contains(s, marked(line)) && len(bytes.Fields(line)) == 1 })
}

// CreateSecret writes a new secret to path, unless one is there, and reads it.
func CreateSecret(path string) (Secret, error) {
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		if err := writeSecret(path, newSecret()); err != nil {
			return nil, err
		}
	}
	return ReadSecret(path)
}

func newSecret() Secret { return Secret(rand.Text() + rand.Text()) }

// writeSecret replaces the file whole, so that a crash cannot lose the secret. Its comments are kept, at the end.
func writeSecret(path string, lines ...Secret) error {
	var text []byte
	for _, line := range lines {
		text = fmt.Appendf(text, "%s\n", line)
	}
	before, _ := textfile.Read(path) // There may be no file yet.
	for _, note := range comment.FindAll(before, -1) {
		text = fmt.Appendf(text, "%s\n", bytes.TrimSpace(note))
	}
	if target, err := filepath.EvalSymlinks(path); err == nil { // Other nodes may read the file by its own name.
		path = target
	}
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = f.Write(text)
		err = errors.Join(err, keepAccess(f, path), f.Sync(), f.Close())
	}
	if err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write the cluster secret: %w", err)
	}
	return nil
}

// RotateSecret takes the secret in path through one step of a rotation: "add"
// trusts a new secret, "use" signs with it, and "drop" forgets the old one. Nodes
// that are one step apart trust each other, so a cell can be restarted node by
// node after each. A repeated step changes nothing.
func RotateSecret(path, step string) error {
	secret, err := ReadSecret(path)
	if err != nil {
		return err
	}
	lines, added := secret.All(), secret.added()
	switch {
	case len(lines) == 1 && step == "add":
		return writeSecret(path, lines[0], marked(newSecret()))
	case len(lines) == 1:
		return fmt.Errorf("cannot %s, as %s holds one secret; a rotation is add, use and drop, in that order", step, path)
	case step == "use":
		return writeSecret(path, marked(lines[added]), lines[1-added])
	case step == "drop" && added == 0:
		return writeSecret(path, lines[0])
	case step == "add" && added == 1:
		return nil
	}
	return fmt.Errorf("cannot %s now; the next step for %s is %s", step, path, [...]string{"drop", "use"}[added])
}

// All returns the lines of s, each a secret of its own.
func (s Secret) All() (lines []Secret) {
	for line := range bytes.Lines(s) {
		if line = bytes.TrimPrefix(bytes.TrimSpace(line), []byte(newMark)); len(line) > 0 {
			lines = append(lines, line)
		}
	}
	return lines
}

// Key derives a 256-bit key for one purpose.
func (s Secret) Key(purpose string) []byte {
	key, err := hkdf.Key(sha256.New, s.All()[0], nil, "kiteline "+purpose, 32)
	if err != nil {
		panic(err) // only for a length that SHA-256 cannot give
	}
	return key
}
