package submit

import (
	"context"
	"math/rand/v2"
	"time"
)

// TimeGroup is jobdir.Options.TimeGroup, on groups that are drawn at random from those to send.
func (r *Arrangement) TimeGroup(ctx context.Context) (time.Duration, error) {
	read := r.Sent.Reader(ctx)
	return r.Options.TimeGroup(ctx, func() (texts [][]byte, _ error) {
		docs, err := read(rand.N(r.Sent.Groups))
		for _, doc := range docs {
			texts = append(texts, doc.Bytes)
		}
		return texts, err
	})
}
