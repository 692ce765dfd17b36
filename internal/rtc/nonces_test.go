package rtc

import (
	"bytes"
	"testing"

	"github.com/pion/srtp/v3"
	"pgregory.net/rapid"
)

// Each step seals one of a few packets under an index near the newest, with a window that may grow.
func TestACipherGivesOutOnePacketForEachNonce(t *testing.T) {
	for name, newCipher := range map[string]func() *Cipher{
		"GCM": func() *Cipher {
			client, _ := NewCiphers(testSecret())
			return client
		},
		"SHA-1": func() *Cipher {
			seal, _ := srtp.CreateContext(make([]byte, keySize), make([]byte, 14), srtp.ProtectionProfileAes128CmHmacSha1_80)
			return &Cipher{sha1: &sha1Cipher{seal: seal}}
		},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			type content struct{ time, size, padding int }
			c, first, sent, newest := newCipher(), map[Header]content{}, map[Header][]byte{}, [2]Seq{1000, 1000}
			for range 300 {
				ssrc, one := rapid.IntRange(0, 1).Draw(t, "ssrc"), rapid.IntRange(0, 1)
				nonce := Header{SSRC: uint32(ssrc), Seq: max(0, newest[ssrc]+Seq(rapid.IntRange(-200, 70).Draw(t, "step")))}
				is := content{one.Draw(t, "time"), one.Draw(t, "size"), one.Draw(t, "padding")}
				h, reuses, window := nonce, NonceReuses(), SealWindow<<rapid.IntRange(0, 2).Draw(t, "window")
				h.Time = uint32(is.time)
				got := c.SealRTPAt([]byte("before"), &h, make([]byte, is.size), is.padding, window)[len("before"):]
				was, used := first[nonce]
				recent, counted := newest[ssrc]-nonce.Seq < SealWindow, NonceReuses() > reuses
				switch differs := used && was != is; {
				case len(got) > 0 && used && !bytes.Equal(got, sent[nonce]):
					t.Fatalf("%+v sealed %+v, and then %+v", nonce, was, is)
				case counted && !differs, recent && differs && !counted:
					t.Fatalf("%+v: counted is %v, and differs is %v", nonce, counted, differs)
				case len(got) == 0 && recent && !differs:
					t.Fatalf("%+v is refused, with the newest at %d", nonce, newest[ssrc])
				case len(got) > 0:
					first[nonce], sent[nonce], newest[ssrc] = is, got, max(newest[ssrc], nonce.Seq)
				}
			}
		}))
	}
}

func TestACipherSealsNoRTCPOnceItsIndexesAreUsedUp(t *testing.T) {
	c, _ := NewCiphers(testSecret())
	c.rtcpIndex = encryptedBit - 2
	report := AppendSenderReport(nil, 1, Reading{})
	if last, wrapped := c.SealRTCP(nil, report), c.SealRTCP(nil, report); len(last) == 0 || len(wrapped) > 0 {
		t.Errorf("the last index seals %d bytes, and the next %d", len(last), len(wrapped))
	}
}
