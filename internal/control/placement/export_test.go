package placement

import (
	"context"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	Handovers         = handovers
	PacedCores        = pacedCores
	SettleTime        = room.MoveTime
	FormerPrimaryTime = formerPrimaryTime
	SweepInterval     = sweepInterval
)

func (p *Planner) Plan(now clock.Time) (plan, retirements []Action) { return p.plan(now) }

func (p *Planner) CarryOut(ctx context.Context, kv ledger.KV, actions []Action) ([]Action, error) {
	return p.carryOut(ctx, kv, actions)
}

func (p *Planner) LookAgain() { p.events = 0 }

// MostConnects is how many connections a second one core of a relay is sent at most.
var MostConnects = 1 / connectCost.Seconds()

var NewestRelay = newestRelay
