package register

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
)

// An operator could once go back to an earlier release, which passed over the later one's pieces and counted its own versions.
// Nothing orders the decisions of the two, so a restore that finds both does not guess.

// ErrWentBack keeps such a restore closed.
var ErrWentBack = errors.New("the cluster once went back to an earlier release, which did not record whether its decisions or the upgrade's came last: " +
	"restore again with --register-lost, then give the tags again, and check each suspension, reissued token and quota")

// outlivedNote ends the key of a life's note that it has seen a piece. The life's version at that time follows.
func outlivedNote(s span) string {
	return fmt.Sprintf("/outlived-%s-%d-", path.Base(s.incarnation), s.to)
}

func isNoted(keys []string, s span) bool {
	note := outlivedNote(s)
	return slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(key, note) })
}

// lastPieces returns each incarnation's.
func lastPieces(spans []span) map[string]span {
	last := map[string]span{}
	for _, s := range spans {
		if before, found := last[s.incarnation]; !found || before.compare(s) < 0 {
			last[s.incarnation] = s
		}
	}
	return last
}

// wentBack reports whether an earlier release has run after a later one. The spans are those that others returns.
func wentBack(spans []span) bool {
	firstWithTags := int64(math.MaxInt64)
	for _, s := range spans {
		if strings.HasPrefix(path.Base(s.key), pieceName) {
			firstWithTags = min(firstWithTags, s.life)
		}
	}
	return slices.ContainsFunc(spans, func(s span) bool {
		if s.lived {
			return strings.HasPrefix(path.Base(s.key), fourthName) && s.life > firstWithTags
		}
		return spans[0].lived && !s.noted
	})
}
