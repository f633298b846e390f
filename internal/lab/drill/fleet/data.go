package fleet

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
	"capline/internal/worker/datacache"
)

// dataFiles are one copy of each job's data for a whole subfleet, since no disk has room for one for each machine.
type dataFiles struct {
	mu    sync.Mutex
	files map[spec.Data]*dataFile
	offer atomic.Pointer[DataOffer]

	fromPlacers, fromMirror, firstNs atomic.Int64
}

// A DataOffer tells the machines, before they enroll, where jobs' data is to be had.
type DataOffer struct {
	// OnHost has the files that subfleets need not write again.
	OnHost map[spec.DataID]HostFile
	// MirrorCertificate is in PEM, and empty if there is no mirror.
	MirrorCertificate []byte
}

// A HostFile is data on the subfleets' own host. Its Name, if any, is the drill's.
type HostFile struct{ Name, Path string }

// OfferData passes an offer to every subfleet.
func (f *Fleet) OfferData(offer *DataOffer) { f.sendAll(func(int) order { return order{Data: offer} }) }

func (s *subfleet) noteFetched(bytes int, mirrored bool) {
	s.data.firstNs.CompareAndSwap(0, time.Now().Add(s.ClockOffset).UnixNano())
	if mirrored {
		s.data.fromMirror.Add(int64(bytes))
	} else {
		s.data.fromPlacers.Add(int64(bytes))
	}
}

// mirrorTransport goes over the machine's link, and trusts only the drill's own mirror.
func (s *spell) mirrorTransport() *http.Transport {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(s.subfleet.data.offer.Load().MirrorCertificate)
	return &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}, MaxIdleConnsPerHost: datacache.PartsAtOnce,
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return &freezable{s.link.Carry(conn), s}, nil
		},
	}
}

type dataFile struct {
	*os.File
	written map[int64]bool
}

// put returns the path of the data, which has this part from now on.
func (f *dataFiles) put(data spec.Data, part []byte, offset int64) (path string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files[data] == nil {
		file, err := os.CreateTemp("", "capline-drill-data-")
		if err != nil {
			return "", err
		}
		f.files[data] = &dataFile{file, map[int64]bool{}}
	}
	file := f.files[data]
	if !file.written[offset] {
		_, err = file.WriteAt(part, offset)
	}
	file.written[offset] = err == nil
	return file.Name(), err
}

func (f *dataFiles) remove() {
	for _, file := range f.files {
		_ = errors.Join(file.Close(), os.Remove(file.Name())) // What stays is in the system's temporary folder.
	}
}

// A download is how far a machine has come with some data. It outlasts the machine's restarts, as a file would.
type download struct {
	// mu is held for a whole try.
	mu    sync.Mutex
	held  pack.Index
	path  string
	bytes atomic.Int64
}

func (m *machine) downloadOf(data spec.Data) *download {
	kept, _ := m.downloads.LoadOrStore(data, new(download))
	return kept.(*download)
}

// atHand returns the path of data that the machine has had from the start.
func (m *machine) atHand(data spec.Data) string {
	if file := m.subfleet.data.offer.Load().OnHost[data.ID()]; slices.Contains(m.conduct.HasData, file.Name) {
		return file.Path
	}
	return m.subfleet.DataAtHand
}

// Hold implements fetcher.Store. The machine downloads and checks every part for itself, unless the data is at hand.
func (m *machine) Hold(ctx context.Context, data spec.Data, get datacache.Get) (string, error) {
	so := m.downloadOf(data)
	so.mu.Lock()
	defer so.mu.Unlock()
	if m.Lacks(data) == 0 {
		return cmp.Or(m.atHand(data), so.path), nil
	} else if so.held == nil {
		so.held = make(pack.Index, data.Parts())
	}
	err := datacache.Download(ctx, data, so.held, get, func(offset, size int64, fill func(datacache.Place, int64) error) (err error) {
		part := datacache.Buffer{Expected: size} // The subfleet's machines share the file, so it gets only what has been checked.
		if err := fill(&part, 0); err != nil {
			return err
		}
		if so.path = m.subfleet.data.offer.Load().OnHost[data.ID()].Path; so.path == "" {
			so.path, err = m.subfleet.data.put(data, part.Bytes, offset)
		}
		if err == nil {
			so.bytes.Add(size)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	return so.path, nil
}

// Lacks implements fetcher.Store.
func (m *machine) Lacks(data spec.Data) int64 {
	if m.atHand(data) != "" {
		return 0
	}
	return int64(data.Bytes) - m.downloadOf(data).bytes.Load()
}

// Intact implements fetcher.Store. Only the subfleet writes its files.
func (m *machine) Intact(spec.Data) bool { return true }

// Verify implements fetcher.Store, in the same trust.
func (m *machine) Verify(context.Context, spec.Data) bool { return true }

// Doubt implements fetcher.Store, and likewise has nothing to do.
func (m *machine) Doubt(spec.Data) {}
