package sim

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/replica/replicasim"
	"capline/internal/ledger/setup"
	"capline/internal/placer"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// A program is what runs on a host, across its restarts. Only the storm's goroutine starts and stops one.
type program struct {
	*host
	world *world
	// boot returns the program's main function.
	boot func(*process) func(context.Context) error
	// These are a ledger's.
	volume *volume
	config setup.LedgerConfig

	// downs counts the faults that keep it from running.
	downs   int
	process *process
	stop    context.CancelFunc
}

// A volume is a ledger's data. The replicas' files are on the simulated disk, and the rest in a real folder.
type volume struct {
	disk *replicasim.Disk
	dir  string
}

func (p *program) start() {
	w := p.world
	running := &process{network: w.network, host: p.host}
	ctx, stop := context.WithCancel(w.ctx)
	p.process, p.stop = running, stop
	main, isLedger := p.boot(running), p.volume != nil
	go func() {
		if err := main(ctx); ctx.Err() == nil && err != nil && !running.isDead() {
			w.failf("%s stopped by itself: %v", p.name, err)
		}
		if isLedger {
			running.kill()
		}
	}()
}

func (p *program) kill() {
	if p.process == nil {
		return
	}
	p.process.kill()
	p.stop()
	p.process = nil
	if p.volume != nil {
		p.volume.disk.Unmount()
	}
}

// keepDown holds a program that has been stopped or killed, until the last such fault is undone.
func (p *program) keepDown() (undo func()) {
	p.downs++
	return func() {
		p.downs--
		if p.downs == 0 {
			p.kill()
			p.start()
		}
	}
}

// found makes the cluster as `capline init` does, and starts its servers.
func (w *world) found() {
	dir, plan := filepath.Join(w.dir, "cluster"), setup.Plan{Replicas: w.cast.Cluster.Replicas, Blobs: filepath.Join(w.dir, "unused")}
	plan.Witness = setup.NoWitness
	if w.plan.witnessed {
		plan.Witness = firstWitness
	}
	add := func(name string, addrs *[]string) *program {
		p := &program{world: w, host: w.network.addHost(name, w.plan.serverDelay)}
		*addrs = append(*addrs, p.addr.String())
		return p
	}
	for i := range w.cast.Cluster.Ledgers {
		w.ledgers = append(w.ledgers, add(setup.LedgerName(layout.NodeID(i+1)), &plan.Ledgers))
	}
	for i := range w.cast.Cluster.Placers {
		w.placers = append(w.placers, add(setup.PlacerName(i+1), &plan.Placers))
	}
	w.demand(setup.Init(dir, plan), "founding the cluster")
	for _, p := range w.ledgers {
		p.config = must.Get(setup.LoadLedger(filepath.Join(dir, p.name)))
		p.volume = &volume{replicasim.NewDisk(w.plan.seed), p.config.Data}
		p.boot = func(running *process) func(context.Context) error {
			p.config.Opener = w.witnessOpener(func() *process { return w.visitor("operator's command") }) // A restore asks the witness too.
			return w.bootLedger(running, p.volume, p.config)
		}
	}
	for _, p := range w.placers {
		config := must.Get(setup.LoadPlacer(filepath.Join(dir, p.name)))
		p.boot = func(running *process) func(context.Context) error { return w.bootPlacer(running, config) }
	}
	w.dreamer().clockOff.Add(int64(w.plan.clockOff))
	for _, p := range w.servers() {
		p.start()
	}
	w.operator = w.connect("operator", filepath.Join(dir, setup.OperatorTokenName))
	w.customer = w.connect("customer", filepath.Join(dir, setup.CustomerTokenName))
}

func (w *world) servers() []*program { return slices.Concat(w.ledgers, w.placers) }

func (w *world) storeOf(p *process) blob.Store {
	if w.otherStore != nil {
		return w.otherStore(p)
	}
	return storeLine{p, w.bucket}
}

func (w *world) witnessOpener(caller func() *process) func(string) (blob.Store, error) {
	return func(location string) (blob.Store, error) { return storeLine{caller(), w.witnessAt(location)}, nil }
}

func (w *world) bootLedger(p *process, v *volume, config setup.LedgerConfig) func(context.Context) error {
	v.dir = w.copyFolder(v.dir) // a process that is winding down still has the lock on the last
	config.Data, config.Metrics, config.Opener = v.dir, "", w.witnessOpener(func() *process { return p })
	around := ledger.Surroundings{
		Store: setup.GuardStore(w.storeOf(p), config.Blobs, config.Vault().Root()), Listen: p.listen, Dial: p.dial, Wall: p.host.wall,
		WrapFolder: v.disk.Mount(func() {
			time.Sleep(w.network.upTo(w.plan.fsync))
			_ = w.network.await(w.ctx, func() bool { return p.dead || p.host.stalledDisk == 0 }) // it fails only once the run is over
		}),
	}
	if w.surround != nil {
		w.surround(p.host, &around)
	}
	return func(ctx context.Context) error { return ledger.RunIn(ctx, config, around, w.logger(p)) }
}

func (w *world) bootPlacer(p *process, config setup.PlacerConfig) func(context.Context) error {
	credential, listener := w.credential(p, pki.Placer), must.Get(p.listen("tcp", config.Listen))
	store := setup.GuardStore(w.storeOf(p), config.Blobs, config.Name())
	return func(ctx context.Context) error {
		return placer.Run(ctx, placer.Config{
			Listener: listener, Credential: credential, Ledgers: config.Ledgers, TicketKey: config.TicketKey, CacheBytes: 16 << 20,
			Blobs: store.Store, PostedLife: store.PostedLife, Logger: w.logger(p), OpenFiles: 4096,
		})
	}
}

func (w *world) credential(p *process, role pki.Role) *pki.Credential {
	credential := must.Get(w.ledgers[0].config.Vault().Authority().Credential(role))
	credential.DialVia(p.dial)
	return credential
}

// awaitWhole returns once `capline cluster status` would name no problem, so every lost disk has been made good.
func (w *world) awaitWhole() {
	w.awaitHealth(func(health layout.Health) bool { return len(health.Problems()) == 0 })
}

func (w *world) awaitHealth(wanted func(layout.Health) bool) {
	ledgers := w.dialLedgers()
	for health := ledgers.Survey(w.ctx); !wanted(health); health = ledgers.Survey(w.ctx) {
		w.say("the cluster's status is not as it should be yet: %q", health.Problems())
		time.Sleep(answerAfter)
	}
}

// dialLedgers is what an operator has with a ledger's config.
func (w *world) dialLedgers() *mesh.Mesh {
	return mesh.New(w.credential(w.visitor("surveyor"), pki.Ledger).Client(), w.ledgers[0].config.Layout)
}

func (w *world) newFolder() string { return must.Get(os.MkdirTemp(w.dir, "data")) }

func (w *world) copyFolder(dir string) string {
	synctest.Wait() // so that nobody is writing to it
	copied := w.newFolder()
	w.demand(os.CopyFS(copied, os.DirFS(dir)), "copying a data folder")
	return copied
}

func (w *world) copyVolume(v *volume) *volume { return &volume{v.disk.Copy(), w.copyFolder(v.dir)} }
