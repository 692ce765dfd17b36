// Package webhook signs and checks deliveries, as Standard Webhooks has it.
package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/wire/mesh"
)

const (
	purpose      = "webhooks"
	secretPrefix = "whsec_"
	// tolerance bounds the time in which a delivery that was overheard can be replayed.
	tolerance = 5 * time.Minute

	idHeader        = "Webhook-Id"
	timeHeader      = "Webhook-Timestamp"
	signatureHeader = "Webhook-Signature"
)

// Secret returns the secret with which a receiver checks deliveries, in the form that libraries for Standard Webhooks take.
func Secret(secret mesh.Secret) string {
	return secretPrefix + base64.StdEncoding.EncodeToString(secret.Key(purpose))
}

// Sign adds a delivery's headers, with a signature for each line of the cell's secret.
func Sign(secret mesh.Secret, h http.Header, id string, body []byte, now time.Time) {
	h.Set(idHeader, id)
	h.Set(timeHeader, strconv.FormatInt(now.Unix(), 10))
	var signatures []string
	for _, line := range secret.All() {
		signatures = append(signatures, signature(line.Key(purpose), h, body))
	}
	h.Set(signatureHeader, strings.Join(signatures, " "))
}

func signature(key []byte, h http.Header, body []byte) string {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", h.Get(idHeader), h.Get(timeHeader), body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// Check says why a receiver that has a [Secret] must not believe a delivery, or returns nil.
func Check(secret string, h http.Header, body []byte, now time.Time) error {
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(secret), secretPrefix))
	if err != nil || len(key) == 0 {
		return errors.New("the secret is not one that `kiteline token webhook` prints")
	}
	want, signed := signature(key, h, body), false
	for got := range strings.FieldsSeq(h.Get(signatureHeader)) {
		signed = signed || hmac.Equal([]byte(got), []byte(want))
	}
	if !signed {
		return errors.New("it is not signed with this secret")
	}
	if sent, err := strconv.ParseInt(h.Get(timeHeader), 10, 64); err != nil || now.Sub(time.Unix(sent, 0)).Abs() > tolerance {
		return fmt.Errorf("it is dated over %v from this machine's clock", tolerance)
	}
	return nil
}
