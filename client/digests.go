package client

import (
	"context"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// A Digest stands for a document in the record of those that a customer has sent.
type Digest = intake.Digest

// DigestOf returns a document's, for [Input.Digests].
func DigestOf(doc Document) Digest { return intake.DigestOf(doc) }

// digestsFile is in the folder of a job that is sealed and has yet to open.
const (
	digestsFile = "digests"
	digestBytes = 16
)

// digests returns those that the input has, or that Seal kept, or else reads the input for them.
func (j *Job) digests(ctx context.Context, in Input) (iter.Seq[Digest], error) {
	var packed []byte
	var err error
	switch {
	case in.Digests != nil:
		return in.Digests, nil
	case in.Index != nil:
		packed, err = digestIndexed(ctx, in)
	case in.All != nil:
		packed, err = digestInOrder(ctx, in)
	default:
		if err = j.loadValue(&packed, digestsFile); err == nil && packed == nil {
			err = api.Errorf(Incomplete, "%s was sealed by an earlier capline, and needs its input to be compared with what was sent before", j)
		}
	}
	return func(yield func(Digest) bool) {
		for d := range slices.Chunk(packed, digestBytes) {
			if !yield(Digest{Text: binary.BigEndian.Uint64(d), ID: binary.BigEndian.Uint64(d[8:])}) {
				return
			}
		}
	}, err
}

func (j *Job) saveDigests(ctx context.Context, in Input) error {
	digests, err := j.digests(ctx, in)
	if err != nil {
		return err
	}
	packed := []byte{}
	for d := range digests {
		packed = appendDigest(packed, d)
	}
	return j.saveValue(packed, digestsFile)
}

func appendDigest(dst []byte, d Digest) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, d.Text), d.ID)
}

// appendDigests leaves out a document with neither text nor ID, which has nothing to expose or to be known by.
func appendDigests(dst []byte, docs []Document) []byte {
	for _, doc := range docs {
		if d := DigestOf(doc); d.Text != 0 || doc.ID != "" {
			dst = appendDigest(dst, d)
		}
	}
	return dst
}

func digestInOrder(ctx context.Context, in Input) (packed []byte, _ error) {
	for docs, err := range in.All {
		if err != nil {
			return nil, err
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		packed = appendDigests(packed, docs)
	}
	return packed, nil
}

func digestIndexed(ctx context.Context, in Input) ([]byte, error) {
	shares := make([][]byte, min(runtime.GOMAXPROCS(0), workingPacks))
	readers, ctx := errgroup.WithContext(ctx)
	for n := range shares {
		readers.Go(func() error {
			read := in.Index.Reader(ctx)
			for group := n * in.Groups / len(shares); group < (n+1)*in.Groups/len(shares) && ctx.Err() == nil; group++ {
				docs, err := read(group)
				if err != nil {
					return err
				}
				shares[n] = appendDigests(shares[n], docs)
			}
			return ctx.Err()
		})
	}
	err := readers.Wait()
	return slices.Concat(shares...), err
}
