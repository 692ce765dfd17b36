package bucket

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/recording/bucket/s3test"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/retry"
)

func TestAPackIsPutAgainOnlyAfterAWait(t *testing.T) {
	server, p := s3test.Start(t), pack.NewBuilder(feed.PackID{}).Finish()
	s3, err := OpenS3(server.Node())
	if err != nil {
		t.Fatal(err)
	}
	s3.writes.least = s3.writes.most // so that a busy machine makes no hedge
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		server.Locked(func() { server.Before = func(string, string) int { return status } })
		began := time.Now()
		if err := s3.Write(t.Context(), p); !toldToSlowDown(err) || time.Since(began) < s3.writes.least/2 {
			t.Errorf("two tries that get %d take %v, and give %v", status, time.Since(began), err)
		}
	}
	server.Locked(func() { server.Before = nil })
	began := time.Now()
	if err := errors.Join(s3.Write(t.Context(), p), s3.Rewrite(t.Context(), p.ID, []byte("erased"))); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); took < nameInterval {
		t.Errorf("one name is written twice in %v", took)
	}
}

func TestNoTryFollowsASlowDownOnceTheBudgetIsSpent(t *testing.T) {
	writes, _ := newPatience(prometheus.NewRegistry())
	writes.budget = retry.NewBudget(0)
	tries := 0
	err := writes.hedge(t.Context(), s3Tries, new(sync.WaitGroup), func(int) {}, func(int) (bool, error) {
		tries++
		return false, minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}
	})
	if err == nil || tries != 1 {
		t.Errorf("%d tries give %v", tries, err)
	}
}

type answerer struct{ status int }

func (a *answerer) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: a.status, Body: http.NoBody}, nil
}

func TestACallerThatNeverWaitsIsSlowedDownUntilARequestSucceeds(t *testing.T) {
	service := &answerer{http.StatusServiceUnavailable}
	throttle := newThrottle(service)
	synctest.Test(t, func(t *testing.T) {
		ask := func() time.Duration {
			began := time.Now()
			if res, err := throttle.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)); err == nil {
				res.Body.Close()
			}
			return time.Since(began)
		}
		waits := map[time.Duration]bool{}
		for i := range 50 {
			wait := ask()
			if waits[wait] = true; wait >= maxSlowDown || i > maxRefusals && wait < maxSlowDown/2 {
				t.Fatalf("request %d waits %v", i, wait)
			}
		}
		service.status = http.StatusOK
		if ask(); len(waits) < 40 || ask() > 0 {
			t.Errorf("there were %d different waits, or a success does not end them", len(waits))
		}
	})
}

// A role gives credentials that are always due for a refresh, or fails if it has no key.
type role struct {
	credentials.Provider
	key string
}

func (r *role) IsExpired() bool { return true }

func (r *role) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	if r.key == "" {
		return credentials.Value{}, errors.New("the role's service is down")
	}
	return credentials.Value{AccessKeyID: r.key, SecretAccessKey: "secret", SignerType: credentials.SignatureV4}, nil
}

func TestAFailedRefreshOfCredentialsNeverTurnsAnonymous(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := new(role)
		chain := credentials.New(&credentialChain{providers: []credentials.Provider{&credentials.Static{}, machine}})
		if value, err := chain.GetWithContext(nil); err == nil || !strings.Contains(err.Error(), "service is down") {
			t.Errorf("with no credentials yet, a request gets %+v (%v)", value, err)
		}
		for _, step := range [][2]string{{"first", "first"}, {"", "first"}, {"", "first"}, {"second", "second"}} {
			machine.key = step[0]
			if value, err := chain.GetWithContext(nil); err != nil || value.AccessKeyID != step[1] {
				t.Errorf("when the role gives %q, a request gets %+v (%v)", step[0], value, err)
			}
			time.Sleep(retry.LogInterval)
		}
	})
}
