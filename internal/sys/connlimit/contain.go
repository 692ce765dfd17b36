package connlimit

import (
	"log/slog"
	"runtime/debug"
)

// Contain turns a panic into a call of hangUp, if it is deferred. As in net/http, one connection's bytes must not end a node.
func Contain(hangUp func()) {
	if failure := recover(); failure != nil { //nolint:revive // Callers defer it.
		slog.Error("a connection has caused a panic", "panic", failure, "stack", string(debug.Stack()))
		hangUp()
	}
}
