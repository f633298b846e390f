package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/proto/layout"
)

const (
	storeTrialPath = "/v1/node/try-store"

	// A call is made of many requests in a row, and runs out of time if each takes much over slowRequest.
	slowRequest = 250 * time.Millisecond
	// A ledger ails once its best of looksToAil looks in a row took clearlyQuicker times as long as its peers' worst, and for ailsFor after.
	// Single looks would not do, since a store that stalls for all serves any two requests very differently.
	clearlyQuicker, looksToAil, ailsFor = 3, 4, 10 * time.Second
	// If the peers are slow too, the store may be such a one, and it takes longToAil looks.
	longToAil = 8
	// A thin line does well while it is idle, and ails again under a leader's load, and each change of leader starts large results anew.
	// So a ledger that ails again within relapseWithin of its chance to lead then rests, for a time that grows between these.
	relapseWithin, shortestRest, longestRest = 10 * time.Minute, 5 * time.Minute, 4 * time.Hour
	// A store that is bad for all is spared further trials for a while.
	lookEvery, lookAgainAfter = time.Second, 5 * time.Second

	// never is how long a request takes that fails.
	never time.Duration = math.MaxInt64
	// reading stands for a folder in a trial that only reads.
	reading = ""
)

// A trial is a request about a top folder. If it writes, it is padded to so many bytes.
type trial struct {
	Folder string `json:"folder"`
	Bytes  int64  `json:"bytes"`
	// InParts hides a write's size from the store, which then takes it as it does the largest blobs.
	InParts bool `json:"in_parts,omitempty"`
	// Key, if set, is a blob of which it reads as many, or the prefix that it lists.
	Key string `json:"key,omitempty"`
	// Verb, if set, is made in place of a plain write.
	Verb verb `json:"verb,omitempty"`
}

// A verb is a kind of request that a policy or a proxy may fail by itself.
type verb string

const listing, creating verb = "list", "create"

// A wrong MTU, or a proxy's limit, fails only writes from some size on. Trials climb through these, so that the smallest
// which shows the fault is the one that is repeated. onePacket passes any.
// Writes in parts take other requests and rights. A tiny one shows those, though no line is quick enough for the largest.
var trialSizes = []struct {
	// It is tried after a failure of more than above bytes.
	above, bytes int64
	inParts      bool
}{
	{above: blob.MaxWhole, bytes: onePacket, inParts: true},
	{above: onePacket, bytes: 128 << 10},
	{above: 128 << 10, bytes: 2 << 20},
	{above: 2 << 20, bytes: blob.MaxWhole},
	{above: blob.MaxWhole, bytes: largestTrial},
}

const onePacket, largestTrial = 512, blob.MaxWhole + 1

// pageBytes is about the size of a full page of a listing.
const pageBytes = 256 << 10

// A trial that still moves after longestTrial has shown only that its line is thin.
const longestTrial = 30 * time.Second

// patience is how long a caller waits for a trial.
func (t trial) patience() time.Duration {
	if t.Bytes > onePacket {
		return longestTrial + 2*probeTimeout
	}
	return 2 * probeTimeout
}

// time gives probeTimeout or more for a large request only if it stalls or fails, since a sound line may be too thin to carry it in that time.
func (t trial) time(ctx context.Context, request func(context.Context) error) (time.Duration, error) {
	began := time.Now()
	if t.Bytes <= onePacket {
		err := request(ctx)
		return time.Since(began), err
	}
	ctx, cancel := context.WithTimeout(ctx, longestTrial)
	defer cancel()
	moving, stop := headway.Within(ctx, probeTimeout)
	defer stop()
	if err := request(moving); err != nil && time.Since(began) < longestTrial {
		return time.Since(began), err
	}
	return min(time.Since(began), probeTimeout-1), nil
}

// A storeLine finds out whether another ledger has a much better line to the blob store. A ledger's own failures do not
// show that, since a follower writes nothing, and so never fails. So it has the others make the very request that went badly.
type storeLine struct {
	// suspects has the least trial of each verb and top folder in which a request has gone badly, and none well since.
	suspects sync.Map
	// unlisted has the suspects that are listings, and were refused.
	unlisted sync.Map
	// failedBytes has the size of the largest write that has failed in each of them.
	failedBytes sync.Map
	// failedRead is the last blob whose read has failed.
	failedRead atomic.Pointer[string]
	// failedListing has, for each top folder, the last prefix whose listing has failed.
	failedListing sync.Map
	// try and tryPeers time a request, here and at the quickest peer.
	try, tryPeers func(context.Context, trial) time.Duration
	ails          atomic.Bool
	// rests is set while the ledger should be handed no lead that another can keep.
	rests  atomic.Bool
	trying singleflight.Group
	// load may be nil.
	load *storeLoad
	// peersBulk is how long the quickest peer took for the bulkTrial, at bulkAt. They belong to run.
	peersBulk time.Duration
	bulkAt    time.Time
}

func (l *storeLine) suspect(folder string) { l.suspects.Store(trial{Folder: folder}, true) }

func (l *storeLine) suspectVerb(folder, key string, v verb) {
	if v == listing {
		l.failedListing.Store(folder, key)
	}
	l.suspects.Store(trial{Folder: folder, Verb: v}, true)
}

func (l *storeLine) suspectSize(folder string, bytes int64) {
	if bytes == blob.UnknownSize {
		bytes = largestTrial
	}
	if earlier, known := l.failedBytes.LoadOrStore(folder, bytes); known && earlier.(int64) < bytes {
		l.failedBytes.Store(folder, bytes)
	}
}

func (l *storeLine) suspectRead(key string) {
	l.failedRead.Store(&key)
	l.suspectSize(reading, blob.MaxWhole)
	l.suspect(reading)
}

func (l *storeLine) acquit(suspect trial) {
	l.suspects.Delete(suspect)
	l.unlisted.Delete(suspect)
	if suspect.Verb == "" {
		l.failedBytes.Delete(suspect.Folder)
	}
}

// run makes no request while there is no suspect.
func (l *storeLine) run(ctx context.Context) {
	lately := make([]look, longToAil)
	var outdoneAt time.Time
	var rest time.Duration
	for pause := lookEvery; sleep.For(ctx, pause); {
		latest, bytes := l.look(ctx)
		if pause = lookEvery; latest.own > 0 && !latest.outdone() || bytes > 0 && l.ails.Load() {
			pause = lookAgainAfter
		}
		lately = append(lately[1:], latest)
		few := kindest(lately[longToAil-looksToAil:])
		if few.outdone() && (few.peers < slowRequest || few.own == never) || kindest(lately).outdone() {
			if time.Since(outdoneAt) >= rest+relapseWithin {
				rest = 0
			} else if !l.ails.Load() && !l.rests.Load() {
				rest = min(max(4*rest, shortestRest), longestRest)
			}
			outdoneAt = time.Now()
		}
		l.rests.Store(time.Since(outdoneAt) < rest)
		l.ails.Store(time.Since(outdoneAt) < ailsFor)
	}
}

// A look is how long a request took that went badly here, or zero if none did.
type look struct{ own, peers time.Duration }

func (l look) outdone() bool { return l.peers < l.own/clearlyQuicker }

// kindest sets this ledger's best against its peers' worst.
func kindest(looks []look) look {
	all := looks[0]
	for _, l := range looks {
		all = look{min(all.own, l.own), max(all.peers, l.peers)}
	}
	return all
}

// look also returns the size of its last trial.
func (l *storeLine) look(ctx context.Context) (worst look, bytes int64) {
	for key := range l.suspects.Range {
		suspect := key.(trial)
		t, own := l.findBad(ctx, suspect)
		if own == 0 {
			l.acquit(suspect)
		} else if worst, bytes = l.compare(ctx, t, own), t.Bytes; worst.outdone() {
			break
		} else if t.Verb == listing && t.Key == "" && own == never { // Nothing else would tell the status of that.
			l.unlisted.Store(suspect, true)
		} else if !l.ails.Load() { // It is as bad for the others. Only a real request raises the question again.
			l.acquit(suspect)
		}
	}
	return worst, bytes
}

var bulkTrial = trial{Folder: "archives", Bytes: 2 << 20}

const bulkStands = time.Minute

// compare goes by the rate if a request was slow behind this ledger's own large writes. Those would fill an idle peer's line too, unless it is thicker.
func (l *storeLine) compare(ctx context.Context, t trial, own time.Duration) look {
	var loaded time.Duration
	if l.load != nil && t.Bytes == 0 {
		loaded = l.load.leastTime(bulkTrial.Bytes, own)
	}
	if plain := (look{own, l.tryPeers(ctx, t)}); loaded == 0 || !plain.outdone() {
		return plain
	}
	if time.Since(l.bulkAt) >= bulkStands {
		l.peersBulk, l.bulkAt = l.tryPeers(ctx, bulkTrial), time.Now()
	}
	return look{min(loaded, probeTimeout), l.peersBulk}
}

// findBad returns the smallest trial that goes badly here, and its time, or zero. A large one may be slow, as may a verb's, so those must fail or stall.
func (l *storeLine) findBad(ctx context.Context, t trial) (trial, time.Duration) {
	if own := l.try(ctx, t); own >= probeTimeout || own >= slowRequest && t.Verb == "" {
		return t, own
	} else if prefix, known := l.failedListing.Load(t.Folder); known && t.Verb == listing {
		// An empty listing fits in one packet.
		t.Key, t.Bytes = prefix.(string), pageBytes
		if own := l.try(ctx, t); own >= probeTimeout {
			return t, own
		}
	}
	if t.Verb != "" {
		return t, 0
	}
	folder := t.Folder
	if key := l.failedRead.Load(); folder == reading && key != nil {
		t.Key = *key
	}
	failed, known := l.failedBytes.Load(folder)
	for _, size := range trialSizes {
		if !known || failed.(int64) <= size.above {
			continue
		}
		t.Bytes, t.InParts = size.bytes, size.inParts
		if own := l.try(ctx, t); own >= probeTimeout {
			return t, own
		}
	}
	return t, 0
}

func (l *storeLine) problem() string {
	if l.ails.Load() {
		return "requests that another ledger makes with ease fail here, or are very slow, so it leaves the lead to others"
	}
	for range l.unlisted.Range {
		return "it fails listings: check the right s3:ListBucket, and any proxy"
	}
	return ""
}

func (n *node) proveStore(ctx context.Context) error {
	began := time.Now()
	err := n.config.ProveStore(ctx, n.store)
	if time.Since(began) >= slowRequest {
		n.line.suspect(reading)
	}
	return err
}

// tryStore gives probeTimeout for a request that takes longer, and never only for one that fails. So of a store that
// is about that slow for all, no ledger has a much better opinion than another.
func (n *node) tryStore(ctx context.Context, t trial) time.Duration {
	took := n.line.trying.DoChan(fmt.Sprint(t), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), t.patience()+probeTimeout) // Others may share it, and an asker that leaves is no failure.
		defer cancel()
		return n.timeRequest(ctx, t), nil
	})
	select {
	case result := <-took:
		return result.Val.(time.Duration)
	case <-time.After(t.patience()): // A hung mount ignores contexts.
	case <-ctx.Done():
	}
	return probeTimeout
}

func (n *node) timeRequest(ctx context.Context, t trial) time.Duration {
	var took time.Duration
	var err error
	key := fmt.Sprintf("%s/trial-%.16s-%d%s", t.Folder, n.config.Incarnation, n.config.Node, t.Verb)
	switch {
	case t.Verb == listing:
		took, err = t.time(ctx, func(ctx context.Context) error { return tryListing(ctx, n.store, cmp.Or(t.Key, key)) })
	case t.Key != "":
		took, err = t.time(ctx, func(ctx context.Context) error { return tryReading(ctx, n.store.Store, t.Key, t.Bytes) })
	case t.Folder == reading:
		took, err = t.time(ctx, n.store.Check)
	default:
		took, err = t.time(ctx, func(ctx context.Context) error { return tryWriting(ctx, n.store, key, t) })
		// A write that fails may have been carried out. A blob that stays holds only its name, and goes with the next trial.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
		defer cancel()
		if refusal := n.store.Delete(ctx, key); ctx.Err() == nil {
			err = cmp.Or(err, refusal)
		}
	}
	if err != nil && took < probeTimeout {
		return never
	}
	return min(took, probeTimeout)
}

func tryWriting(ctx context.Context, store blob.Store, key string, t trial) error {
	content := key + strings.Repeat(" ", max(0, int(min(t.Bytes, largestTrial))-len(key)))
	size := int64(len(content))
	if t.InParts {
		size = blob.UnknownSize
	}
	if t.Verb != creating {
		return store.Put(ctx, key, strings.NewReader(content), size)
	} else if err := store.Create(ctx, key, []byte(content)); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}

func (n *node) serveStoreTrial(ctx context.Context, body []byte) ([]byte, error) {
	var t trial
	if err := json.Unmarshal(body, &t); err != nil {
		return nil, err
	}
	if n.line.ails.Load() { // It is no better leader, and so ledgers cannot keep each other ailing.
		return json.Marshal(never)
	}
	return json.Marshal(n.tryStore(ctx, t))
}

func (n *node) tryPeersStores(ctx context.Context, t trial) time.Duration {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var mu sync.Mutex
	quickest := never
	n.askPeersAbout(ctx, 2*probeTimeout, storeTrialPath, must.Get(json.Marshal(t)), func(_ layout.NodeID, answer []byte) {
		mu.Lock()
		defer mu.Unlock()
		if took := never; json.Unmarshal(answer, &took) == nil {
			quickest = min(quickest, took)
		}
		if quickest < slowRequest/clearlyQuicker {
			enough()
		}
	})
	return quickest
}
