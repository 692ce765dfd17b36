package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// keepTokens leaves the speakers' tokens to the read-back, which tries them on the quarantine.
func (s *show) keepTokens() {
	tokens := map[room.Speaker]string{}
	for who, p := range s.people {
		tokens[who] = p.token
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.audiences[s.record.Name].tokens = tokens
}

// A quarantineRoute answers for a control node from before the quarantine, which has no such route and so has quarantined nothing.
// The API's client would take that node's bare 404 for a wrong URL, and go on asking.
type quarantineRoute struct{ next http.RoundTripper }

func (q quarantineRoute) RoundTrip(r *http.Request) (*http.Response, error) {
	res, err := q.next.RoundTrip(r)
	if err != nil || res.StatusCode != http.StatusNotFound || !strings.HasSuffix(r.URL.Path, "/quarantine") {
		return res, err
	}
	_ = res.Body.Close()
	refusal, err := json.Marshal(api.Refusal(api.NotFound, "there is no quarantine"))
	res.Body = io.NopCloser(bytes.NewReader(refusal))
	return res, err
}

// readQuarantine adds a room's quarantine to what was read of its tracks, and finds out whether anyone but the operator gets it.
func readQuarantine(ctx context.Context, operator *api.Client, profile feed.Profile, a *audience, saved *record.SavedTracks) error {
	list, err := operator.Quarantine(ctx, a.ID)
	if api.CodeOf(err) == api.NotFound {
		return nil
	} else if err != nil {
		return fmt.Errorf("listing it: %w", err)
	}
	files, err := download(ctx, a.ID, list, operator.OpenQuarantined)
	if err != nil {
		return err
	}
	quarantine := inspectTracks(profile, a.Name, a.ID, files)
	saved.Failure = cmp.Or(saved.Failure, quarantine.Failure)
	for who, frames := range quarantine.Speakers {
		t := saved.Of(who)
		t.Quarantined, t.QuarantinedIntact, saved.Speakers[who] = frames.Held, frames.Intact, t
	}
	saved.Exposed, err = findExposure(ctx, operator, a, list)
	return err
}

// findExposure asks for the list and for its first file with no token, with the host's, and with that of the file's speaker.
// It says who was not refused, if anyone.
func findExposure(ctx context.Context, operator *api.Client, a *audience, list []api.Track) (string, error) {
	askers := map[string]string{"a request with no token": "", "the host": a.tokens[room.Host]}
	if len(list) > 0 {
		askers["the file's own speaker"] = a.tokens[list[0].Speaker]
	}
	for asker, token := range askers {
		client := operator.As(token)
		_, err := client.Quarantine(ctx, a.ID)
		if err == nil {
			return asker + " was given its list", nil
		}
		if denied(err) && len(list) > 0 {
			file, openErr := client.OpenQuarantined(ctx, a.ID, list[0].Name)
			if err = openErr; err == nil {
				return asker + " was given " + list[0].Name, file.Close()
			}
		}
		if !denied(err) {
			return "", fmt.Errorf("asking as %s: %w", asker, err)
		}
	}
	return "", nil
}

// denied reports whether an error is a refusal that no other try would change.
func denied(err error) bool {
	code := api.CodeOf(err)
	return code != "" && code != api.Unavailable && code != api.RateLimited
}
