package member

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

// Raft's quorum is a majority of its voters, and a member that is on its way back is none. Of five
// members three voters could be left, who would commit on two disks. So the leader makes up the
// number with placeholders: voters that do not exist, and so never answer.

// placeholderPrefix starts the address of a placeholder, at which there can be no member.
const placeholderPrefix = "0.0.0.0:"

func quorumOf(voters int) int { return voters/2 + 1 }

// voters counts the voters, placeholders included.
func (r roster) voters() (n int) {
	for addr, e := range r {
		if r.votes(addr, e.ID) {
			n++
		}
	}
	return n
}

// placeholder returns the address of a placeholder that is enrolled, or "".
func (r roster) placeholder() string {
	for addr := range r {
		if strings.HasPrefix(addr, placeholderPrefix) {
			return addr
		}
	}
	return ""
}

// majority returns how many disks a commit must reach.
func (p poll) majority(r roster) int {
	if p.mayLeave(r) {
		return p.list.Changed().Majority()
	}
	return p.list.Majority()
}

// mayShrink reports whether a voter can go without the quorum falling short of a majority, or further short.
func (p poll) mayShrink(r roster) bool {
	return quorumOf(r.voters()-1) >= min(p.majority(r), quorumOf(r.voters()))
}

// needsPlaceholder reports whether the quorum is short of a majority that is there to be had.
func (p poll) needsPlaceholder(r roster) bool {
	return quorumOf(r.voters()) < p.majority(r) && p.answering(r) >= p.majority(r)
}

// balanced reports whether the roster has as many placeholders as it needs, and no more.
func (p poll) balanced(r roster) bool {
	return !p.needsPlaceholder(r) && (r.placeholder() == "" || !p.mayShrink(r))
}

// balance adds or removes placeholders until the roster is balanced.
func (e *etcd) balance(ctx context.Context, p poll) (err error) {
	for r := e.roster(); err == nil && e.leads() && !p.balanced(r); r = e.roster() {
		if p.needsPlaceholder(r) {
			err = e.addPlaceholder(ctx, r)
		} else {
			err = e.do(ctx, remove, r[r.placeholder()].ID, 0, "")
		}
	}
	return err
}

// makeWay adds a placeholder if the member at addr could not be removed without one.
func (e *etcd) makeWay(ctx context.Context, p poll, addr string) error {
	if r := e.roster(); r.votes(addr, r[addr].ID) && !p.mayShrink(r) {
		return e.addPlaceholder(ctx, r)
	}
	return nil
}

func (e *etcd) addPlaceholder(ctx context.Context, r roster) error {
	for port := 1; ; port++ {
		if addr := fmt.Sprint(placeholderPrefix, port); r[addr].ID == 0 {
			return e.do(ctx, pad, 0, newID(), addr)
		}
	}
}

func newID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }
