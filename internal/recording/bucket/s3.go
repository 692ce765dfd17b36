package bucket

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

const (
	// s3Timeout ends a request that has been forgotten. It is long, so that a feed
	// creeps on while the service is merely very slow.
	s3Timeout = 30 * time.Second
	// s3Tries is a request and its hedge, which is likely to meet another server.
	s3Tries = 2
	// MaxS3Calls is for how many requests at once a node keeps connections.
	MaxS3Calls = 256
)

// S3 is a [Bucket] in an S3 service, which must not answer a PUT before the object
// is durable. Only the fence of a recovery relies on more: see [S3.Fence].
type S3 struct {
	client         minio.Core
	bucket, prefix string
	writes, reads  *patience
	queued         readQueues
	watchdog       *watchdog
	// holdLease returns nil while packs may be written.
	holdLease func(context.Context) error
	// windows is nil unless the node writes under a ledger.
	windows *windows
}

// OpenS3 returns a node's way to the bucket that its flags name.
func OpenS3(n *node.Node) (*S3, error) {
	s, err := dialS3(n)
	if err != nil {
		return nil, err
	}
	s.writes, s.reads = newPatience(n.Metrics)
	if n.Ledger != nil { // A recovery is of no recovery generation.
		s.WriteUnder(n.Ledger)
	}
	return s, nil
}

// WriteUnder has s write packs only while a ledger answers: see [WriteLease]. It must be called before s is used.
func (s *S3) WriteUnder(kv ledger.KV) {
	lease := newWriteLease(kv)
	s.holdLease, s.windows = lease.hold, newWindows(s, lease.renew)
}

func dialS3(n *node.Node) (*S3, error) {
	u, err := url.Parse(n.S3)
	if err != nil {
		return nil, fmt.Errorf("--s3: %w", err)
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, fmt.Errorf("--s3: %w", err)
	}
	transport.MaxIdleConnsPerHost = MaxS3Calls
	client, err := minio.NewCore(u.Host, &minio.Options{
		Secure: u.Scheme == "https", Region: n.S3Region, Transport: newThrottle(transport), Creds: newCredentials(),
		MaxRetries: 1, // see repeat
	})
	if err != nil {
		return nil, fmt.Errorf("--s3: %w", err)
	}
	s := &S3{client: *client, watchdog: newWatchdog(), holdLease: context.Context.Err}
	s.bucket, s.prefix, _ = strings.Cut(strings.TrimPrefix(u.Path, "/"), "/")
	return s, nil
}

func (s *S3) folder(writer uint64) string {
	return path.Join(s.prefix, fmt.Sprintf("%016x", writer)) + "/"
}

// key sorts as the sequence numbers do.
func (s *S3) key(id feed.PackID) string { return fmt.Sprintf("%s%020d", s.folder(id.Writer), id.Seq) }

// Write implements [Bucket].
func (s *S3) Write(ctx context.Context, pk pack.Pack) error {
	if err := s.holdLease(ctx); err != nil {
		return s.explain("write", pk.ID, err)
	}
	// An HTTP client may read a body after it has returned, so it gets a copy.
	data := bytes.Join(pk.Chunks, nil)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	put := func(ctx context.Context) (any, error) { return nil, s.put(ctx, s.key(pk.ID), data) }
	write := func() error {
		return s.writes.hedge(ctx, s3Tries, new(sync.WaitGroup), func(int) {}, func(int) (bool, error) {
			_, err := insist(ctx, s.watchdog, put)
			return err == nil, err
		})
	}
	if !pk.Proposes || s.windows == nil {
		return s.explain("write", pk.ID, write())
	}
	put = func(ctx context.Context) (any, error) { return nil, s.putUnlessFenced(ctx, pk.ID, data) }
	return s.explain("write", pk.ID, s.windows.within(ctx, pk.ID, write))
}

func (s *S3) putInsisting(ctx context.Context, key string, data []byte) error {
	_, err := insist(ctx, s.watchdog, func(ctx context.Context) (any, error) { return nil, s.put(ctx, key, data) })
	return err
}

func (s *S3) put(ctx context.Context, key string, data []byte) error {
	return s.putWith(ctx, key, data, putOptions(data))
}

func (s *S3) putWith(ctx context.Context, key string, data []byte, options minio.PutObjectOptions) error {
	return s.putObject(ctx, key, data, options, func() error { return s.holdLease(ctx) })
}

func putOptions(data []byte) minio.PutObjectOptions {
	return minio.PutObjectOptions{
		// A CRC guards the upload for a small part of what SHA-256 would cost the mixer.
		DisableContentSha256: true,
		UserMetadata: map[string]string{
			"X-Amz-Checksum-Crc32c": base64.StdEncoding.EncodeToString(order.AppendUint32(nil, feed.Checksum(data))),
		},
	}
}

// Unreachable implements [Client]. All mixers have the same S3, so none would do better.
func (s *S3) Unreachable() []string { return nil }

// Tail returns the last size bytes of a pack, unverified, or all if it is shorter.
func (s *S3) Tail(ctx context.Context, id feed.PackID, size int) ([]byte, error) {
	return s.get(ctx, id, fmt.Sprintf("bytes=-%d", size))
}

func (s *S3) get(ctx context.Context, id feed.PackID, span string) ([]byte, error) {
	data, err := s.getInsisting(ctx, s.key(id), span)
	if err == nil && len(data) == 0 || minio.ToErrorResponse(err).Code == minio.InvalidRange {
		err = fs.ErrNotExist // It is a fence.
	}
	return data, s.explain("read", id, err)
}

func (s *S3) getInsisting(ctx context.Context, key, span string) ([]byte, error) {
	return insist(ctx, s.watchdog, func(ctx context.Context) ([]byte, error) { return s.getOnce(ctx, key, span) })
}

// List returns, in order, which of a writer's packs in [from, to) exist.
func (s *S3) List(ctx context.Context, writer, from, to uint64) ([]uint64, error) {
	seqs, _, err := s.list(ctx, writer, from, to)
	return seqs, err
}

func (s *S3) list(ctx context.Context, writer, from, to uint64) (seqs, fences []uint64, _ error) {
	options := minio.ListObjectsOptions{Prefix: s.folder(writer), Recursive: true}
	if from > 0 {
		options.StartAfter = s.key(feed.PackID{Writer: writer, Seq: from - 1})
	}
	err := s.listObjects(ctx, options, func(object minio.ObjectInfo) bool {
		switch seq, err := strconv.ParseUint(path.Base(object.Key), 10, 64); {
		case err != nil:
		case seq >= to:
			return false
		case object.Size > 0:
			seqs = append(seqs, seq)
		default:
			fences = append(fences, seq)
		}
		return true
	})
	if err != nil {
		return nil, nil, s.explain("list from", feed.PackID{Writer: writer, Seq: from}, err)
	}
	return seqs, fences, nil
}

// Ranges returns the pack ranges that hold any pack, at the cost of one request for each.
func (s *S3) Ranges(ctx context.Context) (packRanges []pack.Range, _ error) {
	root := s.root()
	for after := ""; ; {
		key, err := s.keyAfter(ctx, root, after)
		if key == "" {
			return packRanges, err
		}
		var id feed.PackID
		_, err = fmt.Sscanf(strings.TrimPrefix(key, root), "%x/%d", &id.Writer, &id.Seq)
		if after = key; err == nil && key == s.key(id) {
			packRange := pack.RangeOf(id)
			packRanges, after = append(packRanges, packRange), s.key(packRange.Pack(packRange.First+pack.RangeSize-1))
		} else if folder, _, nested := strings.Cut(strings.TrimPrefix(key, root), "/"); nested && len(folder) != len("0123456789abcdef") {
			after = root + folder + "0" // It is no writer's, and '0' follows '/'.
		}
	}
}

// Writers lists those that have packs in the bucket.
func (s *S3) Writers(ctx context.Context) (writers []uint64, _ error) {
	err := s.listObjects(ctx, minio.ListObjectsOptions{Prefix: s.root()}, func(object minio.ObjectInfo) bool {
		var writer uint64
		if _, err := fmt.Sscanf(strings.TrimPrefix(object.Key, s.root()), "%x/", &writer); err == nil {
			writers = append(writers, writer)
		}
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("list the S3 bucket %s: %w", s.bucket, err)
	}
	slices.Sort(writers)
	return slices.Compact(writers), nil
}

// keys returns the keys that have a prefix.
func (s *S3) keys(ctx context.Context, prefix string) (keys []string, _ error) {
	err := s.listObjects(ctx, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}, func(object minio.ObjectInfo) bool {
		keys = append(keys, object.Key)
		return true
	})
	return keys, err
}

func (s *S3) root() string {
	if s.prefix == "" {
		return ""
	}
	return path.Clean(s.prefix) + "/"
}

// keyAfter returns the first key with a prefix that sorts after another, or "".
func (s *S3) keyAfter(ctx context.Context, prefix, after string) (key string, _ error) {
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: after, Recursive: true, MaxKeys: 1}
	err := s.listObjects(ctx, options, func(object minio.ObjectInfo) bool {
		key = object.Key
		return false
	})
	if err != nil {
		return "", fmt.Errorf("list the S3 bucket %s: %w", s.bucket, err)
	}
	return key, nil
}

// Delete removes a pack, if it exists.
func (s *S3) Delete(ctx context.Context, id feed.PackID) error {
	return s.explain("delete", id, s.remove(ctx, s.key(id)))
}

func (s *S3) explain(verb string, id feed.PackID, err error) error {
	if err == nil {
		return nil
	}
	if says(err, minio.NoSuchKey) {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s pack %s in the S3 bucket %s: %w", verb, id, s.bucket, err)
}
