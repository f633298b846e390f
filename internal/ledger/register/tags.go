package register

import (
	"context"
	"math"
	"path"
	"strings"

	"capline/internal/ledger/directory"
)

// tagsEndedAt returns the first version of the last life that release 73d01d6 began after a later release had run, or zero.
// That release has no tags, so the way back to it took them all, though no piece says so.
func (r *Register) tagsEndedAt(ctx context.Context) (version uint64, _ error) {
	spans, err := r.spans(ctx, r.all)
	firstWithTags := int64(math.MaxInt64)
	for _, s := range spans {
		if strings.HasPrefix(path.Base(s.key), pieceName) {
			firstWithTags = min(firstWithTags, s.life)
		}
	}
	for _, s := range spans {
		if strings.HasPrefix(path.Base(s.key), fourthName) && s.life > firstWithTags {
			version = max(version, directory.FirstVersion(uint32(s.life)))
		}
	}
	return version, err
}
