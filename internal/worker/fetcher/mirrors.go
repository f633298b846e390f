package fetcher

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/pki"
	"capline/internal/proto/spec"
	"capline/internal/worker/datacache"
	"capline/internal/worker/loop"
)

// A mirror is any HTTPS server, and is trusted with nothing: each part is checked, and a placer stands in for it.
// Only a ledger's sealed reply names one, and no redirect is followed, so nobody else can aim a machine at an address.

const (
	// A mirror has stalled unless it sends each mirrorPiece within mirrorPatience.
	mirrorPiece    = 32 << 10
	mirrorPatience = 15 * time.Second
	// mirrorLead is how long a part may be on its way from mirrors before the placer is asked too. That tells a slow mirror from a slow link.
	mirrorLead = 2 * time.Minute
	// A mirror that fails is not asked for the same data for a time that doubles between these.
	shortestMirrorRest, longestMirrorRest = 5 * time.Second, 10 * time.Minute
	// It rests at least so many times as long as its failure took.
	restsPerWait = 10
)

var (
	errMirrorStalled = errors.New("it stopped sending")
	errMirrorOutrun  = errors.New("a placer was quicker")
)

var hostTransport = &http.Transport{
	DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, mirrorPatience) // A dial outlasts its request.
		defer cancel()
		return pki.Client{}.DialTCP(ctx, addr)
	},
	MaxIdleConnsPerHost: datacache.PartsAtOnce, IdleConnTimeout: time.Minute, TLSHandshakeTimeout: mirrorPatience,
	DisableCompression: true, MaxResponseHeaderBytes: 64 << 10,
}

type mirrorRest struct {
	failures int
	until    loop.Moment
}

// SetMirrors takes the list in an exchange.BeatReply.
func (f *Fetcher) SetMirrors(list string) { f.mirrors = list }

// fetchPart writes and checks a part or an index, from the first mirror that has it and else from the placer.
func (f *Fetcher) fetchPart(ctx context.Context, file *dataFile, kind pack.Kind, hash ident.Hash, to datacache.Place) (length int64, _ error) {
	var mirrors []string
	var path string
	f.loop.Change(func() {
		path = pack.MirrorPath(ident.Hash(file.Data.Index), hash)
		for mirror := range strings.FieldsSeq(f.mirrors) {
			if f.loop.Now() >= file.rests[mirror].until {
				mirrors = append(mirrors, mirror)
			}
		}
	})
	place := &sharedPlace{to: to}
	if len(mirrors) == 0 {
		return f.fromPlacer(ctx, file, kind, hash, placersSide{place})
	}
	race, end := context.WithCancelCause(ctx)
	defer end(errMirrorOutrun)
	lead, endLead := context.WithTimeout(race, mirrorLead)
	mirrored := make(chan int64, 1)
	f.loop.Go(func() {
		defer endLead()
		length := f.fromMirrors(race, mirrors, file, path, hash, mirrorsSide{place})
		mirrored <- length
		if length > 0 {
			end(nil)
		}
	})
	<-lead.Done()
	err := race.Err()
	if err == nil {
		if length, err = f.fromPlacer(race, file, kind, hash, placersSide{place}); err == nil {
			end(errMirrorOutrun)
			<-mirrored // The mirror's rest must have begun before the next part asks.
			return length, nil
		}
	}
	if length = <-mirrored; length == 0 {
		return 0, err
	} else if !place.isUnspoiled(length, hash) {
		return 0, errNoPart
	}
	return length, nil
}

// fromMirrors returns the part's length, or zero if none gives it.
func (f *Fetcher) fromMirrors(ctx context.Context, mirrors []string, file *dataFile, path string, hash ident.Hash, to io.WriterAt) int64 {
	for _, mirror := range mirrors {
		if !f.awaitTurn(ctx, file, 0) {
			return 0
		}
		began, sum := f.loop.Now(), sha256.New()
		length, err := f.fromMirror(ctx, file, mirror+"/"+path, io.MultiWriter(io.NewOffsetWriter(to, 0), sum))
		if err == nil && ident.Hash(sum.Sum(nil)) != hash {
			err = pack.ErrWrongData
		}
		f.loop.Change(func() {
			f.config.Fetched(int(length), true)
			if err != nil && (ctx.Err() == nil || errors.Is(context.Cause(ctx), errMirrorOutrun)) {
				f.restMirror(file, mirror, f.loop.Now()-began, err)
			}
		})
		if err == nil {
			return length
		}
	}
	return 0
}

// restMirror counts the failures of parts that were on their way together as one.
func (f *Fetcher) restMirror(file *dataFile, mirror string, wasted time.Duration, why error) {
	now, rest := f.loop.Now(), file.rests[mirror]
	if now < rest.until {
		return
	} else if file.rests == nil {
		file.rests = map[string]mirrorRest{}
	}
	if rest.failures == 0 {
		f.loop.Log.Info("takes a job's data from elsewhere, since a mirror did not give it", "mirror", mirror, "reason", why)
	}
	lasts := max(loop.BackOff(shortestMirrorRest, longestMirrorRest, rest.failures), restsPerWait*min(wasted, mirrorLead))
	file.rests[mirror] = mirrorRest{rest.failures + 1, now + lasts}
}

// fromMirror writes what comes, unchecked. It returns how much that was, also with an error.
func (f *Fetcher) fromMirror(ctx context.Context, file *dataFile, url string, to io.Writer) (length int64, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(mirrorPatience, func() { cancel(errMirrorStalled) })
	defer stall.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	} else if request.URL.Scheme != "https" {
		return 0, errors.New("it is not HTTPS")
	}
	response, err := f.config.Transport.RoundTrip(request) // Unlike a client, a transport follows no redirect.
	if err != nil {
		return 0, cmp.Or(context.Cause(ctx), err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("it answered %d", response.StatusCode)
	}
	var piece bytes.Buffer
	body := io.LimitReader(response.Body, spec.DataPartBytes+1)
	for {
		came, err := io.CopyN(&piece, body, mirrorPiece)
		stall.Stop() // A slow disk is not the mirror's fault.
		length += came
		if _, unwritten := piece.WriteTo(to); unwritten != nil || errors.Is(err, io.EOF) {
			return length, unwritten
		} else if err != nil || !f.awaitTurn(ctx, file, came) {
			return length, cmp.Or(context.Cause(ctx), err)
		}
		stall.Reset(mirrorPatience)
	}
}

// awaitTurn waits while the machine does not take a file, and until Config.Rate allows so many bytes. It returns false if ctx ends first.
func (f *Fetcher) awaitTurn(ctx context.Context, file *dataFile, bytes int64) bool {
	for ctx.Err() == nil {
		f.loop.Lock()
		now := f.loop.Now()
		if f.config.Rate > 0 {
			f.loop.Advance(now) // Tasks' records come first.
		}
		wait := f.allowedAt - now
		if !f.takes(file) {
			wait = time.Second
		} else if wait <= 0 {
			f.Spend(bytes, now)
		}
		f.loop.Unlock()
		if wait <= 0 {
			return true
		}
		sleep.For(ctx, wait)
	}
	return false
}
