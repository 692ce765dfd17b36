package bucket

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"kiteline.dev/kiteline/internal/sys/retry"
)

// A credentialChain takes the credentials of the first provider that has any, and keeps them until it has newer ones.
// The library's own chain sends unsigned requests after a failed refresh, though that is made well before the old credentials expire.
// The library calls it under a lock.
type credentialChain struct {
	providers []credentials.Provider
	current   credentials.Provider
	last      credentials.Value
	failed    time.Time // when a refresh last did
}

func newCredentials() *credentials.Credentials {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}
	return credentials.New(&credentialChain{providers: providers})
}

func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialChain) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	failures := errors.New("none in AWS_ACCESS_KEY_ID, in ~/.aws or from the machine's role")
	for _, p := range c.providers {
		value, err := p.RetrieveWithCredContext(cc)
		if err == nil && value.AccessKeyID != "" {
			c.current, c.last = p, value
			return value, nil
		}
		failures = errors.Join(failures, err)
	}
	if c.current == nil {
		return credentials.Value{}, fmt.Errorf("find credentials for S3: %w", failures)
	}
	c.failed = time.Now()
	slog.Warn("cannot refresh the credentials for S3, and will use the last ones meanwhile", "err", failures)
	return c.last, nil
}

func (c *credentialChain) IsExpired() bool {
	return c.current == nil || c.current.IsExpired() && time.Since(c.failed) >= retry.LogInterval
}
