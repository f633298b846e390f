package fetcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/datacache"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
)

// A job with data deals only to machines whose bids list it. So a machine fetches what its placer says that jobs need
// before it holds any task, and however long that takes, nobody is charged.

// Data that could not be fetched is tried again after a gap that doubles between these.
const (
	shortestDataRest = time.Second
	LongestRest      = time.Minute
)

// longestWait is how long a task waits for data that has to be downloaded.
const longestWait = 2 * time.Minute

// A Store keeps functions' data, as a *datacache.Cache does.
type Store interface {
	// Hold sets room aside for data until ctx ends, and returns the path of a whole copy. Its errors wrap those of get.
	Hold(ctx context.Context, data spec.Data, get datacache.Get) (path string, err error)
	// Lacks is about how many bytes Hold would get.
	Lacks(data spec.Data) int64
	// Intact reports that the copy has not been touched since.
	Intact(data spec.Data) bool
	// Verify reads the copy, which stays in use, and reports whether it is right.
	Verify(ctx context.Context, data spec.Data) bool
	// Doubt has the next Hold check the copy, even if it seems intact.
	Doubt(data spec.Data)
}

// A dataFile is data that the machine has a use for. The loop's lock guards it.
type dataFile struct {
	wire.Need
	id     spec.DataID
	cancel context.CancelFunc
	// path is set once the machine has it. declined is set while the machine itself is what keeps it from that.
	path     string
	declined bool
	// changed is closed and replaced when either does.
	changed chan struct{}
	// hurry ends the wait before the next try. During a try it cancels the wait that would follow.
	hurry context.CancelFunc
	// unlisted is set if the last review kept it only for the tasks that read it.
	unlisted bool
	// checking is set while the store reads a copy in which it has found nothing lacking.
	checking bool
	// doubted is set for good once the file may have changed. If it seemed untouched, next is the one whose check will tell.
	doubted bool
	next    *dataFile
	// mended is set once the store has found some of it lacking, and tried once it has that or any other answer.
	mended, tried bool
	// checkedFor are the jobs for which it has been read, and checkedAt the last time.
	checkedFor []ident.Job
	checkedAt  loop.Moment
	// verifyAt is when finished work next waits for it to be read.
	verifyAt loop.Moment
	// putOff is set while it is not worth fetching. It then holds no room.
	putOff bool
	// rests has the mirrors that have failed to give it.
	rests map[string]mirrorRest
}

func (file *dataFile) announce() {
	close(file.changed)
	file.changed = make(chan struct{})
}

// TakeNeeds takes the body of a wire.Needs.
func (f *Fetcher) TakeNeeds(body []byte) error {
	if err := f.needs.Decode(body); err != nil {
		return err
	}
	f.reviewData()
	f.retryDeclined() // One may now come before what has the room.
	return nil
}

func (f *Fetcher) retryDeclined() {
	for _, file := range f.data {
		if file.declined {
			file.hurry()
		}
	}
}

// ReleaseData lets go of unlisted data once its last task has ended, and offers the room to what lacked it.
// It does not go by the placer's list, which is empty at first.
func (f *Fetcher) ReleaseData() {
	held := len(f.data)
	f.data = slices.DeleteFunc(f.data, func(file *dataFile) bool {
		unused := file.unlisted && !f.readsData(file.Data)
		if unused {
			file.cancel()
		}
		return unused
	})
	if len(f.data) < held {
		f.retryDeclined()
	}
}

// SetLimits changes Config.Memory and Config.Rate.
func (f *Fetcher) SetLimits(memory, rate int64) {
	if rate != f.config.Rate {
		f.config.Rate, f.allowedAt = rate, 0
	}
	if memory != f.config.Memory {
		f.config.Memory = memory
		f.reviewData()
	}
}

// HoldAnew lets go of the data that no task reads, and asks the store again for room. It follows a change in the store's limit.
func (f *Fetcher) HoldAnew() {
	f.data = slices.DeleteFunc(f.data, func(file *dataFile) bool {
		unread := !f.readsData(file.Data)
		if unread {
			file.cancel()
		}
		return unread
	})
	f.reviewData()
	f.machine.Rebid()
}

// reviewData holds just the data that the placer names, or that a task reads.
func (f *Fetcher) reviewData() {
	var needs wire.Needs
	if !f.connected {
		return
	}
	for _, need := range f.needs {
		if int64(need.MemoryMiB)<<20 <= f.config.Memory {
			needs = append(needs, need)
		}
	}
	listed := len(needs)
	needs = slices.AppendSeq(needs, f.machine.Reads())
	f.data = slices.DeleteFunc(f.data, func(file *dataFile) bool {
		at := slices.IndexFunc(needs, func(need wire.Need) bool { return need.Data == file.Data })
		if at < 0 {
			file.cancel()
			return true
		}
		if file.Job != needs[at].Job || file.putOff && file.Need != needs[at] {
			file.hurry() // Another job's copy may be sound, or the data worth more.
		}
		file.Need, file.unlisted = needs[at], at >= listed
		return false
	})
	for _, need := range needs {
		f.holdData(need)
	}
}

func (f *Fetcher) holdData(need wire.Need) *dataFile {
	if file := f.findData(need.Data); file != nil {
		return file
	}
	return f.startData(need, false, 0)
}

func (f *Fetcher) findData(data spec.Data) *dataFile {
	if at := slices.IndexFunc(f.data, func(file *dataFile) bool { return file.Data == data }); at >= 0 {
		return f.data[at]
	}
	return nil
}

func (f *Fetcher) startData(need wire.Need, again bool, after time.Duration) *dataFile {
	ctx, cancel := context.WithCancel(f.loop.Ctx)
	file := &dataFile{Need: need, id: need.Data.ID(), cancel: cancel, hurry: func() {}, changed: make(chan struct{}), checkedFor: []ident.Job{need.Job}}
	f.config.Store.Doubt(need.Data)
	f.data = append(f.data, file)
	f.loop.Go(func() {
		if after == 0 || sleep.For(ctx, after) {
			f.fetchData(ctx, file, need.Data, again)
		}
	})
	return file
}

// displace lets go of data that the placer lists after a file, the last first, if that frees so many bytes. It spares what a task reads.
func (f *Fetcher) displace(file *dataFile, bytes int64) (freed bool) {
	if !f.connected {
		return false
	}
	at := slices.IndexFunc(f.needs, func(need wire.Need) bool { return need.Data == file.Data })
	var later []*dataFile
	for i := len(f.needs) - 1; at >= 0 && i > at && bytes > 0; i-- {
		if other := f.findData(f.needs[i].Data); other != nil && !other.declined && !other.putOff && !f.readsData(other.Data) {
			later, bytes = append(later, other), bytes-int64(other.Data.Bytes)
		}
	}
	if bytes > 0 {
		return false
	}
	for _, other := range later {
		other.cancel()
		f.data = slices.DeleteFunc(f.data, func(file *dataFile) bool { return file == other })
		f.startData(other.Need, true, shortestDataRest).declined = true
	}
	f.machine.Rebid()
	return true
}

// mayTakeRoom holds a download back until the data of every task in hand has its room, since the store deletes what nobody holds.
func (f *Fetcher) mayTakeRoom(file *dataFile) bool {
	if f.readsData(file.Data) {
		return true
	}
	for need := range f.machine.Reads() {
		f.holdData(need)
	}
	return f.machine.KnowsTasks() && f.takes(file) && !slices.ContainsFunc(f.data, func(other *dataFile) bool {
		return !other.tried && !other.declined && (other.checking || f.readsData(other.Data))
	})
}

func (f *Fetcher) takes(file *dataFile) bool {
	return f.machine.TakesData(false) || f.machine.TakesData(true) && f.readsData(file.Data)
}

func (f *Fetcher) readsData(data spec.Data) bool {
	for need := range f.machine.Reads() {
		if need.Data == data {
			return true
		}
	}
	return false
}

// LacksData reports that the machine waits for data that only a placer can give it.
func (f *Fetcher) LacksData() bool {
	return slices.ContainsFunc(f.data, func(file *dataFile) bool { return file.path == "" && !file.declined && !file.putOff })
}

// worthMoving reports whether data that has failed so many times in a row before is a reason to try another placer.
// That grows rare, since the fault may be the job's, which the whole fleet meets at every placer.
func worthMoving(tries int) bool { return tries&(tries-1) == 0 || tries%16 == 0 }

func (f *Fetcher) fetchData(ctx context.Context, file *dataFile, data spec.Data, again bool) {
	for tries := 0; f.awaitWorth(ctx, file, data); tries++ {
		hurried, hurry := context.WithCancel(ctx)
		f.loop.Change(func() { file.hurry, file.checking = hurry, true })
		try := &transfer{fetcher: f, file: file, data: data}
		path, err := f.config.Store.Hold(ctx, data, try.get)
		if ctx.Err() != nil {
			return
		} else if errors.Is(err, errNotWorth) {
			hurry()
			tries--
			continue
		} else if err == nil && again {
			f.config.Forget(data) // A sandbox may have started while the file was being mended.
		}
		if short, isShort := errors.AsType[datacache.Shortfall](err); isShort {
			var freed bool
			f.loop.Change(func() { file.tried, freed = true, f.displace(file, int64(short)) })
			if freed {
				hurry()
				continue
			}
		}
		unsent := errors.Is(err, errNoPart)
		if unsent && try.arrived > 0 {
			tries = 0
		}
		rest := loop.Jitter(loop.BackOff(cmp.Or(f.config.FirstRest, shortestDataRest>>f.loop.Haste), LongestRest, tries))
		f.loop.Change(func() {
			file.checking, file.tried = false, true
			if unsent && worthMoving(tries) {
				f.machine.DoubtPlacer()
			}
			declined := err != nil && !unsent
			if path != "" || declined != file.declined {
				file.path, file.declined, file.checkedAt = path, declined, f.loop.Now()
				file.verifyAt = file.checkedAt + verifyAfter(data, 0)
				file.announce()
				f.machine.Rebid()
			}
			f.reviewData() // What tasks that have ended held may be the room that it lacks.
		})
		if err == nil {
			f.loop.Log.Info("has a job's data", "sha256", data.SHA256, "bytes", data.Bytes)
			hurry()
			return
		} else if tries == 0 {
			f.loop.Log.Warn("takes no work of a job until it has its data", "sha256", data.SHA256, "bytes", data.Bytes, "reason", err)
		}
		sleep.For(hurried, rest)
		hurry()
		if ctx.Err() != nil {
			return
		}
	}
}

// ListData tells what the machine has, and what it will not fetch.
func (f *Fetcher) ListData() (has, declined []spec.DataID) {
	for _, file := range f.data[:min(len(f.data), exchange.MaxData)] {
		if file.path != "" {
			has = append(has, file.id)
		} else if file.declined {
			declined = append(declined, file.id)
		}
	}
	return has, declined
}

// Data returns the path of a job's data, and a test that the file has been right since.
// It waits while the file is checked, as after a restart, however slow the disk.
func (f *Fetcher) Data(ctx context.Context, job ident.Job, data spec.Data) (path string, kept func() bool, _ error) {
	patience := time.NewTicker(longestWait >> f.loop.Haste)
	defer patience.Stop()
	for {
		var file *dataFile
		var now dataFile
		f.loop.Change(func() {
			file = f.checkFor(job, f.holdData(wire.Need{Job: job, Data: data}))
			if now = *file; file.putOff {
				file.hurry()
			}
		})
		if now.path != "" {
			return now.path, func() bool { return f.kept(ctx, file) }, nil
		}
		if !now.declined {
			select {
			case <-now.changed:
				continue
			case <-patience.C:
				var isExcused bool
				f.loop.Change(func() { isExcused = file.checking || !f.machine.TakesData(true) })
				if isExcused {
					continue
				}
			case <-ctx.Done():
			}
		}
		return "", nil, fmt.Errorf("%w: it lacks the function's data", function.ErrNoRoom)
	}
}
