package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

// A savedTrack is one downloaded file of a speaker's own media. Got is a packet's time in that file.
type savedTrack struct {
	Speaker         int
	Sound, Pictures []packet
}

// A trackAsk is a request for a room's tracks, with the status that it got.
type trackAsk struct {
	Bearer, Path string
	Deleted      bool // the deletion of the recording was acknowledged before
	Status       int
}

type trackList struct {
	Tracks []struct {
		Name    string
		Speaker int
	}
}

// askTracks insists on a list of tracks, or on a file, as the operator.
func (r *room) askTracks(path string) (resp response, err error) {
	if !eventually(func() bool {
		resp = request{
			method: "GET", path: "/rooms/" + r.log.ID + path, token: r.admin,
		}.send(context.Background(), r.api(rand.IntN(6)))
		r.expect("undenied", resp.status != 404, "control denies %s of room %s: %s", path, r.log.ID, gist(resp))
		return resp.status == 200
	}) {
		err = fmt.Errorf("reading %s of room %s: %d %.200s", path, r.log.ID, resp.status, resp.body)
	}
	return resp, err
}

// readTracks downloads every file under "/tracks" or "/quarantine" of a room with speakers. If one fails, it returns those before it too.
func (r *room) readTracks(path string) (tracks []savedTrack, err error) {
	if r.log.Voices == nil {
		return nil, nil
	}
	list, err := r.askTracks(path)
	for _, listed := range decode[trackList](list).Tracks {
		if path == "/tracks" {
			r.track = cmp.Or(r.track, listed.Name)
		}
		file, err := r.askTracks(path + "/" + listed.Name)
		if err != nil {
			return tracks, err
		}
		t, err := demux(file.body)
		if err != nil {
			return tracks, fmt.Errorf("track %s of room %s: %w", listed.Name, r.log.ID, err)
		}
		t.Speaker = listed.Speaker
		tracks = append(tracks, t)
	}
	return tracks, err
}

// lacksSpeech reports whether the feed and the tracks lack something that was heard, which is then looked for in the quarantine.
func (r *room) lacksSpeech() bool {
	recording.Lock()
	defer recording.Unlock()
	var v result
	checkPreserved(r.rec, r.log, &v)
	return v.Broken != nil
}

// readEarlyTracks reads the rooms' tracks before a restart or a recovery, and tries the tokens on those that are whole.
func (c *cell) readEarlyTracks(rooms []*room) {
	var readers errgroup.Group
	readers.SetLimit(4)
	for i, r := range rooms {
		readers.Go(func() error {
			tracks, err := r.readTracks("/tracks")
			if r.log.EarlyTracks = append(r.log.EarlyTracks, tracks...); err == nil && r.log.WholeTracks && len(rooms) > 1 {
				r.tryTracks(false, map[string]string{
					"a guest":             r.request(r.lastHost()%2+1, "", "", "").token,
					"another room's host": rooms[(i+1)%len(rooms)].request(host, "", "", "").token,
				})
			}
			return err
		})
	}
	err := readers.Wait()
	c.expect("readable", err == nil, "%v", err)
}

// demux has ffprobe find the frames of a Matroska file, and reads their frame tags.
func demux(file []byte) (t savedTrack, err error) {
	cmd := exec.Command("ffprobe", "-v", "fatal", "-fflags", "+noparse+nofillin", "-of", "json",
		"-show_entries", "packet=codec_type,pts_time,pos,size", "-")
	cmd.Stdin = bytes.NewReader(file)
	out, err := cmd.Output()
	for _, p := range decode[struct {
		Packets []struct {
			Kind string  `json:"codec_type"`
			Time float64 `json:"pts_time,string"`
			Pos  int     `json:",string"`
			Size int     `json:",string"`
		}
	}](response{body: out}).Packets {
		const blockHeader = 4
		frame, at := file[p.Pos+blockHeader:][:p.Size], moment(p.Time*float64(time.Second))
		if p.Kind == "video" {
			if frameTag, err := strconv.ParseUint(string(frame[max(0, p.Size-tagSize):]), 16, 64); err == nil {
				t.Pictures = append(t.Pictures, packet{int(frameTag & 0xff), moment(frameTag >> 8), at})
			}
		} else if !isSilence(frame) {
			tone, sent := tagOf(frame)
			t.Sound = append(t.Sound, packet{tone, sent, at})
		}
	}
	return t, err
}

// isSilence reports whether an audio frame only fills a gap. It is PCMU, or Opus in a track that has saved no sound.
func isSilence(frame []byte) bool {
	const countFollows = 3 // RFC 6716, section 3.2.5
	if bytes.Count(frame, []byte{0xff}) == len(frame) {
		return true
	}
	celt := frame[1:]
	if frame[0]&3 == countFollows && len(celt) > 0 {
		celt = celt[1:]
	}
	return len(celt) > 0 && 2*bytes.Count(celt, []byte{0xff, 0xfe}) == len(celt)
}

// tryTracks asks for the list and for a file with each kind of token.
func (r *room) tryTracks(deleted bool, more map[string]string) {
	more["the host"], more["the operator"], more["the audience"], more["nobody"] =
		r.request(r.lastHost(), "", "", "").token, r.admin, r.audience, ""
	for bearer, token := range more {
		for _, path := range []string{"/rooms/" + r.log.ID + "/tracks", "/rooms/" + r.log.ID + "/tracks/" + cmp.Or(r.track, hostsTrack)} {
			resp := r.settle(request{method: "GET", path: path, token: token}, rand.IntN(6))
			note(&r.rec.TrackAsks, trackAsk{bearer, path, deleted, resp.status})
		}
	}
}

// hostsTrack is the file of a host who sends what our speakers do.
const hostsTrack = "1-pcmu-h264.mkv"
