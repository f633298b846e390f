package mesh

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"capline/internal/proto/layout"
)

// Paths that a group's leader serves.
const (
	LayoutPath = "/v1/node/layout"
	// SnapshotPath is followed by a group's number.
	SnapshotPath = "/v1/node/snapshot/"
)

// Paths that any replica serves, for a group that a rollback keeps from having a leader. Each is followed by the group's number.
const (
	// LogReachPath gives a replica.Reach.
	LogReachPath = "/v1/node/log-reach/"
	// StrandedPath gives what replica.ReadWhole reads.
	StrandedPath = "/v1/node/stranded/"
)

const writeTimeout = 15 * time.Second

// ErrConflict reports that the layout changed between a read and a write.
var ErrConflict = errors.New("the cluster's layout changed meanwhile: see `capline cluster status`, and try again")

// ErrNoRoom begins the refusal of a layout that would overfill a ledger.
var ErrNoRoom = errors.New("the ledgers lack the memory for this change")

// ErrNoQuorum begins the refusal of a layout that takes a ledger out of a group which cannot change its members.
var ErrNoQuorum = errors.New("nothing was changed, since the ledger's replicas could not move")

// ReadLayout returns the directory's layout, with every change that was committed before the call.
func (m *Mesh) ReadLayout(ctx context.Context) (layout.Layout, error) {
	return m.exchangeLayout(ctx, nil)
}

// WriteLayout commits next, if it directly follows the directory's layout.
func (m *Mesh) WriteLayout(ctx context.Context, next layout.Layout) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	body, err := json.Marshal(next)
	if err != nil {
		return err
	}
	current, err := m.exchangeLayout(ctx, body)
	if refusal, remote := errors.AsType[RemoteError](err); remote {
		for _, kind := range []error{ErrNoRoom, ErrNoQuorum} {
			if details, is := strings.CutPrefix(string(refusal), kind.Error()); is {
				return fmt.Errorf("%w%s", kind, details)
			}
		}
	}
	if err == nil && !reflect.DeepEqual(current, next) {
		return ErrConflict
	}
	return err
}

func (m *Mesh) exchangeLayout(ctx context.Context, body []byte) (current layout.Layout, err error) {
	reply, err := m.Post(ctx, layout.Directory, LayoutPath, body)
	if err == nil {
		err = json.Unmarshal(reply, &current)
	}
	if err == nil {
		m.Learn(current)
	}
	return current, err
}
