package setup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica"
	"capline/internal/proto/layout"
)

// A host is shut out for good only if others have all that it confirmed, and that can be known only once it confirms no more.
// So a takeover has two steps. Its claim on a number's next generation holds the old host back, and its verdict then makes or
// withdraws all its claims at once. The blob store takes each of those once, and they are never removed.
// Anybody may withdraw a claim that has no verdict yet, so a new host that dies halfway wedges nothing.

const claimFormat = "capline-move/1"

// claimPatience is how long others leave a claim undecided. Safety does not rest on it.
const claimPatience = 15 * time.Second

var errUndecided = errors.New("another host has begun to take this ledger's number over")

type claim struct {
	Format string `json:"format"`
	// ID names the takeover, and so its verdict.
	ID string `json:"id"`
	// Host is where one number goes. It is zero if a Resumption takes over from every host.
	Host layout.Node `json:"host,omitzero"`
}

func (c claim) resumes() bool { return c.Host == layout.Node{} }

type verdict struct {
	Format string `json:"format"`
	Made   bool   `json:"made"`
}

// claims are those of one incarnation.
type claims struct {
	*Store
	prefix string
}

func (c LedgerConfig) claims(s *Store) claims {
	return claims{s, s.key("moves/" + c.Incarnation.String())}
}

// A seat is one generation of one number.
type seat struct {
	node       layout.NodeID
	generation uint32
}

// A standing is a seat's one claim that has not been withdrawn. With no ID, the seat is free, and key takes the next claim.
type standing struct {
	claim
	made bool
	key  string
}

func (s standing) undecided() bool { return s.ID != "" && !s.made }

func (c claims) look(ctx context.Context, at seat) (standing, error) {
	for turn := 0; ; turn++ {
		s := standing{key: fmt.Sprintf("%s-%d-%d-%d", c.prefix, at.node, at.generation, turn)}
		if found, err := c.read(ctx, s.key, &s.claim); !found || err != nil {
			return s, err
		}
		made, decided, err := c.verdict(ctx, s.ID)
		s.made = made
		if made || !decided || err != nil {
			return s, err
		}
	}
}

// take returns the claim that has a seat: one that is made, or else the caller's, which it offers if the seat is free.
// The caller's may be from an earlier try, under another ID.
func (c claims) take(ctx context.Context, at seat, own claim) (standing, error) {
	for {
		s, err := c.look(ctx, at)
		switch {
		case err != nil || s.made || s.ID == own.ID || s.Host == own.Host && !own.resumes():
			return s, err
		case s.undecided():
			err = c.outwait(ctx, s.ID)
		default:
			err = c.Create(ctx, s.key, must.Get(json.Marshal(own)))
			if err == nil { // Another look would pass over it for ever, if the takeover has been withdrawn already.
				return standing{claim: own}, nil
			}
		}
		if err != nil && !errors.Is(err, blob.ErrExists) {
			return s, err
		}
	}
}

// outwait returns nil once another's takeover has a verdict, which it gives if that takes too long.
func (c claims) outwait(ctx context.Context, id string) error {
	if since, _ := c.undecided.LoadOrStore(id, time.Now()); time.Since(since.(time.Time)) < claimPatience {
		return errUndecided
	}
	_, err := c.decide(ctx, id, false)
	return err
}

// decide offers a verdict, and returns the first that was ever offered.
func (c claims) decide(ctx context.Context, id string, offered bool) (made bool, _ error) {
	if err := c.Create(ctx, c.verdictKey(id), must.Get(json.Marshal(verdict{claimFormat, offered}))); !errors.Is(err, blob.ErrExists) {
		return offered && err == nil, err
	}
	made, _, err := c.verdict(ctx, id)
	return made, err
}

func (c claims) verdictKey(id string) string { return c.prefix + "-verdict-" + id }

func (c claims) verdict(ctx context.Context, id string) (made, decided bool, err error) {
	var v verdict
	decided, err = c.read(ctx, c.verdictKey(id), &v)
	return v.Made, decided, err
}

// read calls a blob absent without proof that the store is the cluster's. Its callers have just read a mark, or go on to write.
func (c claims) read(ctx context.Context, key string, into any) (found bool, _ error) {
	body, err := c.bare.Get(ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = body.Close() }()
	text, err := io.ReadAll(io.LimitReader(body, maxSignpost))
	if err = cmp.Or(err, decode(text, claimFormat, into)); err != nil {
		return false, fmt.Errorf("cannot read %s (%w): if it is damaged, put back a sound copy. "+
			"Remove it only once the hosts that it shut out are destroyed, since they could then start", key, err)
	}
	return true, nil
}

// CheckUnmoved returns replica.ErrMoved if the store has a later generation than this host's, and another error while one is claimed.
func (c LedgerConfig) CheckUnmoved(ctx context.Context, s *Store) error {
	return c.CheckUnclaimed(ctx, s, c.Node, c.Generation())
}

// CheckUnclaimed is CheckUnmoved for any host of the cluster.
func (c LedgerConfig) CheckUnclaimed(ctx context.Context, s *Store, node layout.NodeID, generation uint32) error {
	for claims := c.claims(s); ; {
		switch next, err := claims.look(ctx, seat{node, generation + 1}); {
		case err != nil || next.ID == "":
			return err
		case next.made:
			return replica.ErrMoved
		default:
			if err := claims.outwait(ctx, next.ID); err != nil {
				return err
			}
		}
	}
}
