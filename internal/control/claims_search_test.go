package control

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/token"
)

// These tests visit every state that a guest and a host with copies of the guest's tokens can bring a seat into, in any order and
// with any number of requests. The batcher decides each request. The relay is a model that remembers who has connected last.

// The guest's page gets a new name when it is reloaded. The host's client cannot guess either.
const firstPage, secondPage, impostor = "first page", "second page", "impostor"

// A seatWorld is one state of the search.
type seatWorld struct {
	seats    room.Seats
	sessions [room.MaxSeats]ledger.Sessions
	encoders [room.MaxSeats]uint64
	path     []string

	// The rest is what has really happened, which the service is not told.
	Page      string         // the guest's present client
	Joined    bool           // that client has joined
	HostHas   bool           // the host's client has taken the free seat, or has connected since the guest's did
	Connected []uint64       // what the relay says
	Copies    []token.Holder // every token of the guest that the host has seen
	Given     bool           // the guest has the role
	Rightful  bool           // the guest's own client had the seat at that moment
}

type seatSearch struct {
	*testing.T
	*panel
	batcher       *Batcher
	file          ledger.File
	own           token.Holder // what the guest has come with
	namesInOffers bool
	role          room.Op
}

func (s *seatSearch) seat(w *seatWorld) int { return w.seats.Find(s.own.Speaker) }

func (s *seatSearch) update(w *seatWorld) *update {
	file := s.file
	file.Seats, file.Tally, file.Answers = w.seats, ledger.Tally{Sessions: w.sessions, Encoders: w.encoders}, maps.Clone(file.Answers)
	file.Accounts = maps.Clone(file.Accounts)
	return &update{Amendment: ledger.Amendment{File: file}, Batcher: s.batcher, now: s.servers[0].clock.Now()}
}

// ask has the batcher decide a request, and reports whether that has succeeded.
func (s *seatSearch) ask(w *seatWorld, h token.Holder, op room.Op, who room.Speaker, client string) bool {
	r := &Request{Room: s.id, Key: "key", Caller: Caller{Role: h.Role}, Maker: h.Maker, SeenBy: h.SeenBy(), Session: hashOfName(client)}
	r.Change = room.Change{Op: op, Speaker: who, By: h.Speaker, Operator: h.Role == token.Operator}
	u := s.update(w)
	s.batcher.cell.Open()
	defer s.batcher.cell.Close()
	_, refusal := u.change(r)
	if refusal == errAskRelays {
		r.connected[s.own.Speaker], r.askedRelays = w.Connected, true
		_, refusal = u.change(r)
	}
	if w.seats, w.sessions, w.encoders = u.Seats, u.Tally.Sessions, u.Tally.Encoders; s.seat(w) < 0 {
		w.Connected, w.HostHas, w.Joined = nil, false, false
	}
	return refusal == nil
}

// claim returns the token that a client has after a claim.
func (s *seatSearch) claim(w *seatWorld, h token.Holder, client string) token.Holder {
	if needsClaim(&w.seats, h) && s.ask(w, h, claimToken, h.Speaker, client) {
		return claimed(&w.seats, h, hashOf(client))
	}
	return h
}

// connect reports whether an offer is passed on, and then has the relay take the connection.
func (s *seatSearch) connect(w *seatWorld, h token.Holder, client string) bool {
	denied := lacksRole(&w.seats, h.Speaker, h.SeenBy(), h.Secret) && s.update(w).secretOf(h.Speaker) != hashOf(client)
	if denied || s.seat(w) < 0 || hasExpired(&w.seats, h.Speaker, h.Maker) || isReplaced(&w.seats, h.Speaker, client) {
		return false
	}
	w.Connected = []uint64{hashOfName(client)}
	return true
}

// steps returns all that may happen next.
func (s *seatSearch) steps(copies []token.Holder) map[string]func(*seatWorld) {
	who := s.own.Speaker
	steps := map[string]func(*seatWorld){
		"the guest joins": func(w *seatWorld) {
			s.ask(w, s.own, room.Join, who, w.Page)
			w.Joined = s.seat(w) >= 0
		},
		"the guest connects": func(w *seatWorld) {
			if w.Joined && s.connect(w, s.own, map[bool]string{true: w.Page}[s.namesInOffers]) {
				w.HostHas = false
			}
		},
		"the guest leaves":  func(w *seatWorld) { s.ask(w, s.own, room.Leave, who, w.Page) },
		"the guest reloads": func(w *seatWorld) { w.Page, w.Joined = secondPage, false },
		"the guest claims":  func(w *seatWorld) { s.claim(w, s.own, w.Page) },
		"control asks the relay": func(w *seatWorld) {
			s.ask(w, token.Speaker(s.id, who), noteConnections, who, "")
		},
		"the clients' time runs out": func(w *seatWorld) {
			if seat := s.seat(w); seat >= 0 {
				clients := &w.seats.Clients[seat]
				clients.Present = slices.Clone(clients.Present)
				for i := range clients.Present {
					clients.Present[i].JoinedAt = min(clients.Present[i].JoinedAt, 1)
				}
			}
		},
		"the role is given": s.giveRole,
	}
	for i, copied := range copies {
		for _, client := range []string{"", impostor} {
			by := fmt.Sprintf("copy %d as %q ", i, client)
			steps[by+"joins"] = func(w *seatWorld) {
				w.HostHas = s.ask(w, copied, room.Join, who, client) || w.HostHas
			}
			steps[by+"leaves"] = func(w *seatWorld) { s.ask(w, copied, room.Leave, who, client) }
			steps[by+"connects"] = func(w *seatWorld) { w.HostHas = s.connect(w, copied, client) || w.HostHas }
			steps[by+"claims"] = func(w *seatWorld) {
				if got := s.claim(w, copied, client); client != "" && !slices.Contains(w.Copies, got) {
					w.Copies = append(slices.Clone(w.Copies), got)
				}
			}
		}
	}
	return steps
}

func (s *seatSearch) giveRole(w *seatWorld) {
	if w.Given {
		return
	}
	w.Given = s.ask(w, token.Holder{Role: token.Operator, Speaker: room.Host}, s.role, s.own.Speaker, "")
	w.Rightful = w.Given && !w.HostHas
	named := slices.Contains(w.Connected, hashOf(w.Page)) && !isReplaced(&w.seats, s.own.Speaker, w.Page)
	if named && !w.Given {
		s.Fatalf("a guest who is connected is refused the role, after %q", w.path)
	}
}

// check fails the test unless the guest can get a role that was given while they had the seat, and the host cannot.
func (s *seatSearch) check(w seatWorld) {
	if !w.Rightful {
		return
	}
	for _, copied := range w.Copies {
		if !needsClaim(&w.seats, copied) {
			s.Fatalf("the former host has the role, after %q", w.path)
		}
	}
	if own := s.claim(&w, s.claim(&w, s.own, secondPage), firstPage); needsClaim(&w.seats, own) {
		s.Fatalf("the guest cannot claim the role in %s, after %q", s.key(&w), w.path)
	}
}

// key leaves out what only counts the requests that have led to a state.
func (s *seatSearch) key(w *seatWorld) string {
	key := []any{w, w.seats.Identities.Secrets, w.seats.Identities.Unclaimed}
	if seat := s.seat(w); seat >= 0 {
		clients := w.seats.Clients[seat]
		for _, c := range clients.Present {
			c.JoinedAt = min(c.JoinedAt, 2)
			key = append(key, c)
		}
		key = append(key, slices.Compact(slices.Sorted(slices.Values(clients.Gone))), w.sessions[seat])
	}
	return string(must(json.Marshal(key)))
}

func (s *seatSearch) run(start seatWorld) (states, rightful int) {
	seen := map[string]bool{s.key(&start): true}
	for queue := []seatWorld{start}; len(queue) > 0; queue = queue[1:] {
		before := queue[0]
		if s.check(before); before.Rightful {
			rightful++
		}
		for name, step := range s.steps(before.Copies) {
			w := before
			w.path = append(slices.Clone(w.path), name)
			step(&w)
			key := s.key(&w)
			if before.Rightful && name[:4] == "copy" && key != s.key(&before) {
				s.Fatalf("the former host has changed the seat, after %q", w.path)
			}
			if !seen[key] && (!w.Given || w.Rightful) { // A host who has taken the seat, in everyone's sight, is the guest.
				seen[key], queue = true, append(queue, w)
			}
		}
	}
	return len(seen), rightful
}

func TestInEveryOrderOfRequestsARoleGoesToTheClientThatHadTheSeatAndToNoOther(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		role, namesInOffers := []room.Op{room.HandOver, room.Promote}[variant&1], variant&2 != 0
		t.Run(fmt.Sprintf("%s, names in offers %v", role, namesInOffers), func(t *testing.T) {
			t.Parallel()
			p := newFront(t, Config{Admission: "off"}).panel()
			invitation := must(p.as(ada).Invite(t.Context(), p.id))
			renewed := must(p.as(ada).Token(t.Context(), p.id, invitation.Speaker)).Token
			copies := []token.Holder{token.HolderOf(invitation.Token), token.HolderOf(renewed)}
			if role == room.Promote {
				must(p.do(ada, room.HandOver, mo))
			}
			p.catchUp()
			file := must(ledger.ReadAnswers(t.Context(), p.kv, "", []room.ID{p.id}))[0]
			own := copies[[]int{0, 1, 1, 0}[variant]]
			s := seatSearch{t, p, NewBatcher(p.servers[0].cell, p.servers[0].admission), file, own, namesInOffers, role}
			states, rightful := s.run(seatWorld{seats: p.storedSeats(), Page: firstPage, Copies: copies})
			if t.Logf("%d states, in %d of which the guest has the role", states, rightful); rightful == 0 {
				t.Error("the role is never given")
			}
		})
	}
}
