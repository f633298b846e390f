package escrow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const (
	// Each sampleEvery the store is asked for at most three copies' blobs, whatever their number.
	sampleEvery = 5 * time.Second
	// Each settleEvery the ledgers compare their copies. While some may be missing, the gaps double from settleSoon up to sampleEvery.
	settleEvery, settleSoon = 30 * time.Second, 100 * time.Millisecond
	// askWithin bounds a call of Config.Unwanted, and a sample.
	askWithin = 10 * time.Second
	// So many copies are tended at once, and as many again that are large, which thus keep no small one waiting.
	atOnce, large = 4, 16 << 20
	// A small blob costs little more to read than to ask for, so a check bySize reads it too.
	small = 2 << 20
	// A tiny one is read at each sample.
	tiny = 64 << 10
)

// A check is how a copy is to be compared with the store.
type check uint8

const (
	notAtAll check = iota
	bySize
	byDigest
)

// A tender is the state of Run.
type tender struct {
	*Store
	tasks sync.WaitGroup
	// lastNewest is the key of the newest copy at the last sample that found all its blobs.
	lastNewest string
	// suspected is when every copy was last made due.
	suspected time.Time
	// settled is when the copies were last compared, among which ledgers, and gap how long that lasts.
	settled time.Time
	among   []layout.Node
	gap     time.Duration
	// asked is when the others were last asked to refill.
	asked time.Time
	// verified is set once the copies that were on the disk at the start have been read through.
	verified atomic.Bool
	// lanes are for small copies and for large ones.
	lanes map[bool]*semaphore.Weighted
}

// Run tends this ledger's copies until ctx ends, after which the Store asks no other ledger anything.
func (s *Store) Run(ctx context.Context) {
	t := &tender{Store: s, lanes: map[bool]*semaphore.Weighted{false: semaphore.NewWeighted(atOnce), true: semaphore.NewWeighted(atOnce)}}
	defer s.Close()
	defer t.tasks.Wait()
	if found := s.own(); len(found) > 0 {
		t.tasks.Go(func() { t.verify(ctx, found) })
	} else {
		t.verified.Store(true)
	}
	t.tasks.Go(func() { s.ask(ctx, refill, everything) }) // The others may be waiting to hear of this one's copies.
	for ctx.Err() == nil {
		if s.hurried.Swap(false) || time.Since(t.settled) >= t.gap || !slices.Equal(s.config.Ledgers(), t.among) {
			t.settle(ctx)
		}
		t.checkDue(ctx)
		beat := time.Now().Add(sleep.ToBeat(sampleEvery))
		select {
		case <-ctx.Done():
		case <-s.wake:
		case <-time.After(min(time.Until(beat), time.Until(t.settled.Add(t.gap)))):
		}
		if !time.Now().Before(beat) {
			t.sample(ctx)
			t.shelf.retryDisk(ctx)
		}
	}
}

// Close ends the questions that nobody waits for. Run calls it.
func (s *Store) Close() {
	s.close()
	s.config.Client.CloseIdleConnections()
}

// verify reads copies to their ends, which removes those that are damaged.
func (t *tender) verify(ctx context.Context, own []holding) {
	for _, h := range own {
		if body, err := t.shelf.open(ctx, h.Key); err == nil {
			_, _ = io.Copy(io.Discard, body)
			_ = body.Close()
		}
	}
	t.verified.Store(true)
	t.hurry()
}

func (s *Store) hurry() {
	s.hurried.Store(true)
	s.nudge()
}

func (s *Store) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *Store) own() (held []holding) {
	s.shelf.each(everything, func(it *item) { held = append(held, it.holding()) })
	return held
}

// sample finds a loss early. What a store loses is its last writes, so the copy that was newest at that moment shows it.
// Later writes may have followed, so it tries the one that is newest now, and the one that was when the store last answered.
// A reader or the other holder may have had that copy written back first, so a renewal shows a loss too. It repeats
// for as long as writing back takes, and so counts once in settleEvery.
func (t *tender) sample(ctx context.Context) {
	own := slices.DeleteFunc(t.own(), holding.isIntent)
	if len(own) == 0 {
		return
	}
	newest := slices.MinFunc(own, func(a, b holding) int { return cmp.Or(cmp.Compare(a.Age, b.Age), cmp.Compare(a.Key, b.Key)) })
	sampled := []string{newest.Key, t.lastNewest, own[rand.N(len(own))].Key}
	var failures error
	for _, h := range own {
		if slices.Contains(sampled, h.Key) {
			failures = errors.Join(failures, t.checkCheaply(ctx, h.label))
		}
	}
	if time.Since(t.suspected) >= settleEvery && t.renewed.Swap(false) || errors.Is(failures, errLost) {
		t.suspected = time.Now()
		t.shelf.each(everything, func(it *item) { it.due = max(it.due, bySize) })
	} else if failures == nil {
		t.lastNewest = newest.Key
	}
}

// checkCheaply reads a tiny blob, since a power cut may keep a blob's size and leave zeros.
func (t *tender) checkCheaply(ctx context.Context, l label) error {
	if l.Size > tiny {
		return t.checkSize(ctx, l)
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	return t.checkDigest(ctx, l)
}

// start runs work on a copy, unless other work is running on it. A removal of the copy ends the work.
func (t *tender) start(ctx context.Context, it *item, work func(context.Context, label)) {
	if it.stop != nil {
		return
	}
	ctx, stop := context.WithCancel(ctx)
	it.stop = stop
	l, lane := it.label, t.lanes[it.Size > large]
	t.tasks.Go(func() {
		defer stop()
		if lane.Acquire(ctx, 1) == nil {
			work(ctx, l)
			lane.Release(1)
		}
		t.shelf.mu.Lock()
		defer t.shelf.mu.Unlock()
		it.stop = nil
	})
}

func (t *tender) checkDue(ctx context.Context) {
	t.shelf.each(everything, func(it *item) {
		if how := it.due; how != notAtAll && it.stop == nil {
			it.due = notAtAll
			t.start(ctx, it, func(ctx context.Context, l label) { t.mend(ctx, l, how) })
		}
	})
}

// settle compares this ledger's copies with the others', and says when to do that again.
func (t *tender) settle(ctx context.Context) {
	t.among = t.config.Ledgers()
	own, err := t.removeUnwanted(ctx)
	again := err != nil // The status tells of a directory that does not answer.
	if last := t.counted.Load(); len(own) > 0 || !last.complete || len(last.short) > 0 {
		verified, found := t.verified.Load(), t.poll(ctx, census, everything)
		if err == nil {
			t.tendEach(ctx, own, t.elsewhere(found.held))
		}
		again = verified && t.recount(found) || again
		// Only the passing of a gap asks the others, or ledgers would hurry each other without end.
		if t.counted.Load().lasting > 0 && time.Since(t.asked) >= t.gap {
			t.asked = time.Now()
			t.ask(ctx, refill, everything)
		}
	}
	t.settled = time.Now()
	switch {
	case !again:
		t.gap = settleEvery
	case t.gap == 0 || t.gap == settleEvery:
		t.gap = settleSoon
	default:
		t.gap = min(2*t.gap, sampleEvery)
	}
}

// tendEach gives the copies whose time is up their last check, and passes on those that have too few holders.
// It carries out the intents that have outlasted a call.
func (t *tender) tendEach(ctx context.Context, own []holding, elsewhere map[string][]holding) {
	var young []string
	for _, h := range own {
		if h.Age < Hold {
			young = append(young, h.Key)
		}
	}
	t.reopen(ctx, young...)
	for _, h := range own {
		others := elsewhere[h.Key]
		t.shelf.each(scope(h.Key), func(it *item) {
			switch {
			case h.isIntent() && h.Age >= askWithin:
				it.due = max(it.due, bySize)
			case h.Age >= Hold && !slices.ContainsFunc(others, func(other holding) bool { return other.Age < Hold }):
				t.start(ctx, it, t.finish)
			case t.isShort(others):
				t.start(ctx, it, func(ctx context.Context, l label) {
					// The last round's transfer may have ended since the census. If this one fails, the next round tries again.
					_ = t.passOn(ctx, l, t.elsewhere(t.ask(ctx, census, scope(l.Key)))[l.Key])
				})
			}
		})
	}
}

// removeUnwanted returns the copies that it has asked about, and that stay.
func (s *Store) removeUnwanted(ctx context.Context) ([]holding, error) {
	own := s.own()
	keys := make([]string, len(own))
	for i, h := range own {
		keys[i] = h.Key
	}
	unwanted, err := s.unwanted(ctx, keys...)
	for key := range unwanted {
		s.answer(question{Verb: drop, Scope: scope(key)})
	}
	return slices.DeleteFunc(own, func(h holding) bool { return unwanted[h.Key] }), err
}

func (s *Store) unwanted(ctx context.Context, keys ...string) (map[string]bool, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	keys, err := s.config.Unwanted(ctx, keys)
	if err != nil {
		return nil, err
	}
	unwanted := map[string]bool{}
	for _, key := range keys {
		unwanted[key] = true
	}
	return unwanted, nil
}

// elsewhere returns the other ledgers' copies, by key.
func (s *Store) elsewhere(held []holding) map[string][]holding {
	elsewhere := map[string][]holding{}
	for _, h := range held {
		if h.holder.ID != s.config.Node {
			elsewhere[h.Key] = append(elsewhere[h.Key], h)
		}
	}
	return elsewhere
}

// staying lists the ledgers that have a copy and are not leaving, among this one and the others.
func (s *Store) staying(others []holding) []layout.Node {
	self, _ := s.ledgers()
	return slices.DeleteFunc(append(holders(others), self), func(node layout.Node) bool { return node.Leaving })
}

func (s *Store) isShort(others []holding) bool { return !s.suffice(s.staying(others)) }

// passOn gives a copy to as many more ledgers that stay as it needs.
func (s *Store) passOn(ctx context.Context, l label, others []holding) error {
	_, err := s.spread(ctx, l, func() (io.ReadCloser, error) { return s.shelf.open(ctx, l.Key) }, s.staying(others), stays)
	return err
}

// HandOver is for a ledger that has been removed. It returns nil once enough ledgers that stay have each of its copies.
// It then removes its own, which no deletion would reach.
func (s *Store) HandOver(ctx context.Context) error {
	done := map[string]bool{}
	for own := s.own(); len(own) > 0; {
		if err := s.handOver(ctx, own); err != nil {
			return err
		}
		for _, h := range own {
			done[h.Key] = true
		}
		own = slices.DeleteFunc(s.own(), func(h holding) bool { return done[h.Key] }) // More may have come meanwhile.
	}
	return nil
}

func (s *Store) handOver(ctx context.Context, own []holding) error {
	elsewhere := s.elsewhere(s.ask(ctx, census, everything))
	for _, h := range own {
		if err := s.passOn(ctx, h.label, elsewhere[h.Key]); err != nil {
			return err
		}
	}
	for _, h := range own {
		s.answer(question{Verb: drop, Scope: scope(h.Key)})
	}
	return nil
}

// finish lets every ledger remove a copy whose time is up, if the store has the blob.
func (s *Store) finish(ctx context.Context, l label) {
	if s.mend(ctx, l, byDigest) {
		s.ask(context.WithoutCancel(ctx), release, scope(l.Key))
	}
}

// mend reports whether the store has a blob. If not, it writes the copy back, or leaves that for the next round.
func (s *Store) mend(ctx context.Context, l label, how check) (found bool) {
	if l.isIntent() {
		_ = s.carryOut(ctx, l) // While the intent stays, each round tries again.
		return false
	}
	err := errLost
	if how == bySize {
		err = s.checkSize(ctx, l)
	}
	if errors.Is(err, errLost) || err == nil && l.Size <= small {
		err = s.checkDigest(ctx, l)
	}
	found = err == nil
	var failure error
	if errors.Is(err, errLost) {
		failure = s.writeBack(ctx, l)
		err = failure
	}
	s.shelf.each(scope(l.Key), func(it *item) {
		it.failure = failure
		if err != nil {
			it.due = max(it.due, how)
		}
	})
	return found
}

var errLost = errors.New("the blob store does not give the blob whole")

func (s *Store) checkSize(ctx context.Context, l label) error {
	return headway.Await(ctx, askWithin, func(ctx context.Context) error {
		info, err := s.Store.Stat(ctx, l.Key)
		if errors.Is(err, blob.ErrNotFound) || err == nil && info.Size != l.Size {
			return errLost
		}
		return err
	})
}

// checkDigest takes a read that fails for a loss, since a store that has kept a blob's name and not its bytes fails it for ever.
// The store must then answer for another name, or a ledger that cannot reach it would renew every holder's copy without end.
func (s *Store) checkDigest(ctx context.Context, l label) error {
	err := headway.Await(ctx, patience, func(ctx context.Context) error {
		stored, err := s.storedDigest(ctx, l.Key)
		if err != nil || stored == l.Digest {
			return err
		}
		// The key may have been put twice. Its holders must not take turns to write their own.
		if slices.ContainsFunc(s.ask(ctx, census, scope(l.Key)), func(h holding) bool { return h.Digest == stored }) {
			return nil
		}
		return errLost
	})
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errLost) || errors.Is(err, blob.ErrNotFound):
		return errLost
	}
	return cmp.Or(s.checkSize(ctx, label{Key: path.Dir(l.Key) + "/none"}), errLost)
}

func (s *Store) storedDigest(ctx context.Context, key string) (ident.Hash, error) {
	body, err := s.Store.Get(ctx, key)
	if err != nil {
		return ident.Hash{}, err
	}
	defer func() { _ = body.Close() }()
	return digestOf(body)
}

// writeBack asks whether the blob is wanted both before and after, since a deletion may pass the write.
func (s *Store) writeBack(ctx context.Context, l label) error {
	if unwanted, err := s.unwanted(ctx, l.Key); err != nil || unwanted[l.Key] {
		return err
	}
	renewAll := func() { s.ask(context.WithoutCancel(ctx), renew, scope(l.Key)) }
	renewAll() // So that no other holder takes this write for one that has lasted.
	err := headway.Await(ctx, patience, func(ctx context.Context) error {
		body, err := s.shelf.open(headway.Listen(ctx, throttled(renewAll)), l.Key)
		if err != nil {
			return err
		}
		defer func() { _ = body.Close() }()
		return s.Store.Put(ctx, l.Key, body, l.Size)
	})
	renewAll()
	if err != nil {
		return err
	}
	s.config.Logger.Warn("the blob store had lost a blob that it confirmed, which has been written again from a ledger's copy", "blob", l.Key)
	unwanted, err := s.unwanted(ctx, l.Key)
	if unwanted[l.Key] {
		return s.Store.Delete(ctx, l.Key)
	}
	return err
}

// throttled returns a function that calls f if settleEvery has passed since it last did.
func throttled(f func()) func() {
	due := time.NewTicker(settleEvery)
	return func() {
		select {
		case <-due.C:
			f()
		default:
		}
	}
}

// Problem names a blob that the store has lost and does not take again. It is empty while there is none.
func (s *Store) Problem() (problem string) {
	s.shelf.each(everything, func(it *item) {
		if it.failure != nil {
			problem = max(problem, fmt.Sprintf("it has lost %s, and a ledger's copy cannot be written back yet: %v", it.Key, it.failure))
		}
	})
	return problem
}
