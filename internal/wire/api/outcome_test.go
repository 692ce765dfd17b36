package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

func refusing(code Code) (int, io.Reader) {
	return code.Status(), strings.NewReader(`{"code":"` + string(code) + `","reason":"because"}`)
}

func TestNoRefusalSaysThatNothingChangedWhileAnEarlierTryMayHave(t *testing.T) {
	const silent, slow Code = "silent", "slow"
	for _, later := range []Code{Unauthorized, RateLimited} {
		for first, want := range map[Code]Code{Unavailable: Unavailable, silent: Unavailable, slow: later, RateLimited: later} {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				_, client := play(func(r *http.Request) (int, io.Reader) {
					switch {
					case r.Host != "a" || time.Since(start) > 0:
					case first == silent:
						return 0, nil
					case first == slow:
						time.Sleep(2 * HedgeAfter)
					default:
						return refusing(first)
					}
					return refusing(later)
				})
				if _, err := client.Change(t.Context(), "r", room.Kick, 2); CodeOf(err) != want || !strings.Contains(err.Error(), "because") {
					t.Errorf("%s and then %s: got %s (%v), want %s with the reason", first, later, CodeOf(err), err, want)
				}
			})
		}
	}
}

func TestAnUploadThatMayHaveTakenEffectIsNotCalledForbidden(t *testing.T) {
	for first, want := range map[Code]Code{Unavailable: Unavailable, Forbidden: Forbidden} {
		synctest.Test(t, func(t *testing.T) {
			_, client := play(func(r *http.Request) (int, io.Reader) {
				if r.Host == "a" {
					return refusing(first)
				}
				return refusing(Forbidden)
			})
			if _, err := client.UploadImage(t.Context(), "r", []byte("an image")); CodeOf(err) != want {
				t.Errorf("after %s: got %s (%v), want %s", first, CodeOf(err), err, want)
			}
		})
	}
}

func TestATryThatWasNeverSentChangedNothing(t *testing.T) {
	var tries outcome
	for _, err := range []error{&net.OpError{Op: "dial", Err: io.ErrClosedPipe}, &Error{Code: Unauthorized}} {
		_ = tries.try(t.Context(), func() error { return err })
	}
	if err := tries.qualify(&Error{Code: Unauthorized}); CodeOf(err) != Unauthorized {
		t.Errorf("got %v, want the refusal", err)
	}
}

func TestADownloadGoesRoundASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := play(func(r *http.Request) (int, io.Reader) {
			if r.Host == "a" {
				return 0, nil
			}
			return 200, strings.NewReader("file")
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		file, err := client.OpenTrack(ctx, "r", "1.mkv")
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if got, err := io.ReadAll(file); string(got) != "file" || err != nil || ctx.Err() != nil {
			t.Errorf("got %q, %v, with the deadline's error %v", got, err, ctx.Err())
		}
	})
}

func TestADownloadFailsIfItsNodeFallsSilentButNotIfItsReaderIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client := play(func(r *http.Request) (int, io.Reader) {
			return 200, io.MultiReader(strings.NewReader("half"), silentAfter{r.Context()})
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		file, err := client.OpenTrack(ctx, "r", "1.mkv")
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		time.Sleep(time.Hour)
		began := time.Now()
		if got, err := io.ReadAll(file); string(got) != "half" || err == nil || time.Since(began) != 30*time.Second {
			t.Errorf("got %q and %v after %v", got, err, time.Since(began))
		}
	})
}
