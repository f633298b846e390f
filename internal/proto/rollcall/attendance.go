package rollcall

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
)

// AttendPath is where a ledger mounts its Attendance.
const AttendPath = "/v1/placer-attend"

// A ledger holds each call for heldFor, so that it sees at once when a placer dies. One that freezes
// is missed when it has not called again within returnWithin.
const heldFor, returnWithin = 2 * time.Second, 3 * time.Second

// MissedWithin is the longest that a placer counts as present after it has stopped.
const MissedWithin = heldFor + returnWithin

const maxName = 32

// Attendance is one ledger's list of the placers that have ever linked to it, and of which still do.
type Attendance struct {
	save   func([]netip.AddrPort)
	saving sync.Mutex

	mu sync.Mutex
	// due is when each placer counts as missing.
	due map[netip.AddrPort]time.Time
	// reach is the same by the names that placers draw as they start. Unlike an address, a name is the same at every ledger.
	reach map[string]time.Time
	// unvisited tells, of each in reach, whether it has lately seen no customer or machine.
	unvisited map[string]bool
	zones     map[string]string
	// zoneAt is zones by address, and outlasts a placer's link.
	zoneAt map[netip.AddrPort]string
	// left has those that have signed off, by name, since their last calls may still arrive.
	left map[netip.AddrPort]string
	// storeless has what each placer last said was wrong with its blob store.
	storeless map[netip.AddrPort]string
	kin       kin
	upload    Upload
	uploader  netip.AddrPort
	// mendedAt is when the store was last seen to take large writes again.
	mendedAt time.Time
}

// NewAttendance expects the known placers, and calls save whenever there are more or fewer.
func NewAttendance(known []netip.AddrPort, save func([]netip.AddrPort)) *Attendance {
	a := &Attendance{save: save, due: map[netip.AddrPort]time.Time{}, reach: map[string]time.Time{}, unvisited: map[string]bool{},
		zones: map[string]string{}, zoneAt: map[netip.AddrPort]string{}, left: map[netip.AddrPort]string{}, storeless: map[netip.AddrPort]string{}}
	a.KeepKin(nil, func(map[netip.AddrPort]string) {})
	for _, placer := range known {
		a.due[placer] = time.Time{}
	}
	return a
}

func (a *Attendance) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	placer, ok := callerOf(w, r)
	if !ok {
		return
	}
	due, name := time.Now().Add(MissedWithin), r.URL.Query().Get("name")
	if r.URL.Query().Has("leaving") {
		a.signOff(placer, name)
		return
	}
	a.mu.Lock()
	if leaver, left := a.left[placer]; left && leaver == name {
		a.mu.Unlock()
		return
	}
	delete(a.left, placer)
	zone, _ := layout.ParseZone(r.URL.Query().Get("zone")) // What is no zone's name counts as none.
	if _, known := a.reach[name]; len(name) <= maxName && (known || len(a.reach) < mostPlacers) {
		a.reach[name], a.unvisited[name] = due, r.URL.Query().Has("unvisited")
		a.zones[name] = zone
	}
	a.noteUpload(placer, r.URL.Query())
	_, known := a.due[placer]
	listed := known || len(a.due) < mostPlacers
	if listed {
		a.zoneAt[placer] = zone
		a.due[placer], a.storeless[placer] = due, fmt.Sprintf("%.*s", longestCause, r.URL.Query().Get("store"))
	}
	isNews := listed && a.noteKin(placer, r.URL.Query().Get("kin"), !known)
	a.mu.Unlock()
	if isNews {
		a.saveList()
	}
	if sleep.For(r.Context(), heldFor) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.due[placer].Equal(due) { // or else it has called again since
		a.due[placer] = time.Time{}
	}
	if a.reach[name].Equal(due) {
		delete(a.reach, name)
		delete(a.unvisited, name)
		delete(a.zones, name)
	}
}

func (a *Attendance) signOff(placer netip.AddrPort, name string) {
	a.mu.Lock()
	if len(a.left) >= mostPlacers {
		clear(a.left)
	}
	if len(name) <= maxName {
		a.left[placer] = name
	}
	delete(a.reach, name)
	a.mu.Unlock()
	a.Forget(placer)
}

// SignedOff lists the placers that have stopped on purpose since this ledger started, and not come back.
func (a *Attendance) SignedOff() []netip.AddrPort {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.SortedFunc(maps.Keys(a.left), netip.AddrPort.Compare)
}

// Zones lists the zones of the placers that are here, with an empty one for those that have none.
func (a *Attendance) Zones() []string {
	a.Reach() // It drops those that are missed.
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Compact(slices.Sorted(maps.Values(a.zones)))
}

// ZonesByAddress has the zone of each placer on the list that has named one.
func (a *Attendance) ZonesByAddress() map[netip.AddrPort]string {
	a.mu.Lock()
	defer a.mu.Unlock()
	zones := maps.Clone(a.zoneAt)
	maps.DeleteFunc(zones, func(_ netip.AddrPort, zone string) bool { return zone == "" })
	return zones
}

// Reach names the placers that are here.
func (a *Attendance) Reach() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.reach, func(_ string, due time.Time) bool { return time.Now().After(due) })
	maps.DeleteFunc(a.unvisited, func(name string, _ bool) bool { return a.reach[name].IsZero() })
	maps.DeleteFunc(a.zones, func(name, _ string) bool { return a.reach[name].IsZero() })
	return slices.Sorted(maps.Keys(a.reach))
}

// Unvisited names those of the placers that are here which no customer or machine has lately reached.
func (a *Attendance) Unvisited() []string {
	here := a.Reach()
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(here, func(name string) bool { return !a.unvisited[name] })
}

// Present tells, for each placer on the list, whether it is here.
func (a *Attendance) Present() map[netip.AddrPort]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	present := make(map[netip.AddrPort]bool, len(a.due))
	for placer, due := range a.due {
		present[placer] = time.Now().Before(due)
	}
	return present
}

// StoreProblems has the words of each placer that is here and cannot use the blob store.
func (a *Attendance) StoreProblems() map[netip.AddrPort]string {
	a.mu.Lock()
	defer a.mu.Unlock()
	problems := maps.Clone(a.storeless)
	maps.DeleteFunc(problems, func(placer netip.AddrPort, words string) bool { return words == "" || time.Now().After(a.due[placer]) })
	return problems
}

// Forget takes a placer off the list, until it next calls.
func (a *Attendance) Forget(placer netip.AddrPort) {
	a.mu.Lock()
	a.forget(placer)
	a.mu.Unlock()
	a.saveList()
}

func (a *Attendance) forget(placer netip.AddrPort) {
	delete(a.due, placer)
	delete(a.storeless, placer)
	delete(a.zoneAt, placer)
	delete(a.kin.of, placer)
	delete(a.kin.arrived, placer)
}

func (a *Attendance) saveList() {
	a.saving.Lock()
	defer a.saving.Unlock()
	a.save(slices.SortedFunc(maps.Keys(a.Present()), netip.AddrPort.Compare))
	a.saveKin()
}

// Attend keeps the placer that listens on port present at a ledger, until ctx ends. lastUpload gives nil before the first.
// hearDate is told what the ledger's clock says. visited tells whether a customer or a machine has lately reached the placer.
func Attend(ctx context.Context, client *http.Client, ledger, name, zone, kin string, port uint16, visited func() bool, lastUpload func() *Upload, storeProblem func() string, hearDate func(time.Time)) {
	for ctx.Err() == nil {
		began := time.Now()
		query := url.Values{"name": {name}, "zone": {zone}, "kin": {kin}}
		if !visited() {
			query.Set("unvisited", "")
		}
		if storeProblem != nil {
			query.Set("store", fmt.Sprintf("%.*s", longestCause, storeProblem()))
		}
		maps.Copy(query, lastUpload().query())
		if reply, err := post(ctx, client, ledger, AttendPath, port, query); err == nil {
			_ = reply.Body.Close()
			if date, err := http.ParseTime(reply.Header.Get("Date")); err == nil {
				hearDate(date)
			}
		}
		sleep.For(ctx, heldFor/2-time.Since(began)) // only a call that failed is this short
	}
}

// SignOff tells a ledger, if it can, that a placer stops on purpose, and is not to be missed.
func SignOff(ctx context.Context, client *http.Client, ledger, name string, port uint16) {
	if reply, err := post(ctx, client, ledger, AttendPath, port, url.Values{"name": {name}, "leaving": {""}}); err == nil {
		_ = reply.Body.Close()
	}
}
