package mesh

import (
	"bytes"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func trusts(t *testing.T, a, b Secret) bool {
	config := func(s Secret) *tls.Config {
		id, err := NewIdentity(s, "node")
		if err != nil {
			t.Fatal(err)
		}
		return id.TLS()
	}
	l, err := tls.Listen("tcp", "127.0.0.1:0", config(a))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialer := config(b)
	go func() {
		if conn, err := tls.DialWithDialer(new(net.Dialer), "tcp", l.Addr().String(), dialer); err == nil {
			_, _ = conn.Read(make([]byte, 1))
			conn.Close()
		}
	}()
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	return conn.(*tls.Conn).Handshake() == nil
}

func TestNodesOneStepOfARotationApartTrustEachOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	first, err := CreateSecret(path)
	if err != nil || RotateSecret(path, "use") == nil {
		t.Fatalf("a step out of order was taken (%v)", err)
	}
	before := first
	for _, step := range []string{"add", "use", "drop"} {
		if err := RotateSecret(path, step); err != nil {
			t.Fatal(err)
		}
		after, _ := ReadSecret(path)
		if !trusts(t, before, after) || !trusts(t, after, before) {
			t.Errorf("%s splits the cell", step)
		}
		before = after
	}
	if trusts(t, before, first) {
		t.Error("the old secret still works")
	}
}

func TestARotationNeverEndsWithTheOldSecret(t *testing.T) {
	for steps, refused := range map[string]bool{
		"add use drop": false, "add add use drop": false, "add use use drop": false,
		"add drop": true, "add use add": true, "add use drop drop": true,
	} {
		path := filepath.Join(t.TempDir(), "secret")
		old, err := CreateSecret(path)
		for step := range strings.FieldsSeq(steps) {
			err = errors.Join(err, RotateSecret(path, step))
		}
		now, _ := ReadSecret(path)
		if (err != nil) != refused || !refused && trusts(t, now, old) {
			t.Errorf("%s gives %v, and leaves %q of %q", steps, err, now, old)
		}
	}
}

const (
	typedSecret = "MFRGGZDFMZTWQ2LKNNWG23TPOBYXE43UOV3HO6DZPIYTEMZUGU3A"
	typedTitle  = "The production cell's secret. Do not share."
)

func writeTyped(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "cell.secret")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestOnlyTheSecretOfAFileIsTrustedAndAChangedOneIsReported(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(typedSecret)
	for text, changed := range map[string]bool{
		typedSecret:                                 false,
		"\n  " + typedSecret + " \r\n\r\n":          false,
		typedSecret + "\n# " + typedTitle:           false,
		"# short\n#\n" + typedSecret:                false, // Older builds refused this.
		"# " + typedTitle + "\n" + typedSecret:      true,
		"\t#" + typedTitle + "\r" + typedSecret:     true,
		"\ufeff#" + typedTitle + "\n" + typedSecret: true,
		typedSecret + " # production":               true,
		"\ufeff" + typedSecret + "\r\n":             true,
		wide:                                        true,
	} {
		log.Reset()
		secret, err := ReadSecret(writeTyped(t, text))
		if lines := secret.All(); err != nil || len(lines) != 1 || string(lines[0]) != typedSecret {
			t.Errorf("%q gives %q, %v", text, lines, err)
		}
		if strings.Contains(log.String(), "its secret has changed") != changed {
			t.Errorf("%q logs %q", text, &log)
		}
	}
}

func TestAFileThatLeavesItsSecretInDoubtIsRefused(t *testing.T) {
	for _, text := range []string{
		"", "# " + typedTitle, typedTitle + "\n" + typedSecret, "// " + typedTitle + "\n" + typedSecret, typedSecret + "\n; " + typedTitle,
		"new " + typedTitle + "\n" + typedSecret, typedSecret[:26] + "\n" + typedSecret[26:],
	} {
		if secret, err := ReadSecret(writeTyped(t, text)); err == nil || !strings.Contains(err.Error(), "cell.secret") {
			t.Errorf("%q gives %q, %v", text, secret, err)
		}
	}
}

func TestARotationKeepsTheFilesComments(t *testing.T) {
	path := writeTyped(t, "# "+typedTitle+"\n"+typedSecret)
	err := errors.Join(RotateSecret(path, "add"), RotateSecret(path, "use"), RotateSecret(path, "drop"))
	if text, _ := os.ReadFile(path); err != nil || bytes.Count(text, []byte(typedTitle)) != 1 || bytes.Contains(text, []byte(typedSecret)) {
		t.Errorf("it leaves %q, %v", text, err)
	}
}

func TestARotationKeepsTheSecretsLinkAndMode(t *testing.T) {
	file, link := filepath.Join(t.TempDir(), "secret"), filepath.Join(t.TempDir(), "link")
	_, err := CreateSecret(file)
	if err := errors.Join(err, os.Chmod(file, 0o400), os.Symlink(file, link), RotateSecret(link, "add")); err != nil {
		t.Fatal(err)
	}
	secret, _ := ReadSecret(file)
	if info, _ := os.Stat(link); len(secret.All()) != 2 || info.Mode().Perm() != 0o400 {
		t.Errorf("the file has %d secrets, and the link leads to the mode %v", len(secret.All()), info.Mode())
	}
}
