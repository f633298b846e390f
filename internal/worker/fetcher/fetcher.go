// Package fetcher brings a machine what its tasks share: modules, and functions' data. A download outlasts connections.
//
// Methods that take a context block, and take the loop's lock themselves. The caller of any other method holds it.
package fetcher

import (
	"errors"
	"iter"
	"net/http"
	"slices"
	"time"

	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/loop"
)

// A Machine is what a fetcher needs of the protocol. It is called under the loop's lock.
type Machine interface {
	// Reads yields the data of each unfinished task that has some.
	Reads() iter.Seq[wire.Need]
	// Rebid follows a change in what ListData returns.
	Rebid()
	// TakesData is false while the machine should download no data, as when it is paused. isRead asks about data that a task in hand reads.
	TakesData(isRead bool) bool
	// KnowsTasks is false after a start, until the shards have said what the machine holds.
	KnowsTasks() bool
	// DoubtPlacer has the machine look for another placer, and DropPlacer ends the connection.
	DoubtPlacer()
	DropPlacer(why error)
}

// Config sets a fetcher up.
type Config struct {
	Store Store
	// Memory is the machine's. It fetches no data for a job that needs more.
	Memory int64
	// Rate, unless it is zero, limits all input to so many bytes a second.
	Rate int64
	// Forget drops the loaded modules that read some data.
	Forget func(spec.Data)
	// FirstRest, if set, is the first wait after data has failed.
	FirstRest time.Duration
	// Transport, if set, is the way to mirrors.
	Transport http.RoundTripper
	// Fetched, if set, is told of bytes of data that have come.
	Fetched func(bytes int, mirrored bool)
}

// A Fetcher is one machine's downloads.
type Fetcher struct {
	loop    *loop.Loop
	machine Machine
	config  Config

	modules []*download
	data    []*dataFile
	parts   []*partDownload
	// allowedAt is when Config.Rate next allows input.
	allowedAt loop.Moment
	// mirrors are as a ledger last listed them.
	mirrors string
	speed   speed

	// The rest is of the present connection.
	connected bool
	needs     wire.Needs
	spans     spans
}

var errUnasked = errors.New("the placer sent input that was not asked for")

// New returns a fetcher that has no connection yet.
func New(loop *loop.Loop, machine Machine, config Config) *Fetcher {
	if config.Fetched == nil {
		config.Fetched = func(int, bool) {}
	}
	if config.Transport == nil {
		config.Transport = hostTransport
	}
	return &Fetcher{loop: loop, machine: machine, config: config}
}

// Connect follows the start of a connection.
func (f *Fetcher) Connect() { f.connected = true }

// Disconnect follows its end. The next connection is asked for what is lacking.
func (f *Fetcher) Disconnect() {
	f.connected, f.needs, f.spans = false, nil, spans{}
	f.modules = slices.DeleteFunc(f.modules, (*download).isUnwanted)
	for _, module := range f.modules {
		module.asked = false
	}
}

// AllowedAt is when Config.Rate next lets the machine ask for input.
func (f *Fetcher) AllowedAt() loop.Moment { return f.allowedAt }

// Spend counts bytes that the machine has asked for against Config.Rate.
func (f *Fetcher) Spend(bytes int64, now loop.Moment) {
	if limit := f.config.Rate; limit > 0 {
		f.allowedAt = now + time.Duration(bytes)*time.Second/time.Duration(limit)
	}
}
