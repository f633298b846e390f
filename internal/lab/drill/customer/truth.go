package customer

import (
	"context"
	"crypto/sha256"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

const blockGroups = 1024

// truth holds the gist of every group's result, computed locally.
type truth struct {
	function spec.Spec
	blocks   []block
}

type block struct {
	gists []byte
	ends  []uint32
}

// gist is all of a small result. Of a large one it is a digest, and then the summary, which is all that a combine needs.
func (t *truth) gist(result []byte) []byte {
	if !t.function.Large {
		return result
	}
	digest := sha256.Sum256(result)
	return append(digest[:16], result[max(0, len(result)-t.function.SummarySize()):]...)
}

// compute also returns the size of the job's documents.
func (t *truth) compute(ctx context.Context, corpus *scenario.Corpus, plan *scenario.Job, program function.Function) (int64, error) {
	var inputBytes atomic.Int64
	t.blocks = make([]block, (plan.Terms.Groups+blockGroups-1)/blockGroups)
	blocks, ctx := errgroup.WithContext(ctx)
	blocks.SetLimit(runtime.GOMAXPROCS(0))
	for i := range t.blocks {
		b, first := &t.blocks[i], uint32(i)*blockGroups
		blocks.Go(func() error {
			var texts [][]byte
			var size int
			for group := first; group < min(first+blockGroups, plan.Terms.Groups); group++ {
				texts = corpus.AppendDocs(texts[:0], plan, group)
				result, err := program.Run(ctx, texts)
				if err != nil {
					return err
				}
				b.gists = append(b.gists, t.gist(result)...)
				b.ends = append(b.ends, uint32(len(b.gists)))
				for _, text := range texts {
					size += len(text)
				}
			}
			inputBytes.Add(int64(size))
			return nil
		})
	}
	err := blocks.Wait()
	return inputBytes.Load(), err
}

func (t *truth) of(group uint32) []byte {
	number, i := int(group/blockGroups), int(group%blockGroups)
	if number >= len(t.blocks) || i >= len(t.blocks[number].ends) {
		return nil
	}
	b := &t.blocks[number]
	if i == 0 {
		return b.gists[:b.ends[0]]
	}
	return b.gists[b.ends[i-1]:b.ends[i]]
}
