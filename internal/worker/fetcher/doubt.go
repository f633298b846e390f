package fetcher

import (
	"context"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// A disk can change a file and leave its size and time alone. So a file is read again for each further job, and every checkEvery.
const checkEvery = time.Hour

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
	if next.checkedFor = file.checkedFor; untouched {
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
		if file.checkedFor = append(file.checkedFor, job); file.path != "" {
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
			return true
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
			if f.loop.Lock(); file.mended {
				return false
			}
		}
	}
	return false
}
