package bucket

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"path"
	"slices"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
)

// stampKey names an object that ties a bucket to its ledger, as a stamp file ties a disk.
func (s *S3) stampKey(owner string) string {
	if owner == "" {
		return path.Join(s.prefix, "stamp")
	}
	return path.Join(s.prefix, "stamp-"+url.PathEscape(owner))
}

// SaveStamp implements [node.StampBucket].
func (s *S3) SaveStamp(ctx context.Context, owner string, stamp ledger.Stamp) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	stamp.HoldsLog = false // A bucket holds none, whichever node stamps it.
	data, err := json.Marshal(stamp)
	if err == nil {
		_, err = s.client.PutObject(ctx, s.bucket, s.stampKey(owner), bytes.NewReader(data), int64(len(data)), "", "", minio.PutObjectOptions{})
	}
	if err != nil {
		return fmt.Errorf("save the stamp of the S3 bucket %s: %w", s.bucket, err)
	}
	return nil
}

// Stamps implements [node.StampBucket].
func (s *S3) Stamps(ctx context.Context, owners []string) ([]ledger.Stamp, error) {
	stamps := make([]ledger.Stamp, 1+len(owners))
	var reads errgroup.Group
	for i, owner := range append([]string{""}, owners...) {
		reads.Go(func() (err error) {
			stamps[i], err = s.stamp(ctx, owner)
			return err
		})
	}
	err := reads.Wait()
	return slices.DeleteFunc(stamps, func(stamp ledger.Stamp) bool { return stamp.Cell == "" }), err
}

// Stamp returns the bucket's shared stamp, which is zero if no node has saved one yet.
func (s *S3) Stamp(ctx context.Context) (ledger.Stamp, error) { return s.stamp(ctx, "") }

func (s *S3) stamp(ctx context.Context, owner string) (stamp ledger.Stamp, err error) {
	err = s.getJSON(ctx, s.stampKey(owner), &stamp)
	if err != nil && minio.ToErrorResponse(err).Code != minio.NoSuchKey {
		return ledger.Stamp{}, fmt.Errorf("read the stamp of the S3 bucket %s: %w", s.bucket, err)
	}
	return stamp, nil
}

func (s *S3) getJSON(ctx context.Context, key string, v any) error {
	body, _, _, err := s.client.GetObject(ctx, s.bucket, key, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(v)
}

// OpenStamps returns the way to the stamps of the bucket that a node's flags name.
func OpenStamps(n *node.Node) (node.StampBucket, error) { return dialS3(n) }
