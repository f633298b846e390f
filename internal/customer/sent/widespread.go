package sent

import (
	"context"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
)

// A list has its upload's imprint, so that every profile can check parameters against it. The parameters of a later job may well be
// the prompt that this upload had in its texts, so that imprint leaves out what over a quarter of them have.

// widespread has the hash of each such stretch of ShortestQuoted letters.
type widespread map[uint64]bool

func sampleWidespread(ctx context.Context, s Source) (widespread, error) {
	const mostLetters, mostRows, leastTexts = 1 << 20, 256, 5
	const textBits = 16
	var all []uint64
	var text []byte
	seen := map[uint64]bool{}
	err := s.eachSampled(ctx, mostLetters, mostRows, func(_ int, doc Document) int {
		text = appendAlphanumerics(text[:0], endsOf(doc.Text))
		if whole := xxh3.Hash(text); !seen[whole] {
			seen[whole] = true
			for at := 0; at+ShortestQuoted <= len(text); at++ {
				all = append(all, hashOfStart(text[at:])<<textBits|uint64(len(seen)))
			}
		}
		return len(text)
	})
	slices.Sort(all)
	all = slices.Compact(all)
	w, needed := widespread{}, max(leastTexts, len(seen)/4+1)
	for i := needed - 1; i < len(all); i++ {
		if all[i]>>textBits == all[i-needed+1]>>textBits {
			w[all[i]>>textBits] = true
		}
	}
	return w, err
}

func hashOfStart(text []byte) uint64 { return xxh3.Hash(text[:ShortestQuoted]) >> 16 }

// has reports whether all of a text is widespread.
func (w widespread) has(text []byte) bool {
	for at := 0; at < len(text); at += ShortestQuoted {
		if len(w) == 0 || !w[hashOfStart(text[min(at, len(text)-ShortestQuoted):])] {
			return false
		}
	}
	return true
}

func (s Source) writeImprintForOthers(ctx context.Context, to io.Writer, fateOf func(uint32) Fate) error {
	w, err := sampleWidespread(ctx, s)
	if err != nil {
		return err
	}
	return s.writeImprint(ctx, to, fateOf, w.appendImprint)
}

// appendImprint cuts the middle out of each row of widespread blocks. What it leaves at the ends is too little for a quotation
// by itself, even with a block beside it that is filled by chance, and lets a short text be found together with its prompt.
func (w widespread) appendImprint(dst, document, text []byte) []byte {
	const atEachEnd = blocksInRow - 2
	if len(text) < ShortestQuoted || isShort(text) && w.has(text) {
		return dst
	} else if isShort(text) {
		return appendImprint(dst, document, text)
	}
	for blocks := len(text) / blockBytes; blocks > 0; {
		n := 0
		for n < blocks && w.has(text[n*blockBytes:][:blockBytes]) {
			n++
		}
		if n <= atEachEnd {
			n = min(n+1, blocks)
			dst = appendBlocks(dst, text[:n*blockBytes])
		} else {
			end := min(atEachEnd, (n-1)/2) * blockBytes
			dst = appendBlocks(append(appendBlocks(dst, text[:end]), 0, 0), text[n*blockBytes-end:n*blockBytes])
		}
		text, blocks = text[n*blockBytes:], blocks-n
	}
	return dst
}
