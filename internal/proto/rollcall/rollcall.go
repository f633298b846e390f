// Package rollcall lets placers find each other. Each tells a ledger its port, and is told who else has called lately.
// Nothing is replicated: a roll that is lost fills again within one round of calls.
// An Attendance is the longer memory by which a ledger tells the operator of a placer that has gone.
package rollcall

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"
)

// Path is where a ledger mounts the Handler.
const Path = "/v1/placer-roll"

const (
	listedFor   = 10 * time.Second
	mostPlacers = 1024
)

// A Roll names placers by the address at which the ledger sees them.
type Roll struct {
	Caller netip.AddrPort `json:"caller"`
	// Placers includes the caller.
	Placers []netip.AddrPort `json:"placers"`
}

// callerOf names a placer, or refuses its call. A caller gives only its port, so that it cannot pass for another host.
func callerOf(w http.ResponseWriter, r *http.Request) (_ netip.AddrPort, ok bool) {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // net/http has just printed it
	port, err := strconv.ParseUint(r.URL.Query().Get("port"), 10, 16)
	if err != nil {
		http.Error(w, "the call needs the placer's port", http.StatusBadRequest)
	}
	return netip.AddrPortFrom(from.Addr(), uint16(port)), err == nil
}

// Handler keeps a roll.
func Handler() http.Handler {
	var mu sync.Mutex
	heard := map[netip.AddrPort]time.Time{}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, ok := callerOf(w, r)
		if !ok {
			return
		}
		roll := Roll{Caller: caller}
		mu.Lock()
		maps.DeleteFunc(heard, func(address netip.AddrPort, at time.Time) bool {
			return address == roll.Caller || time.Since(at) > listedFor
		})
		if len(heard) < mostPlacers {
			heard[roll.Caller] = time.Now()
		}
		roll.Placers = slices.Collect(maps.Keys(heard))
		mu.Unlock()
		_ = json.NewEncoder(w).Encode(roll) // the caller sees a broken answer
	})
}

// Call enters the placer that listens on port in a ledger's roll, and returns the roll.
func Call(ctx context.Context, client *http.Client, ledger string, port uint16) (roll Roll, err error) {
	reply, err := post(ctx, client, ledger, Path, port, nil)
	if err != nil {
		return roll, err
	}
	defer func() { _ = reply.Body.Close() }()
	if reply.StatusCode != http.StatusOK {
		return roll, fmt.Errorf("ledger %s answered %s", ledger, reply.Status)
	}
	err = json.NewDecoder(io.LimitReader(reply.Body, 1<<20)).Decode(&roll)
	return roll, err
}

func post(ctx context.Context, client *http.Client, ledger, path string, port uint16, more url.Values) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("https://%s%s?port=%d&%s", ledger, path, port, more.Encode()), nil)
	if err != nil {
		return nil, err
	}
	return client.Do(request)
}
