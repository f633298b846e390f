package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"capline/internal/base/sleep"
)

// ErrUnsuitable reports a store that answers, and is of a kind that cannot be relied on.
var ErrUnsuitable = errors.New("this store is unsuitable")

// How many races a trial holds. A store that checks a condition and then writes, in two steps, loses most of them.
const (
	FewRaces  = 8
	ManyRaces = 48
)

const (
	// lockedFor is how long a race's loser must have been kept waiting to show that the store locks the key.
	// That ends the races, of which SeaweedFS takes 2 s over each.
	lockedFor = time.Second
	// stepTimeout ends a step whose request was lost. A store that is slower could keep no mark.
	stepTimeout = 3 * time.Second
	// A step that fails is repeated after stepPause, until it has had leastTries and stepPatience.
	stepPause, stepPatience, leastTries = 50 * time.Millisecond, 2 * time.Second, 3
)

func unsuitable(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrUnsuitable, fmt.Errorf(format, args...))
}

// persist repeats a step of a trial until the store has answered it, since a broken connection or a moment's
// throttling says nothing of what kind of store it is.
func persist(ctx context.Context, step func(context.Context) error) error {
	for tries, began := 1, time.Now(); ; tries++ {
		limited, cancel := context.WithTimeout(ctx, stepTimeout)
		err := step(limited)
		cancel()
		if err == nil || errors.Is(err, ErrUnsuitable) || errors.Is(err, ErrDenied) ||
			tries >= leastTries && time.Since(began) >= stepPatience || !sleep.For(ctx, stepPause) {
			return err
		}
	}
}

// race makes two conditional writes at once, of which at most one may succeed. The other must fail with refusal.
func race(condition string, refusal error, write func(racer int) error) (locks bool, _ error) {
	var errs [2]error
	var ended [2]time.Time
	var writers sync.WaitGroup
	for i := range errs {
		writers.Go(func() {
			errs[i] = write(i)
			ended[i] = time.Now()
		})
	}
	writers.Wait()
	if errs == [2]error{} {
		return false, unsuitable("two writes at once with the same %s both succeeded; use one whose conditional writes are atomic, as SeaweedFS's are in 4.18", condition)
	}
	for i, err := range errs {
		if err != nil && !errors.Is(err, refusal) {
			return false, err
		}
		locks = locks || errs[1-i] == nil && ended[i].Sub(ended[1-i]) >= lockedFor
	}
	return locks, nil
}

// TryBlobs proves that blobs work as Store says, under a prefix that nobody else uses. It removes what it writes.
func TryBlobs(ctx context.Context, s Store, prefix string) (err error) {
	defer func() {
		if removal := s.DeletePrefix(ctx, prefix); err == nil {
			err = removal
		}
	}()
	key, text := prefix+"/whole", rand.Text()
	if err := s.Create(ctx, key, []byte(text)); err != nil && !errors.Is(err, ErrExists) { // as when a first answer was lost
		return err
	}
	if err := s.Create(ctx, key, []byte("another")); err == nil {
		return unsuitable("it ignores If-None-Match on a write; use one that has conditional writes")
	} else if !errors.Is(err, ErrExists) {
		return err
	}
	part := make([]byte, 4)
	if err := s.ReadAt(ctx, key, part, 2); err != nil {
		return err
	} else if string(part) != text[2:6] {
		return unsuitable("it gave other bytes than the range that was asked for")
	}
	if err := s.Put(ctx, prefix+"/parts", io.MultiReader(strings.NewReader(text)), UnknownSize); err != nil {
		return err
	}
	listed := 0
	for _, err := range s.List(ctx, prefix) {
		listed++
		if err != nil {
			return err
		}
	}
	if listed != 2 {
		return unsuitable("it listed %d blobs just after 2 were written", listed)
	}
	for i, locks := 0, false; i < FewRaces && !locks && err == nil; i++ {
		locks, err = race("If-None-Match", ErrExists, func(racer int) error { return s.Create(ctx, fmt.Sprint(prefix, "/raced-", i), []byte{byte(racer)}) })
	}
	return err
}
