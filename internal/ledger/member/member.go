// Package member runs one member of the etcd that is embedded in the control nodes.
package member

import (
	"log/slog"
	"time"
)

// Config describes one member.
type Config struct {
	// Members holds the mesh address, as host and port P, of each member, in the
	// same order on all of them. etcd serves clients on P+2 and peers on P+3.
	Members []string
	// Self is this member's index in Members.
	Self int
	// Listen is the host to listen on.
	Listen string
	// Dir is the member's own folder.
	Dir string
	// CertFile, KeyFile and CAFile are PEM files. The certificate serves for both
	// ends of a connection, and must be valid for the member's host.
	CertFile, KeyFile, CAFile string
	// SyncDelay, if set, says how much longer each sync of the log must take. It
	// is the seam for the fault of a slow disk.
	SyncDelay func() time.Duration
	Log       *slog.Logger
}

// Endpoints returns the addresses at which members serve clients.
func Endpoints(members []string) ([]string, error) { panic("unbuilt") }

// Member is a running member.
type Member struct{}

// Start opens the member's ports and returns. The member joins the others in
// the background, and answers no client until it has caught up.
func Start(cfg Config) (*Member, error) { panic("unbuilt") }

// Leads reports whether this member is the leader.
func (m *Member) Leads() bool { panic("unbuilt") }

// Close hands over the leadership, if the member has it, and stops the member.
func (m *Member) Close() { panic("unbuilt") }
