package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// A StreamKey lets an RTMP encoder take one speaker's seat. It is no bearer token, so the API refuses it.
// It is not a JWT either, as hardware encoders have short fields: with no name it has 56 characters.
type StreamKey struct {
	Room    room.ID
	Speaker room.Speaker
	Name    string // for the seat
	// Maker is as [Holder.Maker].
	Maker room.Speaker
	// Encoding is the longest that the encoder's media takes from its capture to an edge.
	Encoding time.Duration
	Expires  time.Time
}

// A stream key's text is its speaker, its expiry in seconds and its encoding time in milliseconds, then ROOM/NAME, and then a MAC.
// One that has a maker has ROOM@MAKER for ROOM.
const streamKeyHeader, streamKeyMAC = 10, 15

// Why a stream key is refused.
var (
	ErrStreamKeyForged  = errors.New("the stream key is not one of this service's; copy it again, whole")
	ErrStreamKeyExpired = errors.New("the stream key has expired; ask the host for a new one")
)

func signStreamKey(secret mesh.Secret, fields []byte) []byte {
	mac := hmac.New(sha256.New, secret.Key("stream keys"))
	mac.Write(fields)
	return mac.Sum(nil)[:streamKeyMAC]
}

// Sign returns the key's text.
func (k StreamKey) Sign(secret mesh.Secret) string {
	fields := binary.BigEndian.AppendUint32(nil, uint32(k.Speaker))
	fields = binary.BigEndian.AppendUint32(fields, uint32(k.Expires.Unix()))
	fields = binary.BigEndian.AppendUint16(fields, uint16(k.Encoding.Milliseconds()))
	if fields = append(fields, k.Room...); k.Maker != room.Nobody {
		fields = fmt.Appendf(fields, "@%d", k.Maker)
	}
	fields = append(fields, "/"+k.Name...)
	return base64.RawURLEncoding.EncodeToString(append(fields, signStreamKey(secret, fields)...))
}

// CheckStreamKey returns the key that a text is, if that is good at now.
func CheckStreamKey(secret mesh.Secret, text string, now time.Time) (StreamKey, error) {
	raw, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(raw) < streamKeyHeader+streamKeyMAC {
		return StreamKey{}, ErrStreamKeyForged
	}
	fields, mac := raw[:len(raw)-streamKeyMAC], raw[len(raw)-streamKeyMAC:]
	if !slices.ContainsFunc(secret.All(), func(each mesh.Secret) bool { return hmac.Equal(mac, signStreamKey(each, fields)) }) {
		return StreamKey{}, ErrStreamKeyForged
	}
	id, name, _ := strings.Cut(string(fields[streamKeyHeader:]), "/")
	id, digits, _ := strings.Cut(id, "@")
	maker, _ := strconv.ParseUint(digits, 10, 32) // With no digits it is Nobody.
	k := StreamKey{
		Room: room.ID(id), Speaker: room.Speaker(binary.BigEndian.Uint32(fields)), Name: name, Maker: room.Speaker(maker),
		Expires:  time.Unix(int64(binary.BigEndian.Uint32(fields[4:])), 0).UTC(),
		Encoding: time.Duration(binary.BigEndian.Uint16(fields[8:])) * time.Millisecond,
	}
	if !now.Before(k.Expires) {
		return StreamKey{}, ErrStreamKeyExpired
	}
	return k, nil
}
