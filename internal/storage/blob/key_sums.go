package blob

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

// The catalog stores a sum of the hashed keys of the confirmed blobs in each bucket, so that an audit can compare
// the blobs with the index without reading their rows. A sum changes in the same transaction as those rows, so an
// old catalog has old sums. Pending blobs are left out, which keeps the sums off the path of a save.

const (
	bucketBits = 18
	// BucketCount gives a bucket about 600 of the blobs of a full dense host.
	BucketCount Bucket = 1 << bucketBits
	// recomputedBucketCount is the number of buckets for which RecomputeKeySums holds one snapshot.
	recomputedBucketCount = BucketCount / 16
)

// Bucket is the range of the fingerprints that start with the same bucketBits bits.
type Bucket uint32

// FindBucket returns the bucket that contains fingerprint.
func FindBucket(fingerprint core.Fingerprint) Bucket { return decodeBucket(fingerprint[:]) }

func decodeBucket(prefix []byte) Bucket {
	return Bucket(binary.BigEndian.Uint32(prefix) >> (32 - bucketBits))
}

// GetStart returns the lowest fingerprint in b.
func (b Bucket) GetStart() (start core.Fingerprint) {
	copy(start[:], b.encodeBound(""))
	return start
}

// encodeBound returns the lowest row key of b in t, whose keys start with a fingerprint. b may be BucketCount.
func (b Bucket) encodeBound(t table) []byte {
	if b == BucketCount {
		return t.getUpperBound()
	}
	return binary.BigEndian.AppendUint32([]byte(t), uint32(b)<<(32-bucketBits))
}

// KeySums holds the sum of the hashes of the keys in each bucket, unless that is zero.
type KeySums map[Bucket]uint64

// AddSum adds delta to the sum of bucket.
func (s KeySums) AddSum(bucket Bucket, delta uint64) { storeRow(s, bucket, s[bucket]+delta) }

// AddSums adds other with a sign of 1, and subtracts it with -1.
func (s KeySums) AddSums(other KeySums, sign int64) {
	for bucket, sum := range other {
		s.AddSum(bucket, uint64(sign)*sum)
	}
}

// AddKey is AddSums for one key.
func (s KeySums) AddKey(key Key, sign int64) {
	var encoded [keySize]byte
	copy(encoded[copy(encoded[:], key.Fingerprint[:]):], key.ID[:])
	s.AddSum(FindBucket(key.Fingerprint), uint64(sign)*xxhash.Sum64(encoded[:]))
}

func (s KeySums) addConfirmedKey(key Key, row *record, sign int64) {
	if !row.Pending {
		s.AddKey(key, sign)
	}
}

// SumKeys returns the sums of all blobs in the buckets from first and below end. Its cost follows the number of
// those buckets and of their pending blobs.
func (c *catalog) SumKeys(first, end Bucket) (KeySums, error) {
	snapshot := c.config.DB.NewSnapshot()
	defer snapshot.Close()
	sums, err := readKeySums(snapshot, first, end)
	return sums, errors.Join(err, scanBuckets(snapshot, tablePending, first, end, func(suffix, _ []byte) error {
		sums.AddKey(decodeKey(suffix), 1)
		return nil
	}))
}

// ListBucket returns the blobs in bucket, in Key order.
func (c *catalog) ListBucket(bucket Bucket) (infos []Info, err error) {
	err = scanBucketRecords(c.config.DB, bucket, bucket+1, func(key Key, row *record) {
		infos = append(infos, row.getInfo(key))
	})
	return infos, err
}

// HasKeySums returns false from an upgrade until RecomputeKeySums has succeeded. SumKeys is wrong meanwhile.
func (c *catalog) HasKeySums() bool { return c.getState().HasKeySums }

// RecomputeKeySums reads all rows and corrects the stored sums. Calls must not overlap.
func (c *catalog) RecomputeKeySums(ctx context.Context) error {
	for first := Bucket(0); first < BucketCount; first += recomputedBucketCount {
		corrections, err := c.computeCorrections(first, first+recomputedBucketCount)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		err = c.updateCatalog(func(t *transaction) error {
			t.keySumDeltas = corrections // They commute with the changes since their snapshot.
			t.state.HasKeySums = t.state.HasKeySums || first+recomputedBucketCount == BucketCount
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *catalog) computeCorrections(first, end Bucket) (KeySums, error) {
	snapshot := c.config.DB.NewSnapshot()
	defer snapshot.Close()
	stored, err := readKeySums(snapshot, first, end)
	corrections := KeySums{}
	corrections.AddSums(stored, -1)
	return corrections, errors.Join(err, scanBucketRecords(snapshot, first, end, func(key Key, row *record) {
		corrections.addConfirmedKey(key, row, 1)
	}))
}

func readKeySums(source pebble.Reader, first, end Bucket) (KeySums, error) {
	sums := KeySums{}
	return sums, scanBuckets(source, tableKeySums, first, end, func(suffix, value []byte) (err error) {
		sums[decodeBucket(suffix)], _, err = msgp.ReadUint64Bytes(value)
		return err
	})
}

func scanBucketRecords(source pebble.Reader, first, end Bucket, visit func(Key, *record)) error {
	var row record
	return scanBuckets(source, tableBlobs, first, end, func(suffix, value []byte) error {
		row = record{}
		err := codec.Decode(value, &row)
		visit(decodeKey(suffix), &row)
		return err
	})
}

func scanBuckets(source pebble.Reader, t table, first, end Bucket, visit func(suffix, value []byte) error) error {
	return database.Scan(source, first.encodeBound(t), end.encodeBound(t), func(rowKey, value []byte) error {
		return visit(rowKey[len(t):], value)
	})
}

// writeKeySums adds keySumDeltas to the stored sums.
func (t *transaction) writeKeySums() {
	for bucket, delta := range t.keySumDeltas {
		sum := t.catalog.keySums[bucket] + delta
		t.updateRow(bucket.encodeBound(tableKeySums), msgp.AppendUint64(nil, sum), sum != 0)
	}
}
