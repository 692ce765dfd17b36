package ledger

import (
	"context"
	"fmt"
	"slices"
)

// bucketHostsKey holds the [BucketHosts].
const bucketHostsKey = "bucket-hosts"

// BucketHosts are the hosts that are known to lead to the cell's bucket. A replica has the bucket's name and its superblocks, so neither
// can tell the two apart. There are none until a control node has named its own.
type BucketHosts []string

// Excludes reports whether some hosts are known, and this is not one of them.
func (h BucketHosts) Excludes(host string) bool { return len(h) > 0 && !slices.Contains(h, host) }

// Advice says what an operator can do about a host that is not known.
func (h BucketHosts) Advice() string {
	return fmt.Sprintf("the cell has its bucket at %v; correct its --s3, "+
		"or say that this is the very same bucket with `kiteline recover --same-bucket`, "+
		"or, if the bucket is lost, run `kiteline recover` on its replica", []string(h))
}

// ReadBucketHosts returns the hosts of the cell's bucket.
func ReadBucketHosts(ctx context.Context, kv KV) (BucketHosts, error) {
	e, err := read(ctx, kv, bucketHostsKey)
	if err != nil {
		return nil, err
	}
	return Decode[BucketHosts](e)
}

// AddBucketHost records one more host of the bucket. It fails with [ErrChanged] unless known are still all the others.
func AddBucketHost(ctx context.Context, kv KV, known BucketHosts, host string) error {
	t := Txn{If: []Compare{Absent(bucketHostsKey)}, Then: []Op{PutJSON(bucketHostsKey, append(slices.Clip(known), host))}}
	if len(known) > 0 {
		t.If[0] = ValueIs(bucketHostsKey, Equal, PutJSON(bucketHostsKey, known).Value)
	}
	res, err := kv.Do(ctx, t)
	if err == nil && !res.OK {
		err = ErrChanged
	}
	if err != nil {
		return fmt.Errorf("add to the list of the bucket's hosts: %w", err)
	}
	return nil
}
