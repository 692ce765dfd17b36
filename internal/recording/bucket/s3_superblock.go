package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
)

// superblockKey names an object that ties a bucket to its ledger, as a superblock file ties a disk.
func (s *S3) superblockKey(owner string) string {
	if owner == "" {
		return path.Join(s.prefix, "stamp")
	}
	return path.Join(s.prefix, "stamp-"+url.PathEscape(owner))
}

// SaveSuperblock implements [node.SuperblockBucket].
func (s *S3) SaveSuperblock(ctx context.Context, owner string, superblock ledger.Superblock) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	superblock.HoldsLog = false // A bucket holds none, whichever node writes it.
	data, err := json.Marshal(superblock)
	if err == nil {
		err = s.putObject(ctx, s.superblockKey(owner), data, putOptions(data), ctx.Err)
	}
	if err != nil {
		return fmt.Errorf("save the superblock of the S3 bucket %s: %w", s.bucket, err)
	}
	return nil
}

// TouchSuperblock returns nil once S3 has answered a write of the shared superblock that changes nothing.
// The write is conditional on a free name. For a service that ignores that, it has the bytes that are there.
func (s *S3) TouchSuperblock(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	data, err := s.getOnce(ctx, s.superblockKey(""), "")
	if err == nil {
		_, err = s.putIfFree(ctx, s.superblockKey(""), data)
	}
	if err != nil && !says(err, minio.NoSuchKey) && !errors.Is(err, ErrNoConditions) {
		return fmt.Errorf("see whether the superblock of the S3 bucket %s can be written: %w", s.bucket, err)
	}
	return nil
}

// Superblocks implements [node.SuperblockBucket].
func (s *S3) Superblocks(ctx context.Context, owners []string) ([]ledger.Superblock, error) {
	superblocks := make([]ledger.Superblock, 1+len(owners))
	var reads errgroup.Group
	for i, owner := range append([]string{""}, owners...) {
		reads.Go(func() (err error) {
			superblocks[i], err = s.superblock(ctx, owner)
			return err
		})
	}
	err := reads.Wait()
	return slices.DeleteFunc(superblocks, func(superblock ledger.Superblock) bool { return superblock.Cell == "" }), err
}

// Superblock returns the bucket's shared superblock, which is zero if no node has saved one yet.
func (s *S3) Superblock(ctx context.Context) (ledger.Superblock, error) { return s.superblock(ctx, "") }

func (s *S3) superblock(ctx context.Context, owner string) (superblock ledger.Superblock, err error) {
	err = s.getJSON(ctx, s.superblockKey(owner), &superblock)
	if err != nil && !says(err, minio.NoSuchKey) {
		return ledger.Superblock{}, fmt.Errorf("read the superblock of the S3 bucket %s: %w", s.bucket, err)
	}
	return superblock, nil
}

func (s *S3) getJSON(ctx context.Context, key string, v any) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	data, err := s.getOnce(ctx, key, "")
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}

// OpenSuperblocks returns the way to the superblocks of the bucket that a node's flags name.
func OpenSuperblocks(n *node.Node) (node.SuperblockBucket, error) { return dialS3(n) }
