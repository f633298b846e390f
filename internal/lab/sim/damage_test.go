package sim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/replica/replicasim"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

var harms = map[string]func([]byte) []byte{
	"a flipped bit": func(sound []byte) []byte {
		harmed := bytes.Clone(sound)
		harmed[len(bytes.TrimRight(sound, "\x00"))/2] ^= 1 // A log may end in padding.
		return harmed
	},
	"a cut":    func(sound []byte) []byte { return sound[:len(sound)/2] },
	"emptying": func([]byte) []byte { return []byte{} },
}

// A fate is the least that a cluster must do about a damaged blob or file. It must never give another answer.
type fate int

const (
	// blank is that of a kind which has no bytes to damage.
	blank fate = iota + 1
	// idle is that of one whose damage changes no answer here, and fails no call.
	idle
	// measured is named if the size has changed.
	measured
	// named has the status, or a call that needs it, tell of it.
	named
	mended
)

var fatesOfFiles = map[string]fate{
	"allowed-placers.json":         mended,
	"blob-store":                   mended,
	"copies/*":                     mended,
	"groups/group-*/log-*":         idle, // One that is cut stays, as a past state, and later ones have the rest.
	"groups/group-*/marked":        blank,
	"groups/group-*/partial-probe": idle,
	"groups/group-*/snapshot-*":    mended,
	"last-backup.json":             idle,
	"node.json":                    mended,
	"placers.json":                 mended,
}

// fatesOfBlobs are those of blobs that no ledger has a copy of.
var fatesOfBlobs = map[string]fate{
	"archives/*/*":                         named,
	"archives/charges/*/*":                 named,
	"archives/charges/*/*-handout":         measured,
	"archives/ended/*/*":                   idle,
	"archives/manifests/*/*":               idle,
	"archives/results/*/*":                 named,
	"archives/sent/*/*/deposit-keys/*":     idle, // A login that has the key names it again.
	"archives/sent/*/*/deposits/*/heads/*": named,
	"archives/sent/*/*/deposits/*/wraps/*": named,
	"archives/sent/*/*/heads/*/*":          named,
	"archives/sent/*/*/key":                mended,
	"archives/sent/*/spellings/*":          idle,
	"archives/usage/*/jobs/*/*/*/*/*":      named,
	"clusters/*/*/marked-*":                idle,
	"clusters/*/claims/*":                  idle,
	"clusters/*/identity":                  idle,
	"clusters/*/ledgers":                   mended,
	"clusters/*/life":                      named,
	"clusters/*/witness":                   mended,
	"clusters/claims/*":                    idle,
	"jobs/*/manifests/*":                   named,
	"jobs/*/packs/from-*":                  named,
	"jobs/*/slots/manifests-*":             idle,
	"keys/*/*/*/*":                         named,
	"logs/*/*/*/segment-*-*-*-after-*-*-*": idle, // The chain is mended, which other tests show, and the damaged piece stays until it is collected.
	"logs/*/*/*/snapshot-*-*-*-at-*":       idle,
	"marks/*/*/*":                          named,
	"marks/*/*/trial-*":                    idle,
	"uploads/*/*/*/*":                      blank,
}

// An estate is a cluster that has stored every kind of thing, and the answers that it gave while those were sound.
type estate struct {
	*world
	harm      func([]byte) []byte
	fleet     []*agent.Agent
	done      *client.Job
	questions map[string]func(context.Context) (any, error)
	answers   sync.Map
}

func TestNoDamagedFileOrBlobIsBelieved(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		for place, story := range map[string]func(*estate){"files": (*estate).harmEachFile, "blobs": (*estate).harmEachBlob} {
			t.Run(name+" in "+place, func(t *testing.T) {
				play(t, 3, func(w *world) { story(w.buildEstate(harm)) })
			})
		}
	}
}

func (w *world) buildEstate(harm func([]byte) []byte) *estate {
	w.open()
	e := &estate{world: w, harm: harm, fleet: w.volunteer(3)}
	w.backUp()
	w.restoreFrom(0)
	w.backUp()
	login := must.Get(w.customer.SharedLogin(w.ctx, w.newFolder()))
	readers := must.Get(w.customer.Readers(w.ctx, client.ReadersRequest{Exclude: []string{"volunteer-0"}}))
	input := client.InputOf([][]client.Document{{{ID: "a", Bytes: []byte("a text that must never get a second budget")}}})
	send := func(ctx context.Context) (*client.Job, error) {
		options := client.JobOptions{Cap: client.Percent(100), NoCombine: true, Readers: readers, Function: client.Function{Large: true, ResultBytes: 1536}}
		j, customer := must.Get(client.NewJob(w.newFolder(), input, options)), w.clientOf("colleague", login)
		defer customer.Close()
		_, err := customer.Submit(ctx, j, input, nil)
		return j, err
	}
	done := must.Get(send(w.ctx))
	w.awaitFinished(done)
	rerun := must.Get(w.customer.Rerun(w.ctx, done, client.RerunOptions{Name: "deleted"})).Job
	w.awaitFinished(rerun)
	w.demand(w.customer.Delete(w.ctx, rerun.ID()), "deleting a rerun")
	e.done = done
	e.questions = map[string]func(context.Context) (any, error){
		"results": func(ctx context.Context) (any, error) {
			var all []client.Result
			for result, err := range w.customer.Results(ctx, done, client.GroupTask(0)) {
				if all = append(all, result); err != nil {
					return nil, err
				}
			}
			return all, nil
		},
		"transcript": func(ctx context.Context) (any, error) {
			fetched, err := w.customer.Transcript(ctx, done.ID())
			if err != nil {
				return nil, err
			}
			return fetched.Records, nil
		},
		"exposures": func(ctx context.Context) (any, error) { return w.customer.Exposures(ctx, done.ID(), 10) },
		"a rerun's room": func(ctx context.Context) (any, error) {
			plan, err := w.customer.PlanRerun(ctx, done, client.RerunOptions{Name: "next"})
			return plan.OwnersMissing, err
		},
		"the deposit": func(ctx context.Context) (any, error) {
			customer := w.clientOf("colleague", login)
			defer customer.Close()
			fetched, err := customer.OpenJob(ctx, w.newFolder(), done.ID())
			if err != nil {
				return nil, err
			}
			return fetched.DocumentIDs([]uint32{0})
		},
		"a second budget": func(ctx context.Context) (any, error) {
			_, err := send(ctx)
			if _, refused := errors.AsType[*client.AlreadySent](err); refused {
				return "refused", nil
			}
			return "given", err
		},
	}
	if failures := e.ask(); len(failures) > 0 {
		w.failf("a sound cluster says %q", failures)
	}
	return e
}

// ask demands the first answer to each question, or none. It returns why there was none.
func (e *estate) ask() (failures []string) {
	ctx, cancel := context.WithTimeout(e.ctx, 10*time.Second)
	defer cancel()
	for question, put := range e.questions {
		if answer, err := put(ctx); err != nil {
			failures = append(failures, question+": "+err.Error())
		} else if first, _ := e.answers.LoadOrStore(question, fmt.Sprint(answer)); first != fmt.Sprint(answer) {
			e.failf("%s: the answer was %v, and is now %v", question, first, answer)
		}
	}
	return failures
}

func shapeOf(name string) string { return variable.ReplaceAllString(name, "*") }

// checkListed fails for a kind that has no fate, or that the story no longer makes.
func (e *estate) checkListed(fates map[string]fate, found map[string][]byte) {
	unseen := maps.Clone(fates)
	for name, content := range found {
		if delete(unseen, shapeOf(name)); fates[shapeOf(name)] == 0 || fates[shapeOf(name)] == blank && len(content) > 0 {
			e.failf("%s is a new kind: say what becomes of its damage", shapeOf(name))
		}
	}
	if len(unseen) > 0 {
		e.failf("the story does not make %v", unseen)
	}
}

func (e *estate) judgeFate(kind string, least fate, isMended bool, complaints []string) {
	if sample := []byte("sample"); least == measured && len(e.harm(sample)) != len(sample) {
		least = named
	}
	switch {
	case least == mended && !isMended:
		e.failf("%s is not mended", kind)
	case least != named && len(complaints) > 0:
		e.failf("%s causes %q", kind, complaints)
	case least == named && !isMended && !slices.ContainsFunc(complaints, func(words string) bool { return strings.Contains(words, "store") || strings.Contains(words, "damaged") }):
		e.failf("%s is neither mended nor named: %q", kind, complaints)
	}
}

// filesOf moves a stopped ledger's replicas into its real folder, and returns all that is there.
func (e *estate) filesOf(p *program) map[string][]byte {
	dir, files := e.copyFolder(p.volume.dir), map[string][]byte{}
	e.demand(p.volume.disk.Export(filepath.Join(dir, "groups")), "reading a disk")
	p.volume = &volume{replicasim.NewDisk(e.plan.seed), dir}
	e.demand(fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}), "reading a data folder")
	return files
}

// harmEachFile picks the ledger that is to lead the directory, so that the answers come from it.
func (e *estate) harmEachFile() {
	p := e.ledgers[0]
	restart := kill(p)
	e.demand(setup.LedgerConfig{Data: p.volume.dir}.RememberBackup(time.Now().Unix()), "noting a backup")
	files := e.filesOf(p)
	e.checkListed(fatesOfFiles, files)
	for _, kind := range slices.Sorted(maps.Keys(fatesOfFiles)) {
		harmed := e.harmed(files, func(name string) bool { return shapeOf(name) == kind })
		if len(harmed) == 0 {
			continue
		}
		for name, content := range harmed {
			e.demand(os.WriteFile(filepath.Join(p.volume.dir, name), content, 0o600), "harming a file")
		}
		restart()
		e.awaitWhole()
		e.awaitHealth(func(health layout.Health) bool { return health.Leader(layout.Directory) == p.config.Node })
		time.Sleep(5 * time.Second)
		complaints := e.ask()
		restart = kill(p)
		files = e.filesOf(p)
		e.judgeFate(kind, fatesOfFiles[kind], noneLeft(harmed, files), complaints)
	}
	restart()
	e.finish(e.customer)
}

func (e *estate) harmed(sound map[string][]byte, chosen func(name string) bool) map[string][]byte {
	harmed := map[string][]byte{}
	for name, content := range sound {
		if chosen(name) && len(content) > 0 {
			harmed[name] = e.harm(content)
		}
	}
	return harmed
}

func noneLeft(harmed, now map[string][]byte) bool {
	for name, content := range harmed {
		if left, exists := now[name]; exists && bytes.Equal(left, content) {
			return false
		}
	}
	return true
}

func (e *estate) harmBlobs(chosen func(key string) bool) (sound, harmed map[string][]byte) {
	sound = e.storeNow()
	harmed = e.harmed(sound, chosen)
	e.changeStore(func(blobs map[string][]byte) { maps.Copy(blobs, harmed) })
	return sound, harmed
}

func (e *estate) submitUnread() *client.Job {
	for _, machine := range e.fleet {
		machine.Pause()
	}
	time.Sleep(time.Second)
	j, err := e.submit(e.ctx, e.customer)
	e.demand(err, "submitting")
	return j
}

// harmEachBlob first harms all that the ledgers have copies of. It then takes each kind with no copy, and with no server that remembers it.
func (e *estate) harmEachBlob() {
	_, harmed := e.harmBlobs(func(key string) bool {
		return slices.ContainsFunc(archive.Irreplaceable, func(folder string) bool { return strings.HasPrefix(key, folder) }) && e.hasCopy(key)
	})
	if time.Sleep(15 * time.Second); len(harmed) == 0 || !noneLeft(harmed, e.storeNow()) {
		e.failf("recent blobs are not mended")
	}
	waiting := e.submitUnread()
	e.checkListed(fatesOfBlobs, e.storeNow())
	const allIdle = "all that are idle"
	rounds := maps.Clone(fatesOfBlobs)
	maps.DeleteFunc(rounds, func(_ string, f fate) bool { return f <= idle })
	rounds[allIdle] = idle
	for _, kind := range slices.Sorted(maps.Keys(rounds)) {
		restart := killAll(e.servers())
		e.dropCopies()
		sound, harmed := e.harmBlobs(func(key string) bool {
			return shapeOf(key) == kind || kind == allIdle && fatesOfBlobs[shapeOf(key)] == idle
		})
		restart()
		for _, machine := range e.fleet {
			machine.Resume()
		}
		time.Sleep(12 * time.Second)
		complaints := append(e.ask(), e.health().Problems()...)
		// It is asked only now, since records that have been summed are not read again.
		if isUnder(kind, "archives/usage") && must.Get(e.operator.Usage(e.ctx, client.Customer, client.Period{})).Unreadable == len(harmed) {
			complaints = append(complaints, "usage: each record is reported as damaged")
		}
		if len(complaints) == 0 {
			if status := must.Get(e.customer.Status(e.ctx, waiting.ID())); status.State != client.Finished {
				complaints = append(complaints, "a job: "+status.Reason)
			}
		}
		e.judgeFate(kind, rounds[kind], noneLeft(harmed, e.storeNow()), complaints)
		e.changeStore(func(blobs map[string][]byte) { // as the operator does, from a copy
			for key, content := range harmed {
				if left, exists := blobs[key]; exists && bytes.Equal(left, content) {
					blobs[key] = sound[key]
				}
			}
		})
		if strings.HasPrefix(kind, "marks/") && e.asksToVouch() {
			e.demand(e.operator.Vouch(e.ctx), "vouching for the marks that were healed")
		}
		e.awaitFinished(waiting)
		e.awaitWhole()
		waiting = e.submitUnread()
	}
}

func (e *estate) hasCopy(key string) bool {
	return slices.ContainsFunc(e.ledgers, func(p *program) bool {
		_, err := os.Stat(filepath.Join(p.volume.dir, "copies", fmt.Sprintf("%x", sha256.Sum256([]byte(key)))))
		return err == nil
	})
}

func TestARerunsDamagedRecordsAreMadeAgainBeforeItsArchiveIsDeleted(t *testing.T) {
	play(t, 3, func(w *world) {
		e := w.buildEstate(harms["a flipped bit"])
		rerun := must.Get(w.customer.Rerun(w.ctx, e.done, client.RerunOptions{Name: "last"})).Job
		w.awaitFinished(rerun)
		time.Sleep(5 * time.Second)
		w.dropCopies()
		_, harmed := e.harmBlobs(func(key string) bool { return strings.HasPrefix(key, archive.ChargesOf(e.done.ID(), rerun.ID()).Key) })
		w.demand(w.customer.Delete(w.ctx, rerun.ID()), "deleting a rerun")
		if len(harmed) != 2 || !noneLeft(harmed, w.storeNow()) {
			w.failf("its charges or its handout stay damaged")
		}
	})
}
