package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A mixer commits its packs to a log, and each of its rooms' head keys only names that log. See journal/commit-log.md.
//
// A log has two keys, so that closing it needs no comparison, and cannot lose a race against the log's commits.
const (
	logsPrefix = "logs/"
	// openLogsPrefix has WRITER/TERM for each log that is open. The value is its [Holder], and the revision fences its writes.
	openLogsPrefix = logsPrefix + "open/"
	// LogStatesPrefix has WRITER/TERM for each log that is open, or that a head may still name. The value is its [LogState].
	LogStatesPrefix = logsPrefix + "state/"
	// logsInUseKey has no value. It says that a log has been opened, and ends every [Claim] without one. Such a claim is not witnessed,
	// and a cold start that found the room's earlier tenure in its place would lose the parts that had been announced under it.
	logsInUseKey = "logs-in-use"
)

// A LogID names a log. Term counts the writer's logs, from 1.
type LogID struct{ Writer, Term uint64 }

func (id LogID) String() string { return fmt.Sprintf("%x/%d", id.Writer, id.Term) }

func (id LogID) key(prefix string) string {
	return packKey(prefix, feed.PackID{Writer: id.Writer, Seq: id.Term})
}

// Keys returns the log's two keys. Each commit writes one, and the log's close deletes the other.
func (id LogID) Keys() (state, open string) { return id.key(LogStatesPrefix), id.key(openLogsPrefix) }

// A Holder is the run of a mixer that commits to a log.
type Holder struct {
	Node string `json:"node"`
	Run  uint64 `json:"run"`
}

// A LogState is what a log has committed.
type LogState struct {
	// Commits makes each state differ from all earlier ones.
	Commits uint64
	// Directories have, between them, the latest committed proposal of each room that the log continues,
	// unless the room's key has that head.
	Directories []feed.Ref
	// Releases counts the times that the log has left a room's latest head to its key, by ending its tenure or by no longer listing
	// its row. Readers must then read that key again. Released has the slots of the last of those, the oldest first.
	Releases uint64
	Released []uint64
}

// listedReleases bounds [LogState.Released]. A reader that has missed more reads all of its head keys again.
const listedReleases = 64

// NoteRelease adds a slot to those that are released. It writes to no memory that s shares with its copies.
func (s *LogState) NoteRelease(slot uint64) {
	kept := s.Released[max(0, len(s.Released)+1-listedReleases):]
	s.Releases, s.Released = s.Releases+1, append(slices.Clip(kept), slot)
}

// MayHaveReleased reports whether a slot may be among those that the log has released since its Releases were a number.
func (s *LogState) MayHaveReleased(slot, since uint64) bool {
	count, listed := s.Releases-since, uint64(len(s.Released))
	return count > listed || slices.Contains(s.Released[listed-count:], slot)
}

// numbersPerDirectory is how many numbers of an encoded state describe one directory.
const numbersPerDirectory = 4

// encode returns a list of varints, since every commit writes the state and every edge reads it.
func (s *LogState) encode() (value []byte) {
	numbers := []uint64{s.Commits, s.Releases, uint64(len(s.Released))}
	numbers = append(numbers, s.Released...)
	for _, d := range s.Directories {
		numbers = append(numbers, d.Pack.Seq, uint64(d.Offset), uint64(d.Size), uint64(d.CRC))
	}
	for _, n := range numbers {
		value = binary.AppendUvarint(value, n)
	}
	return value
}

func decodeLogState(writer uint64, value []byte) (s LogState, ok bool) {
	numbers, ok := feed.Varints(value)
	if !ok || len(numbers) < 3 || numbers[2] > uint64(len(numbers)-3) {
		return s, false
	}
	s.Commits, s.Releases, s.Released = numbers[0], numbers[1], numbers[3:3+numbers[2]]
	for d := range slices.Chunk(numbers[3+numbers[2]:], numbersPerDirectory) {
		if len(d) < numbersPerDirectory {
			return LogState{}, false
		}
		id := feed.PackID{Writer: writer, Seq: d[0]}
		s.Directories = append(s.Directories, feed.Ref{Pack: id, Offset: uint32(d[1]), Size: uint32(d[2]), CRC: uint32(d[3])})
	}
	return s, true
}

// A Log is both keys of a log, as of one revision.
type Log struct {
	ID LogID
	// OpenRev is the revision at which the log was opened, or 0 if it is closed. Only an open log has a Holder.
	OpenRev int64
	Holder  Holder
	LogState
	// StateRev is the revision of the state, or 0 if that was not read, is gone, or cannot be decoded.
	StateRev int64
}

// IsOpen reports whether the log may still commit.
func (l *Log) IsOpen() bool { return l.OpenRev != 0 }

func (l *Log) stillOpen() Compare { return Unchanged(l.ID.key(openLogsPrefix), l.OpenRev) }

// Logs are the logs that one read has found, in order.
type Logs []Log

// Of returns a log. One that was not found is closed, and has no state.
func (logs Logs) Of(id LogID) *Log {
	if i := slices.IndexFunc(logs, func(l Log) bool { return l.ID == id }); i >= 0 {
		return &logs[i]
	}
	return &Log{ID: id}
}

// decodeLogs takes keys of both kinds. A value that is damaged affects only its own log.
func decodeLogs(entries []Entry) (logs Logs) {
	for _, e := range entries {
		prefix := LogStatesPrefix
		if strings.HasPrefix(e.Key, openLogsPrefix) {
			prefix = openLogsPrefix
		}
		name, err := parsePackKey(prefix, e.Key)
		if err != nil {
			continue
		}
		id := LogID{name.Writer, name.Seq}
		if !slices.ContainsFunc(logs, func(l Log) bool { return l.ID == id }) {
			logs = append(logs, Log{ID: id})
		}
		if l := logs.Of(id); prefix == openLogsPrefix {
			l.Holder, _ = Decode[Holder](e) // A log with no holder is closed by whoever waits for it.
			l.OpenRev = e.Rev
		} else if state, ok := decodeLogState(id.Writer, e.Value); ok {
			l.LogState, l.StateRev = state, e.Rev
		}
	}
	return logs
}

// OpenLog opens a log, makes its writer known to the stores, and returns the log. It may be called again after an error.
// The log is returned as closed if an earlier try opened it, and someone has closed it since.
func OpenLog(ctx context.Context, kv KV, id LogID, holder Holder) (Log, error) {
	open, state := id.key(openLogsPrefix), id.key(LogStatesPrefix)
	res, err := kv.Do(ctx, Txn{
		If:   []Compare{Absent(state)},
		Then: []Op{PutJSON(open, holder), Put(state, new(LogState).encode()), enrol(id.Writer), Put(logsInUseKey, nil)},
		Else: []Op{Get(open), Get(state)},
	})
	switch {
	case err != nil:
		return Log{}, fmt.Errorf("open log %s: %w", id, err)
	case res.OK:
		return Log{ID: id, OpenRev: res.Rev, Holder: holder, StateRev: res.Rev}, nil
	}
	return *decodeLogs(slices.Concat(res.Ops[0].Entries, res.Ops[1].Entries)).Of(id), nil
}

// CloseLog makes a log's state final. That is always safe: if its mixer is well, it claims its rooms into another.
func CloseLog(ctx context.Context, kv KV, id LogID) error {
	if _, err := kv.Do(ctx, Txn{Then: []Op{Delete(id.key(openLogsPrefix))}}); err != nil {
		return fmt.Errorf("close log %s: %w", id, err)
	}
	return nil
}

// HolderState returns the state of a log's mixer. That is [Down] too if the mixer has restarted, or has been removed.
func HolderState(ctx context.Context, kv KV, h Holder) (State, error) {
	e, err := read(ctx, kv, NodeKey(h.Node))
	if err != nil {
		return "", err
	}
	n, err := DecodeNode(e)
	switch {
	case err != nil:
		return Up, nil // Whoever waits for the log closes it in the end.
	case e.Rev == 0 || n.Run != h.Run:
		return Down, nil
	}
	return n.State, nil
}

// A LogView is all the logs and some head keys, as of one revision.
type LogView struct {
	Logs  Logs
	Heads []Head
	// LastDeletion is the revision at which a recording was last deleted.
	LastDeletion int64
}

// ReadLogs returns all the logs, and the head keys of up to [HeadsPerTxn] rooms in the order of ids.
// They show every commit that was acknowledged before the call.
func ReadLogs(ctx context.Context, kv KV, ids ...room.ID) (LogView, error) {
	gets := []Op{GetPrefix(logsPrefix), Get(deletionsKey)}
	for _, id := range ids {
		gets = append(gets, Get(HeadKey(id)))
	}
	res, err := kv.Do(ctx, Txn{Then: gets})
	if err != nil {
		return LogView{}, fmt.Errorf("read the logs, and the heads of %d rooms: %w", len(ids), err)
	}
	view := LogView{Logs: decodeLogs(res.Ops[0].Entries), LastDeletion: res.Ops[1].Entry().Rev}
	for _, got := range res.Ops[2:] {
		view.Heads = append(view.Heads, headOf(got.Entry()))
	}
	return view, nil
}

// ReadTenure returns the tenure that a room's head key names, and that tenure's log without its state.
func ReadTenure(ctx context.Context, kv KV, id room.ID) (Tenure, *Log, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(HeadKey(id)), GetPrefix(openLogsPrefix)}})
	if err != nil {
		return Tenure{}, nil, fmt.Errorf("read which log continues room %s: %w", id, err)
	}
	tenure, _ := cutTenure(res.Ops[0].Entry().Value)
	return tenure, decodeLogs(res.Ops[1].Entries).Of(tenure.Log), nil
}

// RaiseLog is a cold start's last commit to an open log, which also closes it. It lists the directories of durable packs that the
// ledger has not seen committed, and marks those packs. It may be interrupted, and tried afresh.
func RaiseLog(ctx context.Context, kv KV, l *Log, directories []feed.Ref) error {
	for batch := range slices.Chunk(directories, HeadsPerTxn) {
		var marks []Op
		for _, d := range batch {
			marks = append(marks, Put(packKey(keptPrefix, d.Pack), finishedMark))
		}
		if _, err := kv.Do(ctx, Txn{Then: marks}); err != nil {
			return fmt.Errorf("mark the last packs of log %s: %w", l.ID, err)
		}
	}
	state, key := l.LogState, l.ID.key(LogStatesPrefix)
	state.Commits, state.Directories = state.Commits+1, slices.Concat(state.Directories, directories)
	t := Txn{If: []Compare{l.stillOpen()}, Then: []Op{Delete(l.ID.key(openLogsPrefix))}}
	if l.StateRev != 0 { // A state that is damaged stays so. The new directories alone would take most rooms back to their checkpoints.
		t.If, t.Then = append(t.If, Unchanged(key, l.StateRev)), append(t.Then, Put(key, state.encode()))
	}
	res, err := kv.Do(ctx, t)
	if err == nil && !res.OK {
		err = ErrChanged // Another control node has done it.
	}
	if err != nil {
		return fmt.Errorf("raise log %s: %w", l.ID, err)
	}
	return nil
}

// SweepLogs closes the logs whose mixers are gone, and forgets the closed logs that no head key names.
func SweepLogs(ctx context.Context, kv KV) error {
	view, err := ReadLogs(ctx, kv)
	var closed Logs
	for _, l := range view.Logs {
		if !l.IsOpen() {
			closed = append(closed, l)
		} else if state, readErr := HolderState(ctx, kv, l.Holder); readErr != nil {
			return readErr
		} else if state == Down {
			err = errors.Join(err, CloseLog(ctx, kv, l.ID))
		}
	}
	if err != nil || len(closed) == 0 {
		return err
	}
	return forgetLogs(ctx, kv, closed)
}

// forgetLogs deletes those of some closed logs that no head key names. No claim can name a closed log, so the scan need not be atomic.
func forgetLogs(ctx context.Context, kv KV, closed Logs) error {
	// The scan may see a release or a claim that a rollback then undoes. A rollback ends the timeline.
	mark, err := kv.Do(ctx, Txn{Then: []Op{Get(timelineKey)}})
	if err != nil {
		return fmt.Errorf("read the ledger's timeline: %w", err)
	}
	err = scan(ctx, kv, HeadsPrefix, func(e Entry) error {
		tenure, _ := cutTenure(e.Value)
		closed = slices.DeleteFunc(closed, func(l Log) bool { return l.ID == tenure.Log })
		return nil
	})
	if err != nil || len(closed) == 0 {
		return err
	}
	t := Txn{If: []Compare{Unchanged(timelineKey, mark.Ops[0].Entry().Rev)}}
	for _, l := range closed[:min(len(closed), HeadsPerTxn)] {
		t.If, t.Then = append(t.If, Absent(l.ID.key(openLogsPrefix))), append(t.Then, Delete(l.ID.key(LogStatesPrefix)))
	}
	if _, err := kv.Do(ctx, t); err != nil {
		return fmt.Errorf("forget %d closed logs: %w", len(closed), err)
	}
	return nil
}

// ListedPacks returns the packs whose directories some log lists. Such a directory must stay when all its pack's rooms are erased.
// Any other directory in a settled pack may go, once the stores have witnessed the ledger from which this was read.
func ListedPacks(ctx context.Context, kv KV) (map[feed.PackID]bool, error) {
	view, err := ReadLogs(ctx, kv)
	listed := map[feed.PackID]bool{}
	for _, l := range view.Logs {
		for _, d := range l.Directories {
			listed[d.Pack] = true
		}
	}
	return listed, err
}
