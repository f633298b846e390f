package fetcher

import (
	"context"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/loop"
)

// A disk can change a file and leave its size and time alone. So a file is read again for each further job, and every checkEvery.
const checkEvery = time.Hour

// It is also read before work is taken for finished, as often as one part in verifyShare of the time allows.
// No file counts as quicker than verifySpeed, in bytes a second.
const verifyShare, verifySpeed = 100, 1e9

func verifyAfter(data spec.Data, took time.Duration) time.Duration {
	return verifyShare * max(took, time.Duration(float64(data.Bytes)/verifySpeed*float64(time.Second)))
}

// verify lets go of the loop's lock while it reads a file. Other tasks go on meanwhile. A failure puts the file in doubt, since it may be only the reading's.
func (f *Fetcher) verify(ctx context.Context, file *dataFile) (right bool) {
	began, data := f.loop.Now(), file.Data
	file.verifyAt = loop.Never
	f.loop.Unlock()
	right = f.config.Store.Verify(ctx, data)
	f.loop.Lock()
	now := f.loop.Now()
	file.verifyAt = now + verifyAfter(data, now-began)
	if !right && ctx.Err() == nil {
		f.recheckData(file)
		f.loop.Advance(now)
	}
	return right
}

// Recheck follows a sign that the machine's copy of some data may have changed or gone.
func (f *Fetcher) Recheck(data spec.Data) { f.recheckData(f.findData(data)) }

// recheckData replaces a file, which may be nil, with one that is checked anew.
func (f *Fetcher) recheckData(file *dataFile) {
	at := slices.Index(f.data, file)
	if at < 0 {
		return
	}
	untouched := file.path == "" && !file.mended || file.path != "" && f.config.Store.Intact(file.Data)
	file.cancel()
	file.announce()
	file.doubted, f.data = true, slices.Delete(f.data, at, at+1)
	f.config.Forget(file.Data)
	next := f.startData(file.Need, true, 0)
	next.checkedFor = file.checkedFor
	if untouched {
		file.next = next
	}
	f.machine.Rebid()
}

// checkFor returns the file that a job's task is to wait for.
func (f *Fetcher) checkFor(job ident.Job, file *dataFile) *dataFile {
	if file.path != "" && f.loop.Now() >= file.checkedAt+checkEvery {
		file.checkedFor = nil
	}
	if !slices.Contains(file.checkedFor, job) {
		file.checkedFor = append(file.checkedFor, job)
		if file.path != "" {
			f.recheckData(file)
		}
	}
	return f.findData(file.Data)
}

// kept reports that a file has been right until now. If it is only in doubt, that waits for the check.
func (f *Fetcher) kept(ctx context.Context, file *dataFile) bool {
	f.loop.Lock()
	defer f.loop.Unlock()
	for ctx.Err() == nil {
		switch {
		case file.doubted:
			if file = file.next; file == nil || file.mended {
				return false
			}
		case file.path != "" && f.config.Store.Intact(file.Data):
			if right := f.loop.Now() < file.verifyAt || f.verify(ctx, file); right || !file.doubted {
				return right
			}
		case file.path != "":
			f.recheckData(file)
			return false
		case file.mended, file.declined:
			return false
		default:
			changed := file.changed
			f.loop.Unlock()
			select {
			case <-changed:
			case <-ctx.Done():
			}
			f.loop.Lock()
			if file.mended {
				return false
			}
		}
	}
	return false
}
