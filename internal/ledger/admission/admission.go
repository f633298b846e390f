// Package admission tells a ledger which placers to admit.
//
// Placers are accounts in the directory, but must also start while that has no leader or no store, or nobody could be told why.
// So each ledger keeps the latest list on its disk. A change is acknowledged only once most of the directory's ledgers
// keep it, and a certificate is given only once most of them have been asked. One ledger is in both majorities.
// That one may have lost its disk since. So a ledger with no list counts only once the directory has given it one.
// The majorities are of the directory's present voters. The layout is only a goal, and may name a host that is not installed yet.
package admission

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// Path is where a ledger serves Keeper.Serve to the others.
const Path = "/v1/node/allowed-placers"

const firstCompareEvery, compareEvery, compareWithin = 200 * time.Millisecond, 2 * time.Second, 2 * time.Second

// Config is what a Keeper needs of its ledger.
type Config struct {
	Node   layout.NodeID
	Layout func() layout.Layout
	// Post calls another ledger.
	Post func(ctx context.Context, addr, path string, body []byte) ([]byte, error)
	// Replica gives directory.State.PlacerTokens, or zero on a ledger that does not hold the directory.
	Replica func() (version uint64, tokens []ident.Hash)
	// Seat describes its replica of the directory, and is zero if it has none.
	Seat func() Seat
	// Derive makes a token's badge, under the cluster secret.
	Derive func(purpose string) [32]byte
	// Rotations counts the secrets before that.
	Rotations uint32
	// Saved is the list that Save last put on the disk.
	Saved pki.AllowList
	Save  func(pki.AllowList) error
}

// A Seat is what a replica of the directory knows of who votes in that.
type Seat struct {
	// Voters are those as of the entry at Index.
	Index  uint64          `json:"index"`
	Voters []layout.NodeID `json:"voters"`
	// Sound is false from the loss of its data until it has caught up.
	Sound bool `json:"sound"`
}

// A Keeper keeps one ledger's list.
type Keeper struct {
	pki.Doorman
	config Config
	// asking joins comparisons, since anybody may try a token.
	asking singleflight.Group

	saving sync.Mutex
	saved  uint64
}

// New returns a keeper that starts from the saved list. Without one, it admits no placer until it has asked the others.
func New(config Config) *Keeper {
	k := &Keeper{config: config, saved: config.Saved.Version}
	k.Learn(config.Saved)
	k.SetShut(config.Saved.Version == 0)
	return k
}

// Run keeps the list current on a ledger that missed a change, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	// The disk may be old or empty, so the first comparison cannot wait.
	for k.catchUp(ctx) != nil && sleep.For(ctx, firstCompareEvery) {
	}
	for sleep.For(ctx, compareEvery) {
		_ = k.catchUp(ctx) // The status names ledgers that do not answer.
	}
}

// PassFor is for pki.Authority.PlacerHandler.
func (k *Keeper) PassFor(ctx context.Context, token string) (pki.Pass, error) {
	if err := k.catchUp(ctx); err != nil {
		return pki.Pass{}, err
	}
	list, badge := k.List(), k.badgeOf(api.HashPlacerToken(token))
	if list.Rotations < k.config.Rotations {
		return pki.Pass{}, errors.New("the directory has yet to replace the placers' tokens, after the rotation of the secret: see `capline cluster status --config`")
	}
	if !slices.Contains(list.Badges, badge) {
		return pki.Pass{}, pki.ErrTokenRefused
	}
	return pki.Pass{Badge: badge, Version: list.Version}, nil
}

// Publish is for the directory's leader. It gives its list to every ledger that answers, and fails unless most of the directory's keep it.
func (k *Keeper) Publish(ctx context.Context) error {
	list := k.replicaList()
	if err := k.ask(ctx, list); err != nil {
		return err
	}
	if known, own := k.List(), k.replicaList(); known.Version >= own.Version && !slices.Equal(known.Badges, own.Badges) {
		return errors.New("the ledgers keep a later list of placers than the directory has, so that was rolled back: restore the cluster")
	}
	return nil
}

// catchUp returns nil once the list has every change that had been acknowledged.
func (k *Keeper) catchUp(ctx context.Context) error {
	_, err, _ := k.asking.Do("", func() (any, error) { return nil, k.ask(ctx, pki.AllowList{}) })
	return err
}

// A message goes each way in a comparison. Kept is the sender's version, and List is empty unless the receiver may lack it.
type message struct {
	Kept uint64        `json:"kept"`
	List pki.AllowList `json:"list,omitzero"`
	// Seat is only in an answer.
	Seat Seat `json:"seat,omitzero"`
}

// A poll is the answers to one question so far.
type poll struct {
	answers map[layout.NodeID]message
	// latest has the newest voters that an answer names.
	latest Seat
}

func (p poll) needed() int { return len(p.latest.Voters)/2 + 1 }

func (p poll) count(counts func(message) bool) (voters int) {
	for _, voter := range p.latest.Voters {
		if answer, answered := p.answers[voter]; answered && counts(answer) {
			voters++
		}
	}
	return voters
}

// ask learns from the ledgers until most of the directory's voters have answered with a list, or none is left that could have a later one.
// With news, it waits for each ledger, and only those count that keep the news.
func (k *Keeper) ask(ctx context.Context, news pki.AllowList) error {
	telling := news.Version > 0
	keeps := func(m message) bool { return m.Kept >= max(1, news.Version) }
	p := k.gather(ctx, news, func(p poll) bool { return !telling && p.count(keeps) >= p.needed() })
	kept, allHeard := p.count(keeps), !telling && p.count(func(message) bool { return true }) == len(p.latest.Voters)
	// Restored ledgers have no list until their directory opens, and only a placer can tell callers why they must wait.
	if kept >= p.needed() || allHeard || p.count(func(m message) bool { return m.Seat.Sound }) >= p.needed() {
		k.SetShut(false)
	}
	if kept < p.needed() && (!allHeard || kept == 0) {
		return fmt.Errorf("%d of the directory's ledgers must answer with the list of placers, and %d did: see `capline cluster status --config`", p.needed(), kept)
	}
	return nil
}

// gather asks every ledger, since only their answers say who the voters are.
func (k *Keeper) gather(ctx context.Context, news pki.AllowList, enough func(poll) bool) poll {
	// An answer that is no longer needed is still read, or its connection would have to be made again.
	ctx, cancel := context.WithTimeout(ctx, compareWithin)
	var asking sync.WaitGroup
	defer func() { go func() { asking.Wait(); cancel() }() }()
	type reply struct {
		from layout.NodeID
		message
		err error
	}
	l := k.config.Layout()
	body, replies := must.Get(json.Marshal(message{Kept: k.List().Version, List: news})), make(chan reply, len(l.Nodes))
	for _, ledger := range l.Nodes {
		asking.Go(func() {
			answer, err := k.compare(ctx, ledger, body)
			replies <- reply{ledger.ID, answer, err}
		})
	}
	p := poll{map[layout.NodeID]message{}, Seat{Voters: l.Groups[layout.Directory].Members}}
	for waiting := len(l.Nodes); waiting > 0 && !enough(p) && ctx.Err() == nil; waiting-- {
		select {
		case r := <-replies:
			if r.err == nil {
				p.answers[r.from] = r.message
			}
			if r.Seat.Index > p.latest.Index {
				p.latest = r.Seat
			}
		case <-ctx.Done(): // This ledger's own disk may hang.
		}
	}
	return p
}

func (k *Keeper) compare(ctx context.Context, ledger layout.Node, body []byte) (answer message, err error) {
	if ledger.ID == k.config.Node {
		body, err = k.Serve(ctx, body)
	} else {
		body, err = k.config.Post(ctx, ledger.Addr, Path, body)
	}
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	if err != nil {
		return message{}, err
	}
	k.Learn(answer.List)
	return answer, nil
}

// Serve answers another ledger's message, once this one's disk has the list that it tells of.
func (k *Keeper) Serve(_ context.Context, body []byte) ([]byte, error) {
	var asked message
	if err := json.Unmarshal(body, &asked); err != nil {
		return nil, err
	}
	var own pki.AllowList
	seat := k.config.Seat()
	if seat.Sound {
		own = k.replicaList()
	}
	k.Learn(asked.List)
	k.Learn(own)
	list, err := k.save(asked.List.Version > 0 || own.Version > 0)
	if err != nil {
		return nil, err
	}
	answer := message{Kept: list.Version, Seat: seat}
	if list.Version > asked.Kept {
		answer.List = list
	}
	return json.Marshal(answer)
}

// save returns the list that the disk has. The first must come from the directory, by its leader or its log.
func (k *Keeper) save(fromDirectory bool) (pki.AllowList, error) {
	k.saving.Lock()
	defer k.saving.Unlock()
	if k.saved == 0 && !fromDirectory {
		return pki.AllowList{}, nil
	}
	list := k.List()
	if list.Version > k.saved {
		if err := k.config.Save(list); err != nil {
			return list, err
		}
		k.saved = list.Version
	}
	return list, nil
}

func (k *Keeper) replicaList() pki.AllowList {
	version, tokens := k.config.Replica()
	list := pki.AllowList{Version: version, Rotations: k.config.Rotations}
	for _, token := range tokens {
		list.Badges = append(list.Badges, k.badgeOf(token))
	}
	return list
}

// badgeOf is keyed, since every volunteer sees certificates, and an operator may have chosen a token that can be guessed.
func (k *Keeper) badgeOf(token ident.Hash) ident.Hash {
	return k.config.Derive("badge of the placer " + token.String())
}
