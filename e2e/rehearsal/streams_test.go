package rehearsal

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// The signaling streams are held by further processes of this binary, since each stream takes a file descriptor.
const (
	followerVariable   = "REHEARSAL_FOLLOWER"
	streamsPerFollower = 6000
)

// A following is one room's streams.
type following struct {
	Room    room.ID
	Token   string
	Control []string
	Streams int
}

func TestMain(m *testing.M) {
	if os.Getenv(followerVariable) == "" {
		os.Exit(m.Run())
	}
	client := &http.Client{Transport: &http.Transport{}}
	for orders := json.NewDecoder(os.Stdin); ; {
		var f following
		if orders.Decode(&f) != nil {
			return
		}
		for range f.Streams {
			c := api.NewClient(f.Control, f.Token, client)
			go c.Follow(context.Background(), f.Room, func(api.Signal) {}) //nolint:errcheck // It never ends.
		}
	}
}

// followers are those processes.
type followers struct {
	mu     sync.Mutex
	orders []*json.Encoder
}

func (s *stage) startFollowers() {
	for range (*rooms**streams + streamsPerFollower - 1) / streamsPerFollower {
		cmd := exec.CommandContext(s.Context(), os.Args[0])
		cmd.Env, cmd.Stderr = append(os.Environ(), followerVariable+"=1"), os.Stderr
		s.followers.orders = append(s.followers.orders, json.NewEncoder(must(cmd.StdinPipe())))
		if err := cmd.Start(); err != nil {
			s.Fatal(err)
		}
		s.Cleanup(func() { _ = cmd.Wait() })
	}
}

// follow opens the streams of the nth room, at the URLs that the service names.
func (s *stage) follow(n int, sh show) {
	if *streams == 0 {
		return
	}
	detail, err := sh.host.Room(s.Context(), sh.id)
	s.followers.mu.Lock()
	defer s.followers.mu.Unlock()
	if err == nil {
		err = s.followers.orders[n%len(s.followers.orders)].Encode(following{sh.id, sh.host.Bearer(), detail.Control, *streams})
	}
	if err != nil {
		s.Errorf("cannot follow room %s: %v", sh.id, err)
	}
}

// freeze stops a control node, so that its peers get no reset. Five seconds later it reports how many streams the node had,
// when the others had them all, and how many of them came to members.
func (s *stage) freeze(name string, node int) {
	count := func(nodes int) (total float64) {
		for i := range nodes {
			if !s.frozen[i] {
				total += s.metric(i, "kiteline_control_streams")
			}
		}
		return total
	}
	all, held := count(len(s.controls)), s.metric(node, "kiteline_control_streams")
	s.frozen[node] = true
	atMembers, began := count(members), time.Now()
	_ = s.controls[node].Process.Signal(syscall.SIGSTOP)
	const promised = 5 * time.Second
	for count(len(s.controls)) < all && time.Since(began) < 2*promised {
		time.Sleep(100 * time.Millisecond)
	}
	took := time.Since(began)
	if time.Sleep(promised - took); *streams == 0 {
		return
	}
	s.ReportMetric(held, name+"-streams")
	s.ReportMetric(float64(took.Milliseconds()), name+"-streams-back-ms")
	s.ReportMetric(count(members)-atMembers, name+"-streams-to-members")
	if took > promised {
		s.Errorf("the %.0f streams of a frozen node were not all open again after %v", held, took)
	}
}

// measureAPINodeLoss freezes an API node, if there is one.
func (s *stage) measureAPINodeLoss() {
	if *apiNodes == 0 {
		return
	}
	s.ReportMetric(s.metric(members, "process_resident_memory_bytes")/1e6, "api-MB")
	s.changes.take()
	s.freeze("api-death", members)
	s.reportWorst("api-death")
	s.report("api-death-change", s.changes.take())
}
