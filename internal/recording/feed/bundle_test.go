package feed

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
)

func sampleHead() Head {
	pack := PackID{Writer: 9, Seq: 4}
	return Head{Profile: Thin, Epoch: 3, Next: 2, Ended: true, EndedAt: 77, Anchors: []Anchor{{At: 5}}, Cursors: []byte{1},
		Init:   Ref{Pack: pack, Size: 7, CRC: 1},
		Recent: []Ref{{Pack: pack, Offset: 7, Size: 8, CRC: 2}, {Pack: pack, Offset: 15, Size: 9, CRC: 3}}}
}

func TestAHeadOfAnOlderFormatIsRead(t *testing.T) {
	old, _ := hex.DecodeString("01047468696e030201010005090400070000000100020000070800000002" + "00000f090000000301014d")
	if got, err := DecodeHead(old); err != nil || !reflect.DeepEqual(got, sampleHead()) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAHeadKeepsTheFieldsOfALaterBuild(t *testing.T) {
	head := sampleHead()
	head.Offsets, head.Recent[1].Bundled = Offsets{{Source: 2, Before: 1e15}, {Source: 5, Before: 1e15 - 40}}, true
	head.Overdraft = Overdraft{70_000, 0}
	if got, err := DecodeHead(head.Encode()); err != nil || !reflect.DeepEqual(got, head) {
		t.Errorf("got %+v, %v", got, err)
	}
	var later encoder
	later.field(99, func(e *encoder) { e.number(12345) })
	head.Unknown = later.buf
	if got, err := DecodeHead(head.Encode()); err != nil || !bytes.Equal(got.Encode(), head.Encode()) {
		t.Errorf("the head became %+v, %v", got, err)
	}
}

func TestPartsOfAnotherLengthAreRefusedAndNotMisread(t *testing.T) {
	head := sampleHead()
	var later encoder
	later.field(fieldPartsPerSegment, func(e *encoder) { e.number(5) })
	head.Unknown = later.buf
	if _, err := DecodeHead(head.Encode()); err == nil || !strings.Contains(err.Error(), "5 parts") {
		t.Errorf("got %v", err)
	}
}

func TestTheTracksOfAPartAreFoundWithATableOrWithout(t *testing.T) {
	head := sampleHead()
	want := Bundle{{Kind: 200, Ref: head.Init}, {Kind: Rendition, Ref: head.Recent[0]}, {SpeakerMedia, 3, head.Recent[1], "note"}}
	table := encoder{buf: want.Encode()}
	table.field(1, func(e *encoder) { e.number(1) })
	read := func(Ref) ([]byte, error) { return table.buf, nil }
	for _, part := range []Ref{head.Recent[0], {Pack: head.Init.Pack, Offset: 24, Bundled: true}} {
		tracks, err := Tracks(part, read)
		if got, _ := tracks.Find(Rendition, 0); err != nil || got != head.Recent[0] {
			t.Errorf("the rendition of %+v is %+v, %v", part, got, err)
		}
		if _, found := tracks.Find(SpeakerMedia, 3); found != part.Bundled {
			t.Errorf("%+v has the speaker's track: %v", part, found)
		}
	}
	if got, err := DecodeBundle(Ref{Pack: head.Init.Pack, Offset: 24}, table.buf); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the table became %+v, %v", got, err)
	}
	if _, err := DecodeBundle(Ref{Offset: 23}, table.buf); err == nil {
		t.Error("a table was read whose tracks begin before their pack")
	}
	if _, err := DecodeBundle(Ref{Offset: 24}, table.buf[:10]); err == nil {
		t.Error("half a table was read")
	}
}
