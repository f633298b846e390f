package control

import (
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/layout"
)

// mostTried bounds the addresses of which every choice is tried against a digest.
const mostTried = 13

// placerLists answers a heartbeat by layout.PlacersFor. A heartbeat gives only a digest of its machine's list,
// and workers of earlier releases take the answer whole, so the list is found by trying those that a machine can have.
type placerLists struct {
	added, unproved, listed []string
	// byDigest has the answer for each list that was tried.
	byDigest map[uint32]placerAnswer
	// whole is for any other. A machine brought that from before the restore, or from an earlier rehearsal, which looks the same.
	// Any shorter answer could take away the only placer that it reaches.
	whole placerAnswer
}

type placerAnswer struct {
	placers exchange.Placers
	digest  uint32
}

func answerOf(addrs []string) placerAnswer {
	placers := exchange.PlacersOf(addrs)
	return placerAnswer{placers, placers.Digest()}
}

func (l *placerLists) set(added, unproved, listed []string) {
	if slices.Equal(added, l.added) && slices.Equal(unproved, l.unproved) && slices.Equal(listed, l.listed) {
		return
	}
	*l = placerLists{added: added, unproved: unproved, listed: listed, byDigest: map[uint32]placerAnswer{}, whole: answerOf(added)}
	lists := [][]string{nil}
	for _, addr := range l.tried() {
		for _, list := range lists {
			lists = append(lists, append(slices.Clip(list), addr))
		}
	}
	for _, has := range append(lists, layout.PlacersFor(nil, added, unproved)) {
		l.byDigest[exchange.PlacersOf(has).Digest()] = answerOf(layout.PlacersFor(has, added, unproved))
	}
}

// tried prefers, among too many, the latest that are not unproved: those are what a rehearsal's own machines have.
func (l *placerLists) tried() []string {
	if len(l.listed) <= mostTried {
		return l.listed
	}
	rest := layout.PlacersFor(nil, l.listed, l.unproved)
	return rest[max(0, len(rest)-mostTried):]
}

// after returns the list that is to replace a machine's, if any is.
func (l *placerLists) after(digest uint32) (_ exchange.Placers, replace bool) {
	answer, found := l.byDigest[digest]
	if !found {
		answer = l.whole
	}
	if answer.digest == digest {
		return "", false
	}
	return answer.placers, true
}
