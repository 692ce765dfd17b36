//go:build !linux

package node

import "kiteline.dev/kiteline/internal/ledger"

func slackenTimers(ledger.Role) {}
