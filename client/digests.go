package client

import (
	"context"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
)

// A Digest stands for a document in the record of those that a customer has sent.
type Digest struct {
	// Text stands for its text, whatever the line ends, and is zero if it is blank.
	Text uint64
	ID   uint64
	// Earlier has what the record may know the text as, if an earlier release sent it.
	Earlier [3]uint64
}

// DigestOf returns a document's, for [Input.Digests].
func DigestOf(doc Document) Digest {
	d := intake.DigestOf(doc)
	return Digest{d.Text, d.ID, [3]uint64(intake.EarlierTexts(doc.Bytes))}
}

// These are in the folder of a job that is sealed and has yet to open. Earlier releases wrote the second, with no Earlier.
const (
	digestsFile, digestBytes           = "texts", 40
	exactDigestsFile, exactDigestBytes = "digests", 16
)

func indexOf(digests iter.Seq[Digest], scanned *Scanned) *sent.Index {
	var earlier iter.Seq2[intake.Texts, error] = func(yield func(intake.Texts, error) bool) {
		digests(func(d Digest) bool { return yield(d.Earlier[:], nil) })
	}
	var files sent.Files
	if scanned != nil {
		earlier, files = scanned.Earlier, scanned.Files
	}
	return sent.NewIndex(func(yield func(intake.Digest) bool) {
		digests(func(d Digest) bool { return yield(intake.Digest{Text: d.Text, ID: d.ID}) })
	}, earlier).From(files)
}

// digests returns those that the input has, or that were taken as it was staged or sealed, or else reads its index for them.
func (k *packing) digests(ctx context.Context, in Input) (iter.Seq[Digest], error) {
	var packed []byte
	var err error
	size := digestBytes
	switch {
	case in.Digests != nil:
		return in.Digests, checkRepeatable(in.Digests)
	case in.Index != nil:
		packed, err = digestIndexed(ctx, in)
	case in.All != nil:
		packed = k.source.digests
	default:
		if err = k.job.loadValue(&packed, digestsFile); err == nil && packed == nil {
			size, err = exactDigestBytes, k.job.loadValue(&packed, exactDigestsFile)
		}
		if err == nil && packed == nil {
			err = api.Errorf(Incomplete, "%s was sealed by an earlier capline, and needs its input to be compared with what was sent before", k.job)
		}
	}
	return unpackDigests(packed, size), err
}

func unpackDigests(packed []byte, size int) iter.Seq[Digest] {
	return func(yield func(Digest) bool) {
		for encoded := range slices.Chunk(packed, size) {
			var n [digestBytes / 8]uint64
			for i := range len(encoded) / 8 {
				n[i] = binary.BigEndian.Uint64(encoded[8*i:])
			}
			if !yield(Digest{n[0], n[1], [3]uint64(n[2:])}) {
				return
			}
		}
	}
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
	for _, n := range [...]uint64{d.Text, d.ID, d.Earlier[0], d.Earlier[1], d.Earlier[2]} {
		dst = binary.BigEndian.AppendUint64(dst, n)
	}
	return dst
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
