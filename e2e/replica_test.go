package e2e

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// replicate returns a copy of the bucket as it is now, at another host and under a prefix.
func (b *memoryBucket) replicate(t *testing.T, prefix string) *memoryBucket {
	replica := startMemoryBucket(t)
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, data := range maps.All(b.objects) {
		replica.objects[prefix+key] = data
	}
	replica.URL = strings.TrimSuffix(replica.URL+"/"+prefix, "/")
	return replica
}

// alias returns the URL of the very same bucket at another host.
func (b *memoryBucket) alias(t *testing.T, forbiddenMethods ...string) string {
	u := must(url.Parse(b.URL))
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: u.Scheme, Host: u.Host})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains(forbiddenMethods, r.Method) {
			w.WriteHeader(http.StatusForbidden)
		} else {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL + u.Path
}

func restartOnBucket(bucket string, nodes ...*manualNode) {
	stopNodes(nodes...)
	for _, n := range nodes {
		n.flags = []string{"--s3", bucket}
	}
	startNodes(nodes...)
}

func (c *manualCell) recoverOnBucket(bucket string, flags ...string) (string, error) {
	return runRecover(c.t, append([]string{"--secret-file", c.secretFile(), "--join", strings.Join(c.join, ","), "--s3", bucket}, flags...)...)
}

//e2e:shared 2
func TestANodeOnAReplicaOfTheBucketStaysOut(t *testing.T) {
	c, s3 := startOnS3(t)
	id, announced := c.recordShow(2)
	replica, moved := s3.replicate(t, ""), c.ofRole(ledger.Mixer, ledger.Edge, ledger.Store)
	restartOnBucket(replica.URL, moved...)
	for _, n := range moved {
		n.awaitUnready("what is written there is not in the cell's bucket")
	}

	t.Log("At another host of the bucket itself they need nobody's word.")
	restartOnBucket(s3.alias(t), moved...)
	awaitReady(c.nodes...)
	c.wantServed(id, announced)

	t.Log("With all nodes at a new host, none is left to check it.")
	alias := s3.alias(t)
	restartOnBucket(alias, c.nodes...)
	c.node("control-0").awaitUnready("--same-bucket")
	must(c.recoverOnBucket(alias, "--same-bucket"))
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
}

//e2e:shared 2
func TestACellGoesOnFromAReplicaOfTheSameName(t *testing.T) { goOnFromAReplica(t, "") }

//e2e:shared 2
func TestACellGoesOnFromAReplicaOfAnotherName(t *testing.T) { goOnFromAReplica(t, "replica/") }

// goOnFromAReplica moves a cell, with its ledger, to a replica that lacks a recording.
func goOnFromAReplica(t *testing.T, prefix string) {
	c, s3 := startOnS3(t)
	id, announced := c.recordShow(2)
	replica := s3.replicate(t, prefix)
	late, _ := c.recordShow(1)
	restartOnBucket(replica.URL, c.nodes...)
	c.node("control-0").awaitUnready("run `kiteline recover` on its replica")
	if out, err := c.recoverOnBucket(replica.URL); err == nil || !strings.Contains(out, "may be a replica") {
		t.Fatalf("a recovery that is not forced says: %s (%v)", out, err)
	}
	if out := must(c.recoverOnBucket(replica.URL, "--force")); !strings.Contains(out, string(late)) {
		t.Errorf("the recovery does not name the recording that the replica lacks: %s", out)
	}
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
	if status, _ := request(t, http.MethodGet, c.file(c.openShow(1), "index.m3u8"), "", ""); status != http.StatusOK {
		t.Errorf("a new room's playlist gives %d", status)
	}

	t.Log("The old bucket is no longer the cell's.")
	restartOnBucket(s3.URL, c.node("mixer-0"))
	c.node("mixer-0").awaitUnready("correct its --s3")
}

// The control nodes reach the bucket through one gateway, and the others, like the operator, through another.
//
//e2e:shared 2
func TestACellStartsAfterARecoveryThroughItsMixersHost(t *testing.T) {
	c, s3 := startOnS3(t)
	id, announced := c.recordShow(1)
	controls := c.ofRole(ledger.Control)
	gateway := s3.alias(t)
	for _, n := range controls {
		restartOnBucket(gateway, n)
		awaitReady(n)
	}
	c.loseLedger()
	must(c.recoverOnBucket(s3.URL))
	if !within(15*time.Second, controls[0].ready) {
		t.Fatal("the control nodes wait for a node that can read their probes")
	}
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
}

//e2e:cores 2
func TestACellStartsAfterARecoveryThroughAHostThatNoNodeUses(t *testing.T) {
	c, s3 := startOnS3(t)
	id, announced := c.recordShow(1)
	elsewhere := s3.replicate(t, "")
	c.loseLedger()
	if out, err := c.recoverOnBucket(elsewhere.URL); err == nil || !strings.Contains(out, "no control node has this bucket") {
		t.Fatalf("a recovery on another bucket that is not forced says: %s (%v)", out, err)
	}
	must(c.recoverOnBucket(s3.alias(t)))
	awaitReady(c.nodes...)
	c.wantServed(id, announced)

	t.Log("On a ledger that was serving, the control nodes then restart, and the bucket must verify it.")
	must(c.recoverOnBucket(s3.alias(t), "--force"))
	awaitReady(c.nodes...)
	c.wantServed(id, announced)

	t.Log("Nodes on the old bucket are not let in after a recovery on its replica.")
	replica := s3.replicate(t, "")
	out := must(c.recoverOnBucket(replica.URL, "--force", "--wait=5s"))
	if !strings.Contains(out, "what is written there is not in the cell's bucket") {
		t.Errorf("the recovery says: %s", out)
	}
	c.node("control-0").awaitUnready("--same-bucket")
}

// swap gives the bucket's host the objects of another, and that one the host's.
func (b *memoryBucket) swap(other *memoryBucket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.objects, other.objects = other.objects, b.objects
}

// The bucket's host comes to lead to a replica that lacks a recording: first while the cell is stopped, and then while it runs.
//
//e2e:shared 2
func TestAFailoverOfTheBucketsHostIsNoticed(t *testing.T) {
	c, s3 := startOnS3(t)
	early, copied := c.recordShow(1)
	replica := s3.replicate(t, "")
	late, announced := c.recordShow(1)
	stopNodes(c.nodes...)
	s3.swap(replica)
	startNodes(c.nodes...)
	for _, n := range c.nodes {
		n.awaitUnready("the bucket lacks packs that were saved in it")
	}
	s3.swap(replica)
	awaitReady(c.nodes...)
	c.wantServed(early, copied)
	c.wantServed(late, announced)

	live := c.openShow(1)
	c.letRun(live, 1)
	s3.swap(replica)
	c.node("store-0").awaitUnready("packs that were saved in it")
	c.end(live)
	if out, err := c.recoverOnBucket(s3.URL); err == nil || !strings.Contains(out, string(late)) {
		t.Fatalf("a recovery that is not forced says: %s (%v)", out, err)
	}
	must(c.recoverOnBucket(s3.URL, "--force"))
	awaitReady(c.nodes...)
	c.wantServed(early, copied)

	t.Log("The loss is accepted, so a cold start passes the bucket.")
	restartOnBucket(s3.URL, c.nodes...)
	awaitReady(c.nodes...)
}

//e2e:shared 2
func TestAnEdgeThatMayOnlyGetJoinsThroughAnotherHostButNotOnAReplica(t *testing.T) {
	c, s3 := startOnS3(t)
	id, announced := c.recordShow(2)
	edge := c.node("edge-0")
	restartOnBucket(s3.replicate(t, "").alias(t, http.MethodPut, http.MethodDelete), edge)
	edge.awaitUnready("what is written there is not in the cell's bucket")
	restartOnBucket(s3.alias(t, http.MethodPut, http.MethodDelete), edge)
	awaitReady(edge)
	c.wantServed(id, announced)
}

//e2e:shared 2
func TestAShowThatIsCopiedToTheReplicaAfterARecoveryComesBackInAnother(t *testing.T) {
	c, s3 := startOnS3(t)
	c.recordShow(1)
	replica := s3.replicate(t, "")
	late, announced := c.recordShow(2)
	killNodes(c.nodes...)
	for _, n := range c.ofRole(ledger.Control) {
		check(os.RemoveAll(n.dir))
	}
	restartOnBucket(replica.URL, c.nodes...)
	must(c.recoverOnBucket(replica.URL))
	awaitReady(c.nodes...)

	found := s3.replicate(t, "")
	replica.mu.Lock()
	for key, data := range found.objects {
		if len(replica.objects[key]) == 0 && !strings.HasPrefix(key, "stamp") {
			replica.objects[key] = data
		}
	}
	replica.mu.Unlock()
	c.node("store-0").awaitUnready("which the last recovery did not find")
	must(c.recoverOnBucket(replica.URL))
	awaitReady(c.nodes...)
	c.wantServed(late, announced)
}
