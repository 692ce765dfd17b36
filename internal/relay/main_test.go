package relay

import (
	"fmt"
	"os"
	"testing"

	"kiteline.dev/kiteline/internal/rtc"
)

// The cipher drops a packet that would reuse a nonce, so no test's listener would notice one.
func TestMain(m *testing.M) {
	status := m.Run()
	if n := rtc.NonceReuses(); n > 0 {
		fmt.Printf("--- FAIL: the cipher was asked %d times to reuse an SRTP nonce\n", n)
		status = 1
	}
	os.Exit(status)
}

// A peersCipher seals whatever a test's speaker asks for, as another WebRTC stack may, even under an index that it has used.
type peersCipher struct{ *rtc.Cipher }

func (c peersCipher) SealRTP(dst []byte, h rtc.Header, payload []byte, padding int) []byte {
	return new(*c.Cipher).SealRTP(dst, h, payload, padding) // The original remembers no index, since only copies seal.
}
