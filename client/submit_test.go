package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

var halfCap = JobOptions{Cap: Percent(50)}

// fourPacks is an input that fills three packs and starts a fourth.
func fourPacks() [][]Document { return corpus(210, 32<<10) }

// An index reads groups that are in memory, and counts its reads.
type index struct {
	groups [][]Document
	reads  atomic.Int32
}

func (x *index) Measure(group int) (documents int, size int64) {
	for _, doc := range x.groups[group] {
		size += int64(len(doc.Bytes))
	}
	return len(x.groups[group]), size
}

func (x *index) Reader(context.Context) func(int) ([]Document, error) {
	return func(group int) ([]Document, error) {
		x.reads.Add(1)
		return x.groups[group], nil
	}
}

func indexed(groups [][]Document) Input {
	return Input{Groups: len(groups), Index: &index{groups: groups}, Fingerprint: [32]byte{1}}
}

var inputKinds = map[string]func([][]Document) Input{"in order": InputOf, "indexed": indexed}

// breakOff submits a job through placers that lose every pack from the third on, but say that they have stored it.
func (m *mockCluster) breakOff(j *Job, in Input) {
	m.t.Helper()
	firstPack := func() uint32 {
		var o jobdir.Outline
		_ = j.folder().LoadValue(&o, jobdir.OutlineFile)
		return o.Packs[0].Groups
	}
	m.onUpload(func(_ int, w http.ResponseWriter, r *http.Request) bool {
		data := must(io.ReadAll(r.Body))
		r.Body = io.NopCloser(bytes.NewReader(data))
		layout, err := pack.Verify(data)
		if err != nil || layout.First <= firstPack() {
			return false
		}
		for m.recorded(j) < layout.First && sleep.For(r.Context(), time.Millisecond) {
		}
		_, _ = io.WriteString(w, Hash(sha256.Sum256(data)).String())
		return true
	})
	defer m.intercept.Store(nil)
	addrs := new(sync.Map)
	defer m.brokenOff.Store(addrs)
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			addrs.Store(conn.LocalAddr().String(), true)
		}
		return conn, err
	}
	if _, err := m.client(Options{Dial: dial}).Submit(m.t.Context(), j, in, nil); CodeOf(err) != Incomplete || m.packPuts.Load() != 2 {
		m.t.Fatalf("got %v after %d packs", err, m.packPuts.Load())
	}
}

func TestSubmitUploadsEveryGroupAndNothingInTheClear(t *testing.T) {
	for name, inputOf := range inputKinds {
		t.Run(name, func(t *testing.T) { submitsEveryGroup(t, inputOf) })
	}
}

func submitsEveryGroup(t *testing.T, inputOf func([][]Document) Input) {
	m, groups := newCluster(t, 2), fourPacks()
	j := must(NewJob(t.TempDir(), inputOf(groups), halfCap))
	last := Progress{Groups: -1}
	status := must(m.client(Options{}).Submit(t.Context(), j, inputOf(groups), func(p Progress) {
		if p.Groups <= last.Groups {
			t.Errorf("progress went from %+v to %+v", last, p)
		}
		last = p
	}))
	m.checkDelivers(status, j, groups)
	if last.Groups != len(groups) || last.TotalGroups != len(groups) || m.packPuts.Load() != 4 {
		t.Errorf("progress ended at %+v, after %d packs", last, m.packPuts.Load())
	}
	for info, err := range m.store.List(t.Context(), "") {
		body := must(m.store.Get(t.Context(), must(info, err).Key))
		if data := must(io.ReadAll(body)); bytes.Contains(data, []byte("SECRET-NAME")) || bytes.Contains(data, []byte("attorney")) {
			t.Errorf("%s holds an ID or a document's text", info.Key)
		}
		_ = body.Close()
	}
}

func TestAJobOpensFromItsHeaderBeforeAnyGroupIsSealed(t *testing.T) {
	m, in := newCluster(t, 1), indexed(fourPacks())
	j, first := must(NewJob(t.TempDir(), in, halfCap)), true
	status := must(m.client(Options{}).Submit(t.Context(), j, in, func(p Progress) {
		if first {
			if in.Index.(*index).reads.Store(0); must(j.folder().Contents().LoadPart(0)) != nil || p.Groups > 0 || m.openJobs() == 0 {
				t.Errorf("at %+v, a pack was sealed or %d jobs were open", p, m.openJobs())
			}
		}
		first = false
	}))
	header := must(pack.LoadManifest(t.Context(), m.store, j.ID(), status.Manifest))
	if header.Terms.Documents != 420 || header.Digest == in.Fingerprint || header.Digest == (Hash{}) || in.Index.(*index).reads.Load() != 210 {
		t.Errorf("the header is %+v, and %d groups were read", header, in.Index.(*index).reads.Load())
	}
}

func TestGroupsAreUploadedInAnOrderThatOnlyTheSecretTells(t *testing.T) {
	in := InputOf(corpus(200, 10))
	one, other := must(NewJob(t.TempDir(), in, halfCap)), must(NewJob(t.TempDir(), in, halfCap))
	if order := one.folder().ClusterGroups(); slices.IsSorted(order) || slices.Equal(order, other.folder().ClusterGroups()) || !slices.Equal(order, must(OpenJob(one.Dir())).folder().ClusterGroups()) {
		t.Errorf("the order is %v", order)
	}
	if one.folder().Record().Version = jobdir.UnshuffledVersion; !slices.IsSorted(one.folder().ClusterGroups()) {
		t.Error("a folder of the first version is shuffled")
	}
}

func TestAnUploadStopsWhenItsJobIsCancelled(t *testing.T) {
	m, in := newCluster(t, 1), InputOf(fourPacks())
	c, j := m.client(Options{}), must(NewJob(t.TempDir(), in, halfCap))
	_, err := c.Submit(t.Context(), j, in, func(Progress) { m.cancel() })
	if CodeOf(err) != Conflict || !strings.Contains(err.Error(), "cancelled") {
		t.Errorf("got %v", err)
	}
	if status, err := c.Submit(t.Context(), j, Input{}, nil); err != nil || status.State != Cancelled {
		t.Errorf("a repeat gave %v, %v", status.State, err)
	}
}

func TestAJobThatEndedDuringItsUploadGivesItsLabelsAndThenAllItsIDs(t *testing.T) {
	m, groups := newCluster(t, 1), fourPacks()
	c, j := m.client(Options{}), must(NewJob(t.TempDir(), indexed(groups), halfCap))
	m.breakOff(j, indexed(groups))
	_ = os.Remove(j.folder().Path(jobdir.PartsDir, jobdir.PartName(3))) // if the upload came so far
	place := j.InputGroup(0)
	m.accept(j, GroupTask(place), make([]byte, len(groups[place])))
	count := func() (states map[LabelState]int) {
		states = map[LabelState]int{}
		for label, err := range c.Labels(t.Context(), j) {
			states[must(label, err).State]++
		}
		return states
	}
	if states := count(); states[Accepted] != len(groups[place]) || states[Accepted]+states[Pending] >= 420 {
		t.Errorf("while it uploads: %v", states)
	}
	if _, err := c.Finish(t.Context(), j, FinishOptions{Documents: func(g uint32, _ []string) ([]Document, error) { return groups[g], nil }}); CodeOf(err) != Incomplete {
		t.Errorf("finishing it without all its IDs gave %v", err)
	}
	m.cancel()
	must(c.Submit(t.Context(), j, indexed(groups), nil))
	if states := count(); states[Accepted]+states[Local]+states[Pending] != 420 || m.packPuts.Load() != 2 {
		t.Errorf("after a repeat: %v, and %d packs", states, m.packPuts.Load())
	}
	if err := os.Remove(j.folder().Path(jobdir.PartsDir, jobdir.PartName(0))); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Summary(t.Context(), j); CodeOf(err) != Incomplete {
		t.Errorf("with the IDs of an accepted group lost: %v", err)
	}
}

func TestTheFolderIsPrivateAndHoldsNoDocumentText(t *testing.T) {
	in := InputOf(corpus(10, 100))
	j := must(NewJob(t.TempDir(), in, halfCap))
	if reopened := must(OpenJob(j.Dir())); !reflect.DeepEqual(reopened.folder().Record(), j.folder().Record()) {
		t.Error("the secret was not saved before anything else happened")
	}
	if err := j.Seal(t.Context(), in, nil); err != nil {
		t.Fatal(err)
	}
	_ = filepath.WalkDir(j.Dir(), func(path string, entry fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		if mode := must(entry.Info()).Mode(); mode&0o077 != 0 && runtime.GOOS != "windows" || bytes.Contains(data, []byte("attorney")) {
			t.Errorf("%s has mode %v, or a document's text", path, mode)
		}
		return nil
	})
}

func TestRepeatingSubmitGivesTheSameJobAndUploadsNothing(t *testing.T) {
	m, in := newCluster(t, 1), InputOf(corpus(10, 100))
	c, j := m.client(Options{}), must(NewJob(t.TempDir(), in, halfCap))
	first := must(c.Submit(t.Context(), j, in, nil))
	second := must(c.Submit(t.Context(), must(OpenJob(j.Dir())), Input{}, nil))
	if first.ID != j.ID() || second.ID != first.ID || second.Manifest != first.Manifest || m.packPuts.Load() != 1 {
		t.Errorf("got %v then %v, with %d uploads", first.Manifest, second.Manifest, m.packPuts.Load())
	}
	if offered := must(OpenJob(j.Dir())).Manifests(); len(offered) != 1 || offered[0] != first.Manifest {
		t.Errorf("the folder remembers manifests %v", offered)
	}
}

func TestOneFolderIsSubmittedByOneRunAtATime(t *testing.T) {
	m, in := newCluster(t, 1), InputOf(corpus(10, 100))
	c, j := m.client(Options{}), must(NewJob(t.TempDir(), in, halfCap))
	other := must(OpenJob(j.Dir()))
	var meanwhile error
	status := must(c.Submit(t.Context(), j, in, func(Progress) { _, meanwhile = c.Submit(t.Context(), other, in, nil) }))
	if CodeOf(meanwhile) != Conflict {
		t.Errorf("a second run got %v", meanwhile)
	}
	must(c.Submit(t.Context(), other, in, nil))
	if offered := must(OpenJob(j.Dir())).Manifests(); len(offered) != 1 || offered[0] != status.Manifest {
		t.Errorf("a run that opened the folder earlier left it with manifests %v", offered)
	}
}

func TestAnInterruptedUploadCarriesOnWhereItStopped(t *testing.T) {
	m, groups, root := newCluster(t, 2), fourPacks(), t.TempDir()
	c, in := m.client(Options{}), indexed(groups)
	m.breakOff(must(NewJob(root, in, halfCap)), in)
	if other := must(FindUnsubmitted(root, in, JobOptions{Cap: Percent(25)})); other != nil {
		t.Error("a job with another cap was offered for resuming")
	}
	j := must(FindUnsubmitted(root, in, halfCap))
	if !j.IsFor(in, must(halfCap.Terms(in.Groups))) || j.IsFor(in, must(JobOptions{Cap: Percent(25)}.Terms(in.Groups))) || j.IsFor(Input{}, j.Terms()) {
		t.Error("the job is not for just its own input and terms")
	}
	// A pack that arrived and was never recorded is not sent again.
	m.setRecorded(j, must(j.folder().Contents().LoadPart(0)).Groups)
	m.checkDelivers(must(c.Submit(t.Context(), j, in, nil)), j, groups)
	if puts := m.packPuts.Load(); puts != 4 || len(j.Manifests()) != 1 {
		t.Errorf("%d uploads for four packs, under %d manifests", puts, len(j.Manifests()))
	}
	if again := must(FindUnsubmitted(root, in, halfCap)); again != nil {
		t.Error("a job that is open was offered for resuming")
	}
}

func TestResumingWithOtherInputIsRefused(t *testing.T) {
	for name, change := range map[string]func(groups [][]Document) Input{
		"a byte":          func(g [][]Document) Input { g[3][0].Bytes[9] ^= 1; return InputOf(g) },
		"an ID":           func(g [][]Document) Input { g[3][0].ID += "x"; return InputOf(g) },
		"the order":       func(g [][]Document) Input { g[0], g[3] = g[3], g[0]; return InputOf(g) },
		"a group less":    func(g [][]Document) Input { return InputOf(g[1:]) },
		"the fingerprint": func(g [][]Document) Input { in := InputOf(g); in.Fingerprint[0]++; return in },
	} {
		m, groups := newCluster(t, 1), fourPacks()
		j := must(NewJob(t.TempDir(), InputOf(groups), halfCap))
		m.breakOff(j, InputOf(groups))
		if _, err := m.client(Options{}).Submit(t.Context(), j, change(groups), nil); !errors.Is(err, ErrInputChanged) || m.packPuts.Load() != 2 {
			t.Errorf("with %s changed: got %v", name, err)
		}
	}
}

func TestNoGroupIsSealedWithTwoContentsEvenIfTheFingerprintLies(t *testing.T) {
	m, groups := newCluster(t, 1), fourPacks()
	j := must(NewJob(t.TempDir(), indexed(groups), halfCap))
	m.breakOff(j, indexed(groups))
	groups[j.InputGroup(m.recorded(j))][0].Bytes[9] ^= 1
	if _, err := m.client(Options{}).Submit(t.Context(), j, indexed(groups), nil); !errors.Is(err, ErrInputChanged) {
		t.Errorf("got %v", err)
	}
}

func TestASealedJobNeedsNoInputUnlessItsSpoolIsDamaged(t *testing.T) {
	m, groups := newCluster(t, 1), fourPacks()
	c, in := m.client(Options{}), InputOf(groups)
	sealed := func() *Job {
		j := must(NewJob(t.TempDir(), in, JobOptions{Cap: Percent(50), DiscardIDs: true}))
		if _, err := c.Submit(t.Context(), j, Input{}, nil); CodeOf(err) != Incomplete {
			t.Errorf("with neither input nor spool: got %v", err)
		}
		if err := j.Seal(t.Context(), in, nil); err != nil {
			t.Fatal(err)
		}
		return j
	}
	j := sealed()
	m.checkDelivers(must(c.Submit(t.Context(), j, Input{}, nil)), j, groups)
	if _, err := os.Stat(j.folder().Path(jobdir.SpoolDir)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the spool is left behind: %v", err)
	}

	j = sealed()
	flipBit(t, j.folder().Path(jobdir.SpoolDir, jobdir.PartName(1)))
	if _, err := c.Submit(t.Context(), j, Input{}, nil); CodeOf(err) != Incomplete {
		t.Errorf("with a damaged spool: got %v", err)
	}
	m.checkDelivers(must(c.Submit(t.Context(), j, in, nil)), j, groups)
}

func flipBit(t *testing.T, path string) {
	data := must(os.ReadFile(path))
	data[len(data)/2] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAnUploadGetsPastOneBadPlacer(t *testing.T) {
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	for name, misbehave := range map[string]http.HandlerFunc{
		"busy":            status(http.StatusServiceUnavailable),
		"rejects":         status(http.StatusUnprocessableEntity),
		"refuses tickets": status(http.StatusUnauthorized),
		"dies":            func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"freezes":         func(_ http.ResponseWriter, _ *http.Request) { <-t.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, groups := newCluster(t, 2), fourPacks()
			var met atomic.Bool
			m.onUpload(func(placer int, w http.ResponseWriter, r *http.Request) bool {
				if placer == 0 {
					met.Store(true)
					misbehave(w, r)
				}
				return placer == 0
			})
			gone := must(net.Listen("tcp", "127.0.0.1:0"))
			_ = gone.Close()
			c := m.client(Options{Placers: append([]string{gone.Addr().String()}, m.token.Addrs...)})
			j := must(NewJob(t.TempDir(), InputOf(groups), halfCap))
			m.checkDelivers(must(c.Submit(t.Context(), j, InputOf(groups), nil)), j, groups)
			if !met.Load() {
				t.Error("the bad placer was never tried")
			}
		})
	}
}

func TestAnUploadThatNoPlacerTakesSaysWhy(t *testing.T) {
	for status, want := range map[int]Code{http.StatusServiceUnavailable: Unavailable, http.StatusUnprocessableEntity: Invalid} {
		m, in := newCluster(t, 2), InputOf(corpus(10, 100))
		m.onUpload(func(_ int, w http.ResponseWriter, _ *http.Request) bool {
			http.Error(w, "the cause", status)
			return true
		})
		patience := map[Code]time.Duration{Unavailable: 100 * time.Millisecond}[want]
		_, err := m.client(Options{Patience: patience}).Submit(t.Context(), must(NewJob(t.TempDir(), in, halfCap)), in, nil)
		if CodeOf(err) != want || !strings.Contains(err.Error(), "the cause") {
			t.Errorf("status %d: got %v", status, err)
		}
	}
}

func TestAnUploadThatWaitsLearnsOfARollback(t *testing.T) {
	t.Parallel()
	m, in := newCluster(t, 2), InputOf(corpus(10, 100))
	m.onUpload(func(_ int, w http.ResponseWriter, _ *http.Request) bool {
		m.rolledBack.Store(true)
		http.Error(w, "the ledgers have not allowed the upload yet", http.StatusServiceUnavailable)
		return true
	})
	if _, err := m.client(Options{Patience: 30 * time.Second}).Submit(t.Context(), must(NewJob(t.TempDir(), in, halfCap)), in, nil); CodeOf(err) != RolledBack {
		t.Errorf("got %v", err)
	}
	if n := m.prepares.Load(); n != 1 {
		t.Errorf("it asked for %d tickets, each of which is a write to the store", n)
	}
}

func TestAJobIsNeverOfferedToARestoredCluster(t *testing.T) {
	m, in := newCluster(t, 1), InputOf(corpus(10, 100))
	c, j := m.client(Options{}), must(NewJob(t.TempDir(), in, halfCap))
	must(c.Submit(t.Context(), j, in, nil))
	m.mu.Lock()
	m.incarnation, m.opened = ident.Hash{2}, map[ident.Job]ident.Hash{}
	m.mu.Unlock()
	if _, err := c.Submit(t.Context(), must(OpenJob(j.Dir())), in, nil); CodeOf(err) != Conflict || m.openJobs() > 0 {
		t.Errorf("got %v", err)
	}
}

func TestBadJobsAreRefusedAndOpenNothing(t *testing.T) {
	m, good := newCluster(t, 1), InputOf(corpus(10, 100))
	miscounted := func(groups int) Input { return Input{Groups: groups, All: good.All} }
	for _, c := range []struct {
		in      Input
		options JobOptions
		words   string
	}{
		{InputOf(nil), halfCap, "no documents"},
		{good, JobOptions{}, "above 0 and at most 1"},
		{good, JobOptions{Cap: Percent(math.NaN())}, "above 0 and at most 1"},
		{good, JobOptions{Cap: DefaultCap}, "rounds down to 0"},
		{good, JobOptions{Cap: Percent(100), Checks: 9}, "checks"},
		{good, JobOptions{Cap: Percent(100), Name: strings.Repeat("n", 1000)}, "name"},
		{good, JobOptions{Cap: Percent(100), Name: "two\nlines"}, "name"},
		{good, JobOptions{Cap: Percent(100), Module: []byte("not wasm")}, "not a Capline function"},
		{miscounted(9), halfCap, "more than the 9 groups"},
		{miscounted(11), halfCap, "has 10 groups"},
		{miscounted(math.MaxInt32), halfCap, "the limit is"},
		{InputOf([][]Document{{{ID: "a"}}, {}}), halfCap, "group 1"},
	} {
		j, err := NewJob(t.TempDir(), c.in, c.options)
		if err == nil {
			_, err = m.client(Options{}).Submit(t.Context(), j, c.in, nil)
		}
		if code := CodeOf(err); code != Invalid && code != Refused || !strings.Contains(err.Error(), c.words) {
			t.Errorf("got %q, %v; want %q", code, err, c.words)
		}
	}
	if m.openJobs() > 0 || m.packPuts.Load() > 0 {
		t.Errorf("%d jobs were opened, and %d packs uploaded", m.openJobs(), m.packPuts.Load())
	}
}

func TestADamagedFolderIsNamed(t *testing.T) {
	in := InputOf(corpus(10, 100))
	j := must(NewJob(t.TempDir(), in, halfCap))
	if err := j.Seal(t.Context(), in, nil); err != nil {
		t.Fatal(err)
	}
	flipBit(t, j.folder().Path(jobdir.PartsDir, jobdir.PartName(0)))
	if _, err := j.DocumentIDs([]uint32{1}); CodeOf(err) != Damaged {
		t.Errorf("with damaged IDs: got %v", err)
	}
	for _, c := range []struct {
		spoil func(*jobdir.Record)
		want  Code
	}{
		{func(r *jobdir.Record) { r.Secret = api.NewSecret() }, Damaged},
		{func(r *jobdir.Record) { r.Version = jobdir.RecordVersion + 1 }, Invalid},
	} {
		c.spoil(j.folder().Record())
		if err := j.folder().Save(j.folder().Course()); err != nil {
			t.Fatal(err)
		}
		if _, err := OpenJob(j.Dir()); CodeOf(err) != c.want {
			t.Errorf("got %v, not %s", err, c.want)
		}
	}
	if _, err := OpenJob(t.TempDir()); CodeOf(err) != NotFound {
		t.Errorf("with no secret: got %v", err)
	}
}

func FuzzAPartThatDecodesEncodesAlike(f *testing.F) {
	f.Add((&jobdir.Part{First: 3, Ref: pack.Ref{Groups: 1, Size: 99}, IDs: jobdir.AppendIDs(nil, []Document{{ID: "a"}})}).Encode(JobID{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p, again jobdir.Part
		if p.Decode(JobID{}, data) != nil {
			return
		}
		if err := again.Decode(JobID{}, p.Encode(JobID{})); err != nil || again.Ref != p.Ref || !bytes.Equal(again.IDs, p.IDs) {
			t.Errorf("%+v came back as %+v, %v", p, again, err)
		}
	})
}
