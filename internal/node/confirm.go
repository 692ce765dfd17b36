package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"kiteline.dev/kiteline/internal/recording/commitlog"
)

// confirmRoute is where a mixer confirms a revocation, and where any other node passes that question on.
const confirmRoute = "/confirm"

// A sentQuestion is a [commitlog.Question] for the mixer called To.
type sentQuestion struct {
	Via string `json:"via"`
	To  string `json:"to"`
	commitlog.Question
}

// AskMixer returns nil if a mixer confirms a question. It asks by way of the node called via, which may be that mixer.
func (n *Node) AskMixer(ctx context.Context, via, mixer string, q commitlog.Question) error {
	return n.put(ctx, via, confirmRoute, sentQuestion{via, mixer, q})
}

func (n *Node) takeQuestion(w http.ResponseWriter, r *http.Request) {
	var sent sentQuestion
	err := json.NewDecoder(r.Body).Decode(&sent)
	switch {
	case err != nil:
	case sent.Via != n.Name:
		err = fmt.Errorf("this is %s, not %s", n.Name, sent.Via)
	case sent.To != n.Name:
		err = n.AskMixer(r.Context(), sent.To, sent.To, sent.Question)
	case n.registered.Load() == nil || n.Confirm == nil || !n.Confirm(sent.Question):
		err = fmt.Errorf("log %s is not that of this run of %s", sent.Tenure.Log, n.Name)
	}
	answerPut(w, err)
}
