package feed

import (
	"testing"
	"time"
)

func TestOnlyAHeadWithAPolicyHasAVersionThatEarlierBuildsRefuse(t *testing.T) {
	for policy, version := range map[Policy]byte{
		{}: 2, {Private: true}: 3, {Retention: 100 * 365 * 24 * time.Hour}: 3, {NoQuarantine: true}: 3,
	} {
		data := (&Head{Policy: policy, Profile: Standard}).Encode()
		if got, err := DecodeHead(data); err != nil || got.Policy != policy || data[0] != version {
			t.Errorf("%+v comes back as %+v, from version %d: %v", policy, got.Policy, data[0], err)
		}
	}
	stripped := (&Head{Profile: Standard}).Encode()
	stripped[0] = policyHead
	if _, err := DecodeHead(stripped); err == nil {
		t.Error("a head that has lost its policy is taken for a public one")
	}
}
