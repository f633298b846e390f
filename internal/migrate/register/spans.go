package register

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"capline/internal/base/headway"
	"capline/internal/ledger/directory"
)

// A span is what a piece's key says of it.
type span struct {
	key, incarnation string
	// life is -1 for a piece of release 59ac79b or earlier.
	life     int64
	from, to uint64
	// lived is set for a piece of a life that was claimed. noted is set for any other if a life has seen the last of its incarnation.
	lived, noted bool
}

func spanOf(key string) (s span, ok bool) {
	s = span{key: key, incarnation: path.Dir(key)}
	_, err := fmt.Sscanf(path.Base(key), pieceName+"%d-%d-%d", &s.life, &s.to, &s.from)
	if err != nil {
		_, err = fmt.Sscanf(path.Base(key), fourthName+"%d-%d-%d", &s.life, &s.to, &s.from)
	}
	if s.lived = err == nil; err != nil {
		_, err = fmt.Sscanf(path.Base(key), thirdName+"%d-%d-%d", &s.life, &s.to, &s.from)
	}
	if err != nil {
		s.life = -1
		_, err = fmt.Sscanf(path.Base(key), "%d-%d", &s.to, &s.from)
	}
	return s, err == nil && s.to < gapAt-1
}

// compare orders an incarnation's pieces by their last version, and a whole one before others of that version.
func (s span) compare(other span) int {
	return cmp.Or(cmp.Compare(s.incarnation, other.incarnation), cmp.Compare(s.life, other.life), cmp.Compare(s.to, other.to), cmp.Compare(s.from, other.from))
}

// spans lists the pieces under a prefix, in order.
func (r *Register) spans(ctx context.Context, prefix string) ([]span, error) {
	keys, err := r.list(ctx, prefix)
	return spansOf(keys), err
}

func spansOf(keys []string) (spans []span) {
	for _, key := range keys {
		if s, ok := spanOf(key); ok {
			spans = append(spans, s)
		}
	}
	slices.SortFunc(spans, span.compare)
	return spans
}

// others returns each other incarnation's last whole piece and those after it, the latest life's first.
// The rest may be pruned at any time.
func (r *Register) others(keys []string) (kept []span) {
	for _, s := range spansOf(keys) {
		if strings.HasPrefix(s.key, r.own) {
			continue
		}
		if s.from == 0 {
			kept = slices.DeleteFunc(kept, func(earlier span) bool { return earlier.incarnation == s.incarnation })
		}
		kept = append(kept, s)
	}
	noted := map[string]bool{}
	for incarnation, last := range lastPieces(kept) {
		noted[incarnation] = isNoted(keys, last)
	}
	for i := range kept {
		kept[i].noted = noted[kept[i].incarnation]
	}
	slices.SortStableFunc(kept, func(a, b span) int { return cmp.Compare(b.life, a.life) })
	return kept
}

// superseded names the incarnations whose pieces a restore can do without. The latest life began with all that they held,
// or with the operator's word that the rest is lost.
func superseded(spans []span) map[string]bool {
	names, latest := map[string]bool{}, int64(0)
	for _, s := range spans {
		latest = max(latest, s.life)
	}
	for _, s := range spans {
		if _, seen := names[path.Base(s.incarnation)]; !seen {
			names[path.Base(s.incarnation)] = s.life < latest && latest > 0
		}
	}
	return names
}

// Check finds a register that is empty, is an old copy, or has lost a piece that a restore needs.
func (r *Register) Check(ctx context.Context, expected directory.Expected) error {
	_, err := r.checked(ctx, expected)
	return err
}

func (r *Register) checked(ctx context.Context, expected directory.Expected) ([]span, error) {
	const remedy = "put it back, or restore again with --register-lost"
	ctx, cancel := headway.Within(ctx, bulkTimeout)
	defer cancel()
	last, _, err := r.lives.Load(ctx) // first, since a piece is stored before the head tells of it
	if err != nil {
		return nil, err
	}
	keys, err := r.list(ctx, r.all)
	spans := r.others(keys)
	if err != nil || expected.Waived {
		return spans, err
	}
	if wentBack(spans) {
		return nil, ErrWentBack
	}
	spare, reach, furthest := superseded(spans), map[string]uint64{}, uint64(0)
	for _, s := range slices.SortedFunc(slices.Values(spans), span.compare) {
		if s.from > reach[s.incarnation] && !spare[path.Base(s.incarnation)] {
			return nil, fmt.Errorf("the piece before %s is missing from the blob store: %s", s.key, remedy)
		}
		reach[s.incarnation], furthest = s.to, max(furthest, s.to)
	}
	switch {
	case furthest < expected.Version:
		return nil, fmt.Errorf("%s is missing from the blob store, or is older than the backup: %s", r.all, remedy)
	case furthest < last.Reached:
		return nil, fmt.Errorf("%s has lost its newest pieces, up to one whose name has %020d: %s", r.all, last.Reached, remedy)
	}
	return spans, nil
}
