package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"weak"

	"capline/internal/proto/ident"
)

// An AllowList names the placers' tokens that are in force, each by a badge that gives nothing of it away.
// Of two lists the later has the higher Version. That of a server that has yet to learn one is zero.
type AllowList struct {
	Version uint64       `json:"version"`
	Badges  []ident.Hash `json:"badges,omitempty"`
	// Rotations counts those of the cluster's secret before the badges were made.
	Rotations uint32 `json:"rotations,omitempty"`
}

// A Pass is in each placer's certificate. It says that the AllowList of a version had the badge of the placer's token.
type Pass struct {
	Badge   ident.Hash
	Version uint64
}

// ownPass is for a holder of the authority's key, whom no list could keep out.
var ownPass = Pass{Version: math.MaxUint64}

func (p Pass) String() string { return fmt.Sprintf("%s %d", p.Badge, p.Version) }

// passIn returns the zero Pass, which no list admits, for a certificate of an earlier release.
func passIn(leaf *x509.Certificate) (p Pass) {
	badge, version, _ := strings.Cut(strings.Join(leaf.Subject.OrganizationalUnit, ""), " ")
	if p.Badge.UnmarshalText([]byte(badge)) == nil {
		p.Version, _ = strconv.ParseUint(version, 10, 64)
	}
	return p
}

// admits believes a pass that is later than the list, so a server that lags turns no new placer away.
func (l AllowList) admits(p Pass) bool {
	return p.Version > l.Version || slices.Contains(l.Badges, p.Badge)
}

// A Doorman keeps a server's placers to the latest AllowList that it has learnt. The zero value is ready for use.
type Doorman struct {
	mu   sync.Mutex
	list AllowList
	shut bool
	// inside holds connections weakly, since their protocols own them and do not say when they close.
	inside []visitor
}

type visitor struct {
	conn weak.Pointer[tls.Conn]
	pass Pass
}

// List returns the latest list.
func (d *Doorman) List() AllowList {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.list
}

// Learn takes a list if it is later, and closes the connections of the placers that it leaves out.
func (d *Doorman) Learn(list AllowList) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if list.Version <= d.list.Version {
		return
	}
	d.list = list
	for _, v := range d.inside {
		if conn := v.conn.Value(); conn != nil && !list.admits(v.pass) {
			_ = conn.NetConn().Close() // It may be closed already.
		}
	}
}

// SetShut keeps every placer out, or ends that. It is for a server that may have lost a list.
func (d *Doorman) SetShut(shut bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shut = shut
}

// IsShut returns what SetShut was last given.
func (d *Doorman) IsShut() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.shut
}

func (d *Doorman) admit(conn *tls.Conn, pass Pass) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.shut && pass != ownPass {
		return errors.New("this ledger has yet to learn which placers to admit")
	}
	if !d.list.admits(pass) {
		return ErrTokenRefused
	}
	d.inside = slices.DeleteFunc(d.inside, func(v visitor) bool { return v.conn.Value() == nil })
	d.inside = append(d.inside, visitor{weak.Make(conn), pass})
	return nil
}
