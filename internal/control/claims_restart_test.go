package control

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/speaker"
)

// The first process is played by a device with a random name, which is all that control sees of a Go speaker.
func TestAGoSpeakerThatRestartsBeforeItsClaimKeepsItsRole(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A Go speaker that restarts before it has claimed a role cannot join again")
	f := newFront(t, Config{Admission: "off"})
	p := f.panel()
	invitation := hostsTokens["an invitation"](p)
	who := token.HolderOf(invitation).Speaker
	must(p.device(rand.Text(), invitation).change(room.Join))
	must(p.do(ada, room.HandOver, who))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := speaker.Join(ctx, speaker.Config{Control: f.urls, Token: invitation}); api.CodeOf(err) == api.Unauthorized {
		bug.Errorf("%v", err)
	} else if err != nil {
		t.Error(err)
	}
	fresh := must(p.operator.Token(t.Context(), p.id, who)).Token
	must(p.operator.As(fresh).Invite(t.Context(), p.id)) // The operator's token gives the role back.
}
