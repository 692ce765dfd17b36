package rtc

import (
	"fmt"

	"github.com/pion/dtls/v3"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

const sha1TagSize = 10

// sha1Cipher is AES128_CM_HMAC_SHA1_80, the profile that every WebRTC stack has,
// for the encoders that have no other. They are few, so it is plain pion/srtp.
type sha1Cipher struct {
	seal, open *srtp.Context
	header     rtp.Header // scratch space
}

func newSHA1Cipher(state *dtls.State, active bool) (*Cipher, error) {
	config := srtp.Config{Profile: srtp.ProtectionProfileAes128CmHmacSha1_80}
	if err := config.ExtractSessionKeysFromDTLS(state, active); err != nil {
		return nil, fmt.Errorf("exporting SRTP keys: %w", err)
	}
	seal, err := srtp.CreateContext(config.Keys.LocalMasterKey, config.Keys.LocalMasterSalt, config.Profile)
	if err != nil {
		return nil, fmt.Errorf("starting SRTP: %w", err)
	}
	open, err := srtp.CreateContext(config.Keys.RemoteMasterKey, config.Keys.RemoteMasterSalt, config.Profile)
	if err != nil {
		return nil, fmt.Errorf("starting SRTP: %w", err)
	}
	return &Cipher{sha1: &sha1Cipher{seal: seal, open: open}}, nil
}

// sealRTP encrypts the packet at dst[start:]. Our own packets are well formed,
// so it can fail only once the key has sealed 2^48 of them.
func (c *sha1Cipher) sealRTP(dst []byte, start int) []byte {
	sealed, _ := c.seal.EncryptRTP(dst[start:], dst[start:], &c.header)
	return append(dst[:start], sealed...)
}

func (c *sha1Cipher) sealRTCP(dst, messages []byte) []byte {
	sealed, _ := c.seal.EncryptRTCP(nil, messages, nil)
	return append(dst, sealed...)
}

func (c *sha1Cipher) openRTP(b []byte) ([]byte, bool) {
	plain, err := c.open.DecryptRTP(b, b, &c.header)
	return plain, err == nil
}

func (c *sha1Cipher) openRTCP(b []byte) (messages []byte, index uint32, ok bool) {
	if len(b) < rtcpClear+4+sha1TagSize {
		return nil, 0, false
	}
	index = be.Uint32(b[len(b)-4-sha1TagSize:]) &^ encryptedBit
	messages, err := c.open.DecryptRTCP(b, b, nil)
	return messages, index, err == nil
}
