package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
)

// A delivery is one webhook.
type delivery struct {
	Room     struct{ ID string }
	Opened   bool
	Events   []event
	State    *hookedState
	Recorded *completion
}

type completion struct{ Segments int }

type hookedState struct {
	Version int
	Ended   bool
}

// endedByRecovery is what a recovery tells of a room whose last version it cannot know.
var endedByRecovery = hookedState{Version: 1<<53 - 1, Ended: true}

func (d delivery) ends() bool {
	return d.State != nil && d.State.Ended || slices.ContainsFunc(d.Events, func(e event) bool { return e.Op == "end" })
}

func (d delivery) completes() bool { return d.Recorded != nil }

func (s *trial) hooked(id string) *[]delivery {
	list, _ := s.hooks.LoadOrStore(id, new([]delivery))
	return list.(*[]delivery)
}

// learnHookKey reads the key that signs webhooks, which a rotation changes.
func (s *trial) learnHookKey() error {
	out, err := s.command("token", "webhook")
	if err != nil {
		return fmt.Errorf("reading the webhooks' key: %w: %s", err, out)
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(out, "whsec_"))
	s.hookKey.Store(&key)
	return err
}

// receiveHooks takes the webhooks, checks their ids and signatures, and refuses one in twenty.
func (s *trial) receiveHooks() error {
	if err := s.learnHookKey(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port-1))
	if err != nil {
		return err
	}
	var ids sync.Map // by room and version
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			body, err := io.ReadAll(req.Body)
			d := decode[delivery](response{body: body})
			for _, e := range d.Events {
				if s.old.Load() {
					break
				}
				id := req.Header.Get("Webhook-Id")
				first, _ := ids.LoadOrStore(fmt.Sprint(d.Room.ID, " ", e.Version), id)
				s.expect("signed", first == id, "an event has come under the ids %s and %s", first, id)
			}
			if err != nil || rand.IntN(20) == 0 {
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			mac := hmac.New(sha256.New, *s.hookKey.Load())
			fmt.Fprintf(mac, "%s.%s.%s", req.Header.Get("Webhook-Id"), req.Header.Get("Webhook-Timestamp"), body)
			s.expect("signed", strings.Contains(req.Header.Get("Webhook-Signature"), base64.StdEncoding.EncodeToString(mac.Sum(nil))),
				"a webhook is not signed: %s", body)
			note(s.hooked(d.Room.ID), d)
		}))
	}()
	return nil
}

// checkHooked wants the webhooks to tell just the acknowledged changes, in order, to the last. They may repeat.
func checkHooked(rec *record, room *roomRecord, v *result) {
	acknowledged := room.acknowledged()
	at := 0
	for i, d := range room.Hooked {
		if rec.Recovered && d.State != nil && *d.State == endedByRecovery {
			continue
		}
		if v.require(i > 0 || d.Opened, "the first webhook does not say that it opened"); d.State != nil {
			at = max(at, d.State.Version)
		}
		for _, e := range d.Events {
			v.require(e.Version <= at+1 && e == acknowledged[e.Version], "after version %d came %+v, which was acknowledged as %+v",
				at, e, acknowledged[e.Version])
			at = max(at, e.Version)
		}
	}
	v.require(room.Orphaned != 0 || at == len(acknowledged), "the webhooks stopped at version %d of %d", at, len(acknowledged))
}

// checkCompleted wants the webhook told that the recording is complete, with its length, and of no new event after that.
func checkCompleted(rec *record, room *roomRecord, v *result) {
	first := slices.IndexFunc(room.Hooked, delivery.completes)
	if room.Orphaned != 0 || room.Segments == nil || first < 0 && rec.Recovered {
		return
	}
	if v.require(first >= 0, "no webhook says that it is recorded"); first < 0 {
		return
	}
	v.require(slices.ContainsFunc(room.Hooked[:first], delivery.ends), "a webhook says that it is recorded before any says that it has ended")
	for _, d := range room.Hooked[first:] {
		if d.completes() {
			v.require(d.Recorded.Segments == len(room.Segments), "a webhook says %d segments, and it has %d",
				d.Recorded.Segments, len(room.Segments))
		}
	}
}
