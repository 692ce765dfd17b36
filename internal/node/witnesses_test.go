package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/member"
	"kiteline.dev/kiteline/internal/ledger/testaddr"
	"kiteline.dev/kiteline/internal/mesh"
)

// silentRelay is a mesh on which all answer but a relay, whose requests hang until a context ends.
type silentRelay struct {
	context.Context
	asked func()
}

func (s silentRelay) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Host, "relay") {
		s.asked()
		<-s.Done()
		return nil, s.Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func dialNewLedger(t *testing.T) *ledger.Client {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	identity, err := mesh.NewIdentity(mesh.Secret("a secret for the node's tests"), "member", "127.0.0.1")
	check(err)
	files, err := identity.WriteFiles(t.TempDir())
	check(err)
	flags := Flags{Join: []string{testaddr.Reserve(t)}}
	m, err := member.Start(member.Config{
		Self: flags.Join[0], Seeds: flags.Join, Listen: "127.0.0.1", Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
		CertFile: files.Cert, KeyFile: files.Key, CAFile: files.Authority,
	})
	check(err)
	t.Cleanup(m.Close)
	client, err := flags.DialLedger(identity)
	check(err)
	t.Cleanup(client.Close)
	return client
}

func TestSilentStandInsHoldUpNoFirstChange(t *testing.T) {
	n := &Node{Ledger: dialNewLedger(t), Mirror: ledger.NewMirror(), Log: slog.New(slog.DiscardHandler), witnessed: newRounds()}
	markDown := func() {
		down := ledger.PutJSON(ledger.NodeKey("relay"), ledger.Node{Name: "relay", Role: ledger.Relay, State: ledger.Down})
		for t.Context().Err() == nil {
			if _, err := n.Ledger.Do(t.Context(), ledger.Txn{Then: []ledger.Op{down}}); err == nil {
				return
			}
		}
	}
	n.Mesh = &mesh.Mesh{HTTP: &http.Client{Transport: silentRelay{t.Context(), markDown}}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	steps := []ledger.Op{ledger.Put(ledger.HeadKey("room"), nil)}
	for _, role := range []ledger.Role{ledger.Relay, ledger.Store} {
		steps = append(steps, ledger.PutJSON(ledger.NodeKey(string(role)), ledger.Node{Name: string(role), Role: role, Addr: string(role) + ":7000", State: ledger.Up}))
	}
	res, err := ledger.Result{}, errors.New("not tried")
	for err != nil && ctx.Err() == nil { // The member may have yet to serve.
		res, err = n.Ledger.Do(ctx, ledger.Txn{Then: steps})
	}
	go n.Mirror.FollowNodes(ctx, n.Ledger)
	go n.witnessed.serve(ctx, nil, n.callWitnesses)
	if err := errors.Join(err, n.Mirror.WaitFor(ctx, res.Rev), n.AwaitWitnesses(ctx)); err != nil {
		t.Error(err)
	}
}
