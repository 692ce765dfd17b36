package restream

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"net"
	"net/url"
	"strconv"
	"strings"
	"unicode"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// A Destination is where a feed is published. Its path and its key are secret, so it prints as its scheme and host.
type Destination struct {
	server      url.URL
	application string
	key         string
}

var defaultPorts = map[string]string{"rtmp": "1935", "rtmps": "443"}

// ParseDestination takes a URL and a stream key as platforms give them. With no key, the URL ends with it. Its errors quote neither.
func ParseDestination(address, key string) (Destination, error) {
	address, key = strings.TrimSpace(address), strings.TrimSpace(key)
	scheme, rest, _ := strings.Cut(address, "://")
	host, application, _ := strings.Cut(rest, "/")
	u, err := url.Parse(scheme + "://" + host)
	switch {
	case err != nil || defaultPorts[u.Scheme] == "" || u.Hostname() == "" || strings.ContainsAny(host, "?#"):
		return Destination{}, errors.New("the url must be like rtmp://HOST/APP or rtmps://HOST:PORT/APP")
	case u.User != nil:
		return Destination{}, errors.New("a user name and a password in the url are not supported; use a stream key")
	case strings.ContainsFunc(address+key, unicode.IsControl):
		return Destination{}, errors.New("the url and the key must each be one line of text")
	}
	if port, err := strconv.ParseUint(u.Port(), 10, 16); u.Port() != "" && (err != nil || port == 0) {
		return Destination{}, errors.New("the url's port must be from 1 to 65535")
	}
	path, _, _ := strings.Cut(application, "?")
	if slash := strings.LastIndex(path, "/"); key == "" && slash >= 0 {
		application, key = application[:slash], application[slash+1:]
	}
	if application = strings.TrimSuffix(application, "/"); application == "" || key == "" {
		return Destination{}, errors.New("give a url with an application, as in rtmp://HOST/APP, and the stream key as key")
	}
	return Destination{url.URL{Scheme: u.Scheme, Host: u.Host}, application, key}, nil
}

// String returns the scheme and the host.
func (d Destination) String() string { return d.server.String() }

func (d Destination) url() string { return d.String() + "/" + d.application }

func (d Destination) hostPort() string {
	return net.JoinHostPort(d.server.Hostname(), cmp.Or(d.server.Port(), defaultPorts[d.server.Scheme]))
}

// Seal encrypts a room's destination, so that no copy of the ledger shows it.
func (d Destination) Seal(secret mesh.Secret, id room.ID) []byte {
	return sealer(secret).Seal(nil, nil, []byte(d.url()+"/\n"+d.key), []byte(id))
}

var errSealed = &failure{"unavailable", "the cell's secret has been replaced since this restream was added; remove it and add it again"}

func unseal(secret mesh.Secret, id room.ID, sealed []byte) (Destination, error) {
	for _, each := range secret.All() {
		if text, err := sealer(each).Open(nil, nil, sealed, []byte(id)); err == nil {
			address, key, _ := strings.Cut(string(text), "\n")
			return ParseDestination(address, key)
		}
	}
	return Destination{}, errSealed
}

func sealer(secret mesh.Secret) cipher.AEAD {
	block, _ := aes.NewCipher(secret.Key("restreams")) // The key has a size that AES takes.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
