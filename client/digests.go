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

// digests returns those that the input has, or that were taken as it was staged or sealed, or else reads its index for them.
func (k *packing) digests(ctx context.Context, in Input) (iter.Seq[Digest], error) {
	var packed []byte
	var err error
	switch {
	case in.Digests != nil:
		return in.Digests, checkRepeatable(in.Digests)
	case in.Index != nil:
		packed, err = digestIndexed(ctx, in)
	case in.All != nil:
		packed = k.source.digests
	default:
		if err = k.job.loadValue(&packed, digestsFile); err == nil && packed == nil {
			err = api.Errorf(Incomplete, "%s was sealed by an earlier capline, and needs its input to be compared with what was sent before", k.job)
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

// checkRepeatable refuses digests that run dry, as a cursor's do. Their documents would match no list, and be on none.
func checkRepeatable(digests iter.Seq[Digest]) error {
	var counts [2]int
	for pass := range counts {
		for range digests {
			counts[pass]++
		}
	}
	if counts[0] == 0 || counts[0] != counts[1] {
		return api.Errorf(Invalid, "the input gave %d digests and then %d, and must give each document's as often as it is asked", counts[0], counts[1])
	}
	return nil
}

func (k *packing) saveDigests(ctx context.Context, in Input) error {
	digests, err := k.digests(ctx, in)
	if err != nil {
		return err
	}
	packed := []byte{}
	for d := range digests {
		packed = appendDigest(packed, d)
	}
	return k.job.saveValue(packed, digestsFile)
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
