package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
)

// bucketFile, in a node's folder, holds the --s3 that was last found to be the cell's bucket.
// So a node can restart while S3 is down.
const bucketFile = "bucket"

// awaitBucket returns once --s3 is known to lead to the cell's bucket. Another service may have one of the same name.
func (n *Node) awaitBucket(ctx context.Context) error {
	path, log := filepath.Join(n.Dir, bucketFile), newStampLog(n)
	known := n.Stamp().Cell + " " + n.S3
	if text, _ := os.ReadFile(path); string(text) == known {
		return nil
	}
	for {
		err := n.checkBucket(ctx)
		if _, doubted := errors.AsType[*ledger.Doubt](err); err != nil && !doubted {
			err = &ledger.Doubt{Why: "this node cannot tell yet whether --s3 is its cell's bucket: " + err.Error()}
		}
		if log.verdict(err); err == nil {
			_ = writeSynced(path, os.O_CREATE|os.O_TRUNC, []byte(known), 0) // Otherwise the next start asks again.
			return nil
		}
		if !clock.Sleep(ctx, stampInterval/4) {
			return ctx.Err()
		}
	}
}

// checkBucket returns nil if the bucket has the cell's stamp. A control node gives it its first.
func (n *Node) checkBucket(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*stampInterval)
	defer cancel()
	stamped, err := ledger.BucketStamped(ctx, n.Ledger)
	if err != nil {
		return err
	}
	stamps, err := n.bucket.Stamps(ctx, nil)
	switch own := n.Stamp(); {
	case err != nil:
	case len(stamps) > 0 && stamps[0].Cell != own.Cell, len(stamps) == 0 && stamped:
		return &ledger.Doubt{Why: fmt.Sprintf("%s lacks the stamp of cell %s; correct its --s3", n.S3, own.Cell), Disputed: true}
	case len(stamps) > 0:
	case n.Role == ledger.Control:
		err = n.bucket.SaveStamp(ctx, "", own)
	default:
		return errors.New("no control node has stamped it")
	}
	if err == nil && !stamped {
		err = ledger.NoteBucketStamped(ctx, n.Ledger)
	}
	return err
}
