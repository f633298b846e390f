package control

import "capline/internal/proto/exchange"

// placerLists is a copy of the added placers. A machine must neither learn an unproved one nor lose one that it has,
// and its heartbeat gives only a digest of its list.
type placerLists struct {
	proved, all             exchange.Placers
	provedDigest, allDigest uint32
	// hasUnproved is by the digest of each list that this leader has had.
	hasUnproved map[uint32]bool
}

func (l *placerLists) set(proved, all exchange.Placers) {
	if l.hasUnproved == nil {
		l.hasUnproved = map[uint32]bool{0: false}
	}
	l.proved, l.provedDigest, l.all, l.allDigest = proved, proved.Digest(), all, all.Digest()
	l.hasUnproved[l.allDigest] = true
	l.hasUnproved[l.provedDigest] = false
}

// after returns the list that is to replace a machine's, if any is. One that it does not know stays until all are proved.
func (l *placerLists) after(digest uint32) (_ exchange.Placers, replace bool) {
	hasUnproved, known := l.hasUnproved[digest]
	switch {
	case digest == l.allDigest, digest == l.provedDigest, !known && l.provedDigest != l.allDigest:
		return "", false
	case hasUnproved:
		return l.all, true
	}
	return l.proved, true
}
