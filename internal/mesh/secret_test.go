package mesh

import (
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"strings"
	"testing"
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
