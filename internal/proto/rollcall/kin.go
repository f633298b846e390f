package rollcall

import (
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"net/netip"
	"slices"
	"time"
)

// A placer that is killed and started again may have another address, as a pod does. It has the same token and zone.
// So one that is new takes the place of one of its kin that has just gone, or went before. Placers that share a token are missed by their count.

// KinOf is the same for placers that have one token and one zone, and gives neither away.
func KinOf(token, zone string) string {
	sum := sha256.Sum256([]byte("capline placer kin\n" + zone + "\n" + token))
	return hex.EncodeToString(sum[:maxName/2])
}

type kin struct {
	of   map[netip.AddrPort]string
	save func(map[netip.AddrPort]string)
	// arrived has when each new placer came, until it takes another's place.
	arrived map[netip.AddrPort]time.Time
	// replaced has the latest of those whose places were taken.
	replaced []netip.AddrPort
}

const mostReplaced = 64

// Replaced lists placers whose places have been taken since this ledger started.
func (a *Attendance) Replaced() []netip.AddrPort {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.kin.replaced)
}

// KeepKin gives the kin of the known placers, and has save called whenever that changes. It comes before any call.
func (a *Attendance) KeepKin(known map[netip.AddrPort]string, save func(map[netip.AddrPort]string)) {
	a.kin = kin{of: map[netip.AddrPort]string{}, save: save, arrived: map[netip.AddrPort]time.Time{}}
	maps.Copy(a.kin.of, known)
}

// noteKin follows a placer's call, and reports whether there is news to save. The caller holds the lock.
func (a *Attendance) noteKin(placer netip.AddrPort, its string, isNew bool) (isNews bool) {
	now, k := time.Now(), &a.kin
	its = its[:min(len(its), maxName)]
	isNews = isNew || k.of[placer] != its
	k.of[placer] = its
	if isNew {
		k.arrived[placer] = now
	}
	arrived, seeks := k.arrived[placer]
	if !seeks || its == "" || now.Sub(arrived) > 2*MissedWithin { // By then one that froze before it came has been missed.
		delete(k.arrived, placer)
		return isNews
	}
	for gone, due := range a.due {
		if k.of[gone] == its && now.After(due) && due.Before(arrived.Add(MissedWithin)) {
			a.forget(gone)
			k.replaced = append(k.replaced[max(0, len(k.replaced)-mostReplaced+1):], gone)
			delete(k.arrived, placer)
			return true
		}
	}
	return isNews
}

func (a *Attendance) saveKin() {
	a.mu.Lock()
	of := maps.Clone(a.kin.of)
	a.mu.Unlock()
	a.kin.save(of)
}
