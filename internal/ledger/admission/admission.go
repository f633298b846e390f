// Package admission tells a ledger which placers to admit.
//
// Placers are accounts in the directory, but must also start while that has no leader or no store, or nobody could be told why.
// So each ledger keeps the latest list on its disk. A change is acknowledged only once most of the directory's ledgers
// keep it, and a certificate is given only once most of them have been asked. One ledger is in both majorities.
// That one may have lost its disk since. So a ledger with no list counts only once the directory has given it one.
package admission

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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
	// Derive makes a token's badge, under the cluster secret.
	Derive func(purpose string) [32]byte
	// Saved is the list that Save last put on the disk.
	Saved pki.AllowList
	Save  func(pki.AllowList) error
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

// New returns a keeper that starts from the saved list.
func New(config Config) *Keeper {
	k := &Keeper{config: config, saved: config.Saved.Version}
	k.Learn(config.Saved)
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
}

// ask learns from the directory's ledgers until most of them have answered with a list, or none is left that could have a later one.
// With news, it tells every ledger and waits for each, and only those count that keep the news.
func (k *Keeper) ask(ctx context.Context, news pki.AllowList) error {
	ctx, cancel := context.WithTimeout(ctx, compareWithin)
	defer cancel()
	l, telling := k.config.Layout(), news.Version > 0
	members := l.Members(layout.Directory)
	asked := members
	if telling {
		asked = l.Nodes
	}
	body, counts := must.Get(json.Marshal(message{Kept: k.List().Version, List: news})), make(chan bool, len(asked))
	var answers atomic.Int64
	for _, ledger := range asked {
		go func() {
			version, answered := k.compare(ctx, ledger, body)
			if answered {
				answers.Add(1)
			}
			counts <- version >= max(1, news.Version) && slices.Contains(members, ledger)
		}()
	}
	kept, needed := 0, len(members)/2+1
	for waiting := len(asked); waiting > 0 && (telling || kept < needed) && ctx.Err() == nil; waiting-- {
		select {
		case counted := <-counts:
			if counted {
				kept++
			}
		case <-ctx.Done(): // This ledger's own disk may hang.
		}
	}
	if allHeard := !telling && kept > 0 && answers.Load() == int64(len(asked)); kept < needed && !allHeard {
		return fmt.Errorf("%d of the directory's ledgers must answer with the list of placers, and %d did: see `capline cluster status --config`", needed, kept)
	}
	return nil
}

// compare returns the version that a ledger keeps, which is zero if it has none or does not answer.
func (k *Keeper) compare(ctx context.Context, ledger layout.Node, body []byte) (version uint64, answered bool) {
	var err error
	if ledger.ID == k.config.Node {
		body, err = k.Serve(ctx, body)
	} else {
		body, err = k.config.Post(ctx, ledger.Addr, Path, body)
	}
	var answer message
	if err != nil || json.Unmarshal(body, &answer) != nil {
		return 0, false
	}
	k.Learn(answer.List)
	return answer.Kept, true
}

// Serve answers another ledger's message, once this one's disk has the list that it tells of.
func (k *Keeper) Serve(_ context.Context, body []byte) ([]byte, error) {
	var asked message
	if err := json.Unmarshal(body, &asked); err != nil {
		return nil, err
	}
	own := k.replicaList()
	k.Learn(asked.List)
	k.Learn(own)
	list, err := k.save(asked.List.Version > 0 || own.Version > 0)
	if err != nil {
		return nil, err
	}
	answer := message{Kept: list.Version}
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
	list := pki.AllowList{Version: version}
	for _, token := range tokens {
		list.Badges = append(list.Badges, k.badgeOf(token))
	}
	return list
}

// badgeOf is keyed, since every volunteer sees certificates, and an operator may have chosen a token that can be guessed.
func (k *Keeper) badgeOf(token ident.Hash) ident.Hash {
	return k.config.Derive("badge of the placer " + token.String())
}
