package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"

	"github.com/minio/minio-go/v7"

	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Every request to S3 is one of these four. They know how services and the gateways before them really answer.

// s3Repeats is how often a request is repeated. If one answer in eight is a SlowDown, one request in 17 million then fails.
const s3Repeats = 7

// repeat sends a request for as long as again accepts its error. It waits longer each time.
// minio-go's own retries also wait out a service that cannot be reached, which our callers must hear of at once.
func repeat(ctx context.Context, again func(error) bool, request func() error) error {
	for failures := 0; ; failures++ {
		err := request()
		if !again(err) || failures == s3Repeats || !clock.Sleep(ctx, jittered(minSlowDown<<min(failures, maxRefusals))) {
			return err
		}
	}
}

func asksToRepeat(err error) bool {
	switch answer := minio.ToErrorResponse(err); answer.StatusCode {
	case http.StatusInternalServerError, http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusRequestTimeout:
		return true
	default:
		return asksToSlowDown(answer.StatusCode) || answer.Code == "RequestTimeout" // That comes with a 400.
	}
}

// worthRereading also accepts an answer that has broken off. An upload may have been broken off on purpose, at its lease's end.
func worthRereading(err error) bool {
	return asksToRepeat(err) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)
}

// says reports whether S3 itself has answered with a code. minio-go makes one up for any 403 or 404, even a proxy's.
func says(err error, code string) bool {
	answer, ok := errors.AsType[minio.ErrorResponse](err)
	return ok && answer.Code == code && answer.XMLName.Local == "Error"
}

// getOnce returns an object, or the range of its bytes that span names unless that is "".
func (s *S3) getOnce(ctx context.Context, key, span string) (data []byte, _ error) {
	var options minio.GetObjectOptions
	if span != "" {
		options.Set("Range", span)
	}
	err := repeat(ctx, worthRereading, func() error {
		body, info, header, err := s.client.GetObject(ctx, s.bucket, key, options)
		if err != nil {
			return err
		}
		defer body.Close()
		var first, last int64
		if _, err := fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d/", &first, &last); err == nil {
			info.Size = last - first + 1
		}
		if info.Size < 0 { // The answer comes in chunks.
			data, err = io.ReadAll(io.LimitReader(body, pack.MaxSize))
			return err
		}
		data = make([]byte, min(info.Size, pack.MaxSize))
		_, err = io.ReadFull(body, data) // A body that breaks off gives io.ErrUnexpectedEOF, even before its first byte.
		return err
	})
	return data, err
}

// putObject puts an object. held returns nil for as long as the upload may go on.
func (s *S3) putObject(ctx context.Context, key string, data []byte, options minio.PutObjectOptions, held func() error) error {
	return repeat(ctx, asksToRepeat, func() error {
		_, err := s.client.PutObject(ctx, s.bucket, key, leasedBody{bytes.NewReader(data), held}, int64(len(data)), "", "", options)
		return err
	})
}

// remove deletes an object, if it exists.
func (s *S3) remove(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	err := repeat(ctx, asksToRepeat, func() error { return s.client.RemoveObject(ctx, s.bucket, key, minio.RemoveObjectOptions{}) })
	if says(err, minio.NoSuchKey) { // GCS says so, where S3 says that it has deleted the object.
		return nil
	}
	return err
}

// listObjects calls visit with each object in order, until that returns false.
func (s *S3) listObjects(ctx context.Context, options minio.ListObjectsOptions, visit func(minio.ObjectInfo) bool) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	return repeat(ctx, worthRereading, func() error {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			if object.Err != nil {
				return object.Err
			}
			if object.Key <= options.StartAfter { // Some services ignore a start that is no key.
				continue
			}
			if options.Recursive { // A repeat goes on from here. Folders are listed after a page's objects, so that listing starts over.
				options.StartAfter = object.Key
			}
			if !visit(object) {
				break
			}
		}
		return ctx.Err()
	})
}
