package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:cores 2
func TestHostsWhoRewriteTheLargestMetadataDoNotFillTheSmallestControlDisks(t *testing.T) {
	c := planCell(t)
	c.flagControl("--seat-timeout=0", "--node-rooms=100")
	onSmallDisks(t, space.Amount{Bytes: 256 << 20, Inodes: 20_000}, c.ofRole(ledger.Control))
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	largest := strings.Repeat("<", 4096) // Each takes six bytes of JSON.
	var hosts sync.WaitGroup
	var taken atomic.Int64
	for range 8 {
		r := await(t, "a room", c.openWithoutID)
		for via := range c.API {
			hosts.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancel()
				for ctx.Err() == nil {
					if _, err := c.operator.Via(via).As(r.HostToken).SetMetadata(ctx, r.ID, largest); err == nil {
						taken.Add(1)
					}
				}
			})
		}
	}
	hosts.Wait()
	if await(t, "a room after the rewrites", c.openWithoutID); taken.Load() < 80 {
		t.Errorf("only %d changes were taken", taken.Load())
	}
}

// Each message rewrites its room's record, which holds all that the feed has yet to save.
//
//e2e:cores 2
func TestTimedMessagesDoNotFillTheSmallestControlDisks(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	c.flagControl("--seat-timeout=0", "--node-rooms=100")
	onSmallDisks(t, space.Amount{Bytes: 256 << 20, Inodes: 20_000}, c.ofRole(ledger.Control))
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	var rooms []api.CreatedRoom
	for range 20 {
		rooms = append(rooms, await(t, "a room", c.openWithoutID))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	var hosts sync.WaitGroup
	var taken atomic.Int64
	for i, r := range rooms {
		hosts.Go(func() {
			keepCalling(ctx, 35*time.Millisecond, func() {
				if _, err := c.operator.Via(i%len(c.API)).As(r.HostToken).SendMessage(ctx, r.ID, strings.Repeat("x", room.MaxMessage)); err == nil {
					taken.Add(1)
				}
			})
		})
	}
	hosts.Wait()
	if _, err := c.openWithoutID(); err != nil || taken.Load() < 200 {
		t.Errorf("after %d messages, an opening gets %v", taken.Load(), err)
	}
}

//e2e:cores 2
func TestRoomsWithAThousandBansDoNotFillTheSmallestControlDisks(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	c.flagControl("--seat-timeout=0", "--node-rooms=100")
	onSmallDisks(t, space.Amount{Bytes: 256 << 20, Inodes: 20_000}, c.ofRole(ledger.Control))
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	const rooms, moderators = 3, 12
	var banning sync.WaitGroup
	var taken atomic.Int64
	for via := range rooms {
		r := await(t, "a room", c.openWithoutID)
		var users atomic.Int64
		callers := []*api.Client{c.operator, c.operator.As(r.HostToken)}
		for range moderators {
			callers = append(callers, c.operator.As(must(c.operator.InviteAs(t.Context(), r.ID, api.InvitationRequest{Moderator: true})).Token))
		}
		for _, caller := range callers {
			banning.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
				defer cancel()
				for ctx.Err() == nil {
					if _, err := caller.Via(via).ChangeUser(ctx, r.ID, room.BanUser, fmt.Sprint("troll ", users.Add(1)%room.MaxBans)); err == nil {
						taken.Add(1)
					}
				}
			})
		}
	}
	banning.Wait()
	if _, err := c.openWithoutID(); err != nil || taken.Load() < room.MaxBans {
		t.Errorf("after %d bans, an opening gets %v", taken.Load(), err)
	}
	t.Log(taken.Load(), " bans were taken")
}
