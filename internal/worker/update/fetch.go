// Package update replaces a worker's program with the release that its cluster offers.
//
// The volunteer's key is all that it trusts. The new program is written beside the old, and takes its place only once it has
// connected to the cluster from a copy of the worker's record. Until then nothing has changed, so there is nothing to undo.
package update

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/release"
)

// The wait for a cluster that is sending all that it can is random, up to a bound that doubles between these.
const shortestWait, longestWait = 100 * time.Millisecond, 5 * time.Minute

// Errors that callers tell apart.
var (
	ErrNoKey = api.Errorf(api.Invalid, "the worker has no release key: get the operator's public key by another way than from the cluster, and give it with --release-key")
	// ErrBroken is a sound release's whose program does not work here.
	ErrBroken = errors.New("did not work")
	// ErrCurrent tells that the cluster offers this program's release.
	ErrCurrent = errors.New("the worker is up to date")
)

// An Offer is a release that the volunteer's key has signed, and that is newer than the program.
type Offer struct {
	release.Release
	archive string
	size    int64
}

// Check asks what the cluster offers.
func Check(ctx context.Context, caller *api.Caller, key release.Key, own release.Note) (Offer, error) {
	switch {
	case key == "":
		return Offer{}, ErrNoKey
	case own.Date == 0:
		return Offer{}, errors.New("this program was built outside a checkout, so it cannot tell which releases are older: install a release by hand")
	}
	published, err := api.GetRelease.Call(ctx, caller, api.None{})
	if err != nil {
		return Offer{}, err
	}
	return judge(published, key, own)
}

func judge(published api.Published, key release.Key, own release.Note) (Offer, error) {
	r, err := published.Verify(key)
	if err != nil {
		return Offer{}, fmt.Errorf("the cluster's release is refused, since %w", err)
	}
	offer := Offer{Release: r, archive: r.ArchiveFor(runtime.GOOS, runtime.GOARCH)}
	hash, listed := r.Hashes[offer.archive]
	offer.size = published.Sizes[hash]
	switch {
	case r.Before(own):
		return Offer{}, fmt.Errorf("the cluster's release, %s, is refused, since it is older than this program, %s", r.Note, own)
	case !own.Before(r.Note):
		return Offer{}, ErrCurrent
	case !listed || offer.size <= 0:
		return Offer{}, fmt.Errorf("release %s has no program for %s on %s", r.Version, runtime.GOOS, runtime.GOARCH)
	case offer.size > release.MaxArchive:
		return Offer{}, fmt.Errorf("release %s is too large for this program to fetch: install it by hand", r.Version)
	}
	return offer, nil
}

// A Pace is called before each piece, and may wait. It returns how many bytes a second may be downloaded, or zero for any number.
type Pace func(context.Context) (rate int64)

func download(ctx context.Context, caller *api.Caller, hash ident.Hash, size int64, pace Pace) ([]byte, error) {
	archive := make([]byte, 0, size)
	for index, wait := uint32(0), shortestWait; int64(len(archive)) < size; {
		rate, began := pace(ctx), time.Now()
		piece, err := api.GetReleasePiece.Call(ctx, caller, api.ReleasePiece{Archive: hash, Index: index})
		if err != nil {
			return nil, err
		}
		if len(piece.Bytes) == 0 {
			sleep.For(ctx, rand.N(wait))
			wait = min(2*wait, longestWait)
			continue
		}
		archive, index, wait = append(archive, piece.Bytes...), index+1, max(wait/2, shortestWait)
		if rate > 0 {
			const onTheWire = 4. / 3 // base64
			sleep.For(ctx, time.Duration(float64(len(piece.Bytes))*onTheWire/float64(rate)*float64(time.Second))-time.Since(began))
		}
	}
	return archive, nil
}
