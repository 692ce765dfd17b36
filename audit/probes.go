package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// listing returns the date of each whole segment of a playlist, by its number, and whether the playlist has ended.
func listing(resp response) (dates map[int]time.Time, ended bool) {
	dates = map[int]time.Time{}
	var at time.Time
	for line := range strings.Lines(string(resp.body)) {
		line = strings.TrimSpace(line)
		if date, ok := strings.CutPrefix(line, "#EXT-X-PROGRAM-DATE-TIME:"); ok {
			at, _ = time.Parse(time.RFC3339Nano, date)
		} else if n, err := strconv.Atoi(strings.TrimSuffix(line, ".m4s")); err == nil {
			dates[n], at = at, at.Add(time.Second)
		}
	}
	return dates, bytes.Contains(resp.body, []byte("#EXT-X-ENDLIST"))
}

// compare holds the live playlist, the replay, the init section and the download of any edge to each other.
func (r *room) compare(ctx context.Context) {
	dates, whole := map[int]time.Time{}, 0
	var initial []byte
	for sleep(ctx, 300*time.Millisecond) {
		edge := rand.IntN(6)
		name, file := r.nth("edge", edge).name, []string{"index.m3u8", "replay.m3u8", "replay.m3u8", "init.mp4", "recording.mp4"}[rand.IntN(5)]
		if file == "recording.mp4" {
			r.compareEnd(ctx, edge, whole)
			continue
		}
		resp := getWithin(ctx, 2*time.Second, r.feed(edge, file))
		r.expect("undenied", whole == 0 || resp.status/100 != 4, "%s answers %d for %s of room %s", name, resp.status, file, r.log.ID)
		if resp.status != 200 {
			continue
		}
		if file == "init.mp4" {
			r.expect("init", initial == nil || bytes.Equal(initial, resp.body), "%s has another init section for room %s", name, r.log.ID)
			initial = resp.body
			continue
		}
		listed, _ := listing(resp)
		first, end := 1<<30, 0
		for n, date := range listed {
			known, ok := dates[n]
			r.expect("dates", !ok || date.Sub(known).Abs() <= time.Millisecond, "%s of %s dates segment %d of room %s %v later than before",
				file, name, n, r.log.ID, date.Sub(known))
			dates[n], first, end = date, min(first, n), max(end, n+1)
		}
		startsRight := first == 0 || file == "index.m3u8"
		r.expect("replay", end >= whole && (end == 0 || len(listed) == end-first && startsRight),
			"%s of %s lists %d segments up to %d of room %s, which had %d", file, name, len(listed), end, r.log.ID, whole)
		whole = max(whole, end)
	}
}

// compareEnd wants the last bytes of the download to be those of a segment that is no older than the last one seen.
func (r *room) compareEnd(ctx context.Context, edge, whole int) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	resp, err := request{method: "GET"}.open(ctx, r.feed(edge, "recording.mp4"), "Range", "bytes=-6000")
	if err != nil {
		return
	}
	defer func() { _ = resp.Body.Close() }()
	r.expect("undenied", whole == 0 || resp.StatusCode/100 != 4, "%s answers %d for the download of room %s",
		r.nth("edge", edge).name, resp.StatusCode, r.log.ID)
	tail, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != http.StatusPartialContent {
		return
	}
	for n := max(0, whole-1); ; n++ {
		segment := get(ctx, r.feed(edge, fmt.Sprint(n, ".m4s")))
		if segment.status == 404 { // A feed that was cut short may end with its first part.
			segment = get(ctx, r.feed(edge, partName(2*n)))
		}
		found := segment.status == 200 && (bytes.HasSuffix(segment.body, tail) || bytes.HasSuffix(tail, segment.body))
		if found || segment.status == 404 {
			r.expect("download", found, "the download of room %s at %s ends with no segment from %d on", r.log.ID, r.nth("edge", edge).name, whole-1)
			return
		} else if segment.status != 200 {
			return
		}
	}
}

// probe asks any edge for what some edge has announced: it may be slow or unavailable, and must not deny or retract it.
func (r *room) probe(ctx context.Context) {
	top, closed := -1, -1
	tops := map[string]int{}
	for sleep(ctx, 150*time.Millisecond) {
		edge := rand.IntN(6)
		name := r.nth("edge", edge).name
		resp := getWithin(ctx, 2*time.Second, r.feed(edge, "index.m3u8"))
		r.expect("undenied", top < 0 || resp.status != 404, "%s denies room %s, which has announced %s", name, r.log.ID, partName(top))
		if parts := announced(resp); len(parts) > 0 {
			last, ends := parts[len(parts)-1].Index, bytes.Contains(resp.body, []byte("#EXT-X-ENDLIST"))
			r.expect("forward", last >= tops[name], "%s went back from %s to %s in room %s", name, partName(tops[name]), partName(last), r.log.ID)
			r.expect("fresh", last >= top, "%s gave a new viewer of room %s a playlist up to %s, when %s was announced",
				name, r.log.ID, partName(last), partName(top))
			r.expect("final", (closed < 0 || last <= closed) && (!ends || last >= top),
				"%s has room %s at %s (ended: %v); it was at %s, and ended at %d", name, r.log.ID, partName(last), ends, partName(top), closed)
			if tops[name], top = last, max(top, last); ends {
				closed = last
			}
		}
		if top < 0 {
			continue
		}
		edge, index := rand.IntN(6), top
		if rand.IntN(2) == 0 {
			index = rand.IntN(top + 1)
		}
		resp = getWithin(ctx, 2*time.Second, r.feed(edge, partName(index)))
		r.expect("undenied", resp.status/100 != 4, "%s answers %d for part %s of room %s, which has announced %s",
			r.nth("edge", edge).name, resp.status, partName(index), r.log.ID, partName(top))
		if resp.status == 200 {
			note(&r.log.Probed, part{Index: index, Sum: crc32.ChecksumIEEE(resp.body), Got: now()})
		}
	}
}
