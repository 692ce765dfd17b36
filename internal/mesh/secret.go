package mesh

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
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

// ReadSecret reads a secret from its file.
func ReadSecret(path string) (Secret, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster secret (`kiteline secret FILE` makes one): %w", err)
	}
	lines := Secret(text).All()
	if len(lines) == 0 || slices.ContainsFunc(lines, func(line Secret) bool { return len(line) < minSecret }) {
		return nil, fmt.Errorf("the cluster secret in %s has under %d characters; `kiteline secret FILE` makes a good one", path, minSecret)
	}
	return text, nil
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

// writeSecret replaces the file whole, so that a crash cannot lose the secret.
func writeSecret(path string, lines ...Secret) error {
	var text []byte
	for _, line := range lines {
		text = fmt.Appendf(text, "%s\n", line)
	}
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		_, err = f.Write(text)
		err = errors.Join(err, f.Sync(), f.Close())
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
	lines := secret.All()
	marked := func(line Secret) Secret { return slices.Concat(Secret(newMark), line) }
	added := slices.IndexFunc(lines, func(line Secret) bool { return bytes.Contains(secret, marked(line)) })
	switch {
	case len(lines) == 1 && step == "add":
		return writeSecret(path, lines[0], marked(newSecret()))
	case len(lines) == 1:
		return fmt.Errorf("cannot %s, as %s holds one secret; a rotation is add, use and drop, in that order", step, path)
	case len(lines) > 2 || added < 0:
		return fmt.Errorf("cannot %s, as %s does not say which secret is new; leave two lines, and begin the new one with %q", step, path, newMark)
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
