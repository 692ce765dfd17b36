package bucket

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"path"

	"github.com/minio/minio-go/v7"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
)

// stampKey names the object that ties a bucket to its ledger, as a stamp file ties a disk.
// The nodes of a cell on S3 may all have new disks, and the bucket is then the only witness.
func (s *S3) stampKey() string { return path.Join(s.prefix, "stamp") }

// SaveStamp replaces the bucket's stamp by a store's own. Any store's will do.
func (s *S3) SaveStamp(ctx context.Context, stamp ledger.Stamp) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	data, err := json.Marshal(stamp)
	if err == nil {
		_, err = s.client.PutObject(ctx, s.bucket, s.stampKey(), bytes.NewReader(data), int64(len(data)), "", "", minio.PutObjectOptions{})
	}
	if err != nil {
		return fmt.Errorf("save the stamp of the S3 bucket %s: %w", s.bucket, err)
	}
	return nil
}

// Stamp returns the bucket's stamp, which is zero if no store has saved one yet.
func (s *S3) Stamp(ctx context.Context) (stamp ledger.Stamp, err error) {
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.stampKey(), minio.GetObjectOptions{})
	if err == nil {
		defer body.Close()
		err = json.NewDecoder(body).Decode(&stamp)
	}
	if err != nil && minio.ToErrorResponse(err).Code != minio.NoSuchKey {
		return ledger.Stamp{}, fmt.Errorf("read the stamp of the S3 bucket %s: %w", s.bucket, err)
	}
	return stamp, nil
}

// ReadStamp returns the stamp of the bucket that a node's flags name.
func ReadStamp(ctx context.Context, n *node.Node) (ledger.Stamp, error) {
	s, err := dialS3(n)
	if err != nil {
		return ledger.Stamp{}, err
	}
	return s.Stamp(ctx)
}
