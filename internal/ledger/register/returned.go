package register

import (
	"context"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// An earlier release that the operator went back to claims no life, so a restore puts its rulings after all others.
// But the way back may have been abandoned. So that holds neither for a ruling that it only inherited from before the
// upgrade, nor for one on a matter that a life has ruled on after seeing its last piece.

const outlivedName = "/outlived-"

// outlivedNote ends the key of a life's note that it has seen a piece. The life's version at that time follows.
func outlivedNote(s span) string {
	return fmt.Sprintf("%s%s-%d-", outlivedName, path.Base(s.incarnation), s.to)
}

// NoteOutlived records that what this life decides after a version is later than all that earlier releases have saved so far.
func (r *Register) NoteOutlived(ctx context.Context, version uint64) error {
	keys, err := r.list(ctx, r.all)
	for _, s := range lastPieces(spansOf(keys)) {
		note := path.Dir(r.own) + outlivedNote(s)
		if err == nil && !s.lived && !strings.HasPrefix(s.key, r.own) && !slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, note) }) {
			err = r.put(ctx, fmt.Sprint(note, version), piece{Format: format})
		}
	}
	return err
}

func lastPieces(spans []span) map[string]span {
	last := map[string]span{}
	for _, s := range spans {
		last[s.incarnation] = s
	}
	return last
}

// unseen names the incarnations that no life has noted. A restore may have ended one, and then failed before it read it.
func unseen(keys []string) (names []string) {
	for incarnation := range lastPieces(spansOf(keys)) {
		name := path.Base(incarnation)
		if !slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(key, outlivedName+name) }) {
			names = append(names, name)
		}
	}
	return names
}

// outlivedAt returns the version at which a life first saw a piece.
func outlivedAt(keys []string, piece span) (first uint64) {
	first = math.MaxUint64
	for _, key := range keys {
		if _, digits, found := strings.Cut(key, outlivedNote(piece)); found {
			if version, err := strconv.ParseUint(digits, 10, 64); err == nil {
				first = min(first, version)
			}
		}
	}
	return first
}

// staleRulings returns, for each matter, the version up to which a returned incarnation's ruling is not the latest.
func (r *Register) staleRulings(ctx context.Context, kept []span, incarnation string) (map[directory.Matter]uint64, error) {
	keys, err := r.list(ctx, r.all)
	if err != nil {
		return nil, err
	}
	lasts, stale := lastPieces(kept), map[directory.Matter]uint64{}
	last := lasts[incarnation]
	outlived := outlivedAt(keys, last)
	for _, s := range spansOf(keys) {
		// Release 7781b03 counts a life more than any that it reads, and 59ac79b reads only its own pieces.
		inherited := !s.lived && (s.life < last.life || s.life == last.life && !lasts[s.incarnation].returned)
		if !inherited && (!s.lived || s.to <= outlived) {
			continue
		}
		facts, err := r.load(ctx, s.key, true)
		if err != nil {
			return nil, err
		}
		for _, fact := range facts {
			for m, version := range fact.Rulings() {
				if inherited {
					stale[m] = max(stale[m], *version)
				} else if *version > outlived {
					stale[m] = math.MaxUint64
				}
			}
		}
	}
	return stale, nil
}

// ForgottenLists returns the uploads whose lists only other incarnations have on record than the one that ran last.
func (r *Register) ForgottenLists(ctx context.Context, expected directory.Expected) (map[ident.Job]bool, error) {
	spans, err := r.checked(ctx, expected)
	if len(spans) == 0 || spans[0].from > 0 { // Only a whole piece shows what an incarnation lacked, and a waived register may have lost that.
		return nil, err
	}
	forgotten := map[ident.Job]bool{}
	for _, s := range slices.Backward(spans) { // so that the last incarnation has the last word
		var facts []directory.Fact
		last := s.incarnation == spans[0].incarnation
		if err == nil {
			facts, err = r.load(ctx, s.key, !last)
		}
		for _, fact := range facts {
			if fact.List != nil {
				forgotten[fact.List.Job] = !last
			}
		}
	}
	return forgotten, err
}
