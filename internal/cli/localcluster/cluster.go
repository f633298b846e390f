// Package localcluster runs a whole cluster on this machine, as real child processes on loopback ports.
// `capline up`, the demo, drills and tests all use it. The children end when their parent does.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"capline/internal/base/hostmemory"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

const (
	readyTimeout = 2 * time.Minute
	readyPoll    = 25 * time.Millisecond
)

// Options describe a local cluster.
type Options struct {
	// Binary is the capline executable. The default is the running one.
	Binary string
	// Dir holds everything. If it already holds a cluster, that one starts again, and the next seven fields are ignored.
	Dir string
	// Ledgers and Placers default to 3 and 2. Replicas defaults to 3.
	Ledgers, Placers, Replicas int
	// Zones, unless zero, is how many zones the ledgers are listed in, zone by zone, and the placers likewise.
	Zones int
	// Blobs is the blob store. The default is a folder in Dir.
	Blobs string
	// Witness is a second store, if the cluster is to have one.
	Witness string
	// CacheMiB is every placer's setting.
	CacheMiB int64
	// Env, if set, gives further environment variables for the process with this name, such as "ledger-1".
	Env func(name string) []string
	// ShareMemory gives each ledger its part of the machine, unless GOMEMLIMIT is set. Otherwise each counts on all of it.
	ShareMemory bool
	// SparePlacers lets a cluster that has run before start with any one of its placers.
	SparePlacers bool
	// Attended lets a cluster start that waits for its operator to vouch, which takes a started cluster.
	Attended bool
}

// A Cluster is a set of running servers.
type Cluster struct {
	// Ledgers and Placers are in the order of their numbers.
	Ledgers, Placers             []*Process
	OperatorToken, CustomerToken string
	// Mesh calls the ledgers directly, as `capline cluster` does.
	Mesh *mesh.Mesh

	options Options
	isNew   bool
	home    string
	ports   reservations
}

// Start founds or reopens a cluster, and returns once it serves. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	const mostTries = 3
	for try := 1; ; try++ {
		c := &Cluster{options: options, home: Home(options.Dir), ports: reservations{folder: options.Dir}}
		err := c.start(ctx)
		// No guard keeps other programs off a port before its server has it. A new cluster holds nothing yet, so it can take others.
		if err == nil || !c.isNew || try == mostTries || !strings.Contains(err.Error(), syscall.EADDRINUSE.Error()) {
			return c, err
		}
		if err := os.RemoveAll(c.home); err != nil {
			return nil, err
		}
	}
}

func (c *Cluster) start(ctx context.Context) (err error) {
	options := &c.options
	if options.Binary == "" {
		options.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()
	if setup.CheckEmpty(c.home) == nil {
		if err := c.found(); err != nil {
			return err
		}
		c.isNew = true
	}
	if err := c.load(); err != nil {
		return err
	}
	if options.ShareMemory && os.Getenv("GOMEMLIMIT") == "" {
		for _, p := range c.Ledgers {
			p.env = []string{fmt.Sprint("GOMEMLIMIT=", hostmemory.Usable()/int64(len(c.Ledgers)))}
		}
	}
	for _, p := range c.Processes() {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return c.WaitReady(ctx)
}

// Home is where a cluster in dir keeps what `capline init` writes.
func Home(dir string) string { return filepath.Join(dir, "servers") }

func (c *Cluster) found() error {
	o := c.options
	ledgers, placers := cmp.Or(o.Ledgers, 3), cmp.Or(o.Placers, 2)
	if ledgers < 0 || placers < 0 || ledgers+placers > maxServers {
		return fmt.Errorf("a local cluster has at least 3 ledgers and a placer, and at most %d servers", maxServers)
	}
	addrs := make([]string, ledgers+placers)
	for i := range addrs {
		var err error
		addrs[i], err = c.FreeAddr()
		if err != nil {
			return err
		}
	}
	return setup.Init(c.home, setup.Plan{
		Ledgers: inZones(addrs[:ledgers], o.Zones), Placers: inZones(addrs[ledgers:], o.Zones),
		Replicas: cmp.Or(o.Replicas, 3), Blobs: cmp.Or(o.Blobs, filepath.Join(o.Dir, "blobs")), Witness: o.Witness, CacheMiB: o.CacheMiB,
	})
}

func inZones(addrs []string, zones int) []string {
	places := slices.Clone(addrs)
	for i := 0; i < len(addrs) && zones > 0; i++ {
		places[i] = layout.Place(fmt.Sprint("zone-", 1+i*zones/len(addrs)), addrs[i])
	}
	return places
}

func (c *Cluster) load() error {
	for id := layout.NodeID(1); id <= maxServers; id++ {
		if folder := filepath.Join(c.home, setup.LedgerName(id)); setup.CheckEmpty(folder) != nil {
			if _, err := c.AdoptLedger(folder); err != nil {
				return err
			}
		}
		if folder := filepath.Join(c.home, setup.PlacerName(int(id))); setup.CheckEmpty(folder) != nil {
			if err := c.adoptPlacer(folder); err != nil {
				return err
			}
		}
	}
	if len(c.Ledgers) == 0 {
		return fmt.Errorf("%s holds no ledger: name a new folder", c.home)
	}
	operator, err1 := os.ReadFile(filepath.Join(c.home, setup.OperatorTokenName))
	customer, err2 := os.ReadFile(filepath.Join(c.home, setup.CustomerTokenName))
	c.OperatorToken, c.CustomerToken = strings.TrimSpace(string(operator)), strings.TrimSpace(string(customer))
	return errors.Join(err1, err2)
}

// FreeAddr reserves a loopback address for a server, until the cluster stops.
func (c *Cluster) FreeAddr() (string, error) { return c.ports.reserveAny() }

// AdoptLedger adds the ledger whose config is in folder to the cluster's processes. It does not start it.
func (c *Cluster) AdoptLedger(folder string) (*Process, error) {
	config, err := setup.LoadLedger(folder)
	if err == nil && c.Mesh == nil {
		c.Mesh, err = config.Dial()
	}
	if err != nil {
		return nil, err
	}
	p := c.process("ledger", folder, config.Server)
	node, _ := config.LatestLayout().Node(config.Node)
	p.Node, p.DataDir, p.Zone = config.Node, config.Data, node.Zone
	c.Ledgers = append(c.Ledgers, p)
	return p, c.ports.reserve(p.Addr)
}

func (c *Cluster) adoptPlacer(folder string) error {
	config, err := setup.LoadPlacer(folder)
	if err != nil {
		return err
	}
	p := c.process("placer", folder, config.Server)
	p.Zone = config.Zone
	c.Placers = append(c.Placers, p)
	return c.ports.reserve(config.Listen)
}

func (c *Cluster) process(role, folder string, server setup.Server) *Process {
	name := filepath.Base(folder)
	return &Process{
		Name: name, Addr: server.Listen, MetricsAddr: server.Metrics, Config: filepath.Join(folder, setup.ConfigName),
		LogPath: filepath.Join(c.options.Dir, name+".log"), Role: role, options: &c.options,
	}
}

// Processes lists the ledgers and then the placers.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Ledgers, c.Placers) }

// Ledger returns the process of a node, or nil.
func (c *Cluster) Ledger(node layout.NodeID) *Process {
	for _, p := range c.Ledgers {
		if p.Node == node {
			return p
		}
	}
	return nil
}

// Health asks every ledger for its own account. A paused ledger delays it by a second or two.
func (c *Cluster) Health(ctx context.Context) layout.Health { return c.Mesh.Survey(ctx) }

// WaitReady waits until the cluster has no problem and every placer serves. It fails at once if a server that it needs has failed.
func (c *Cluster) WaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var problems []string
	for {
		for _, p := range c.Processes() {
			if err := p.Failure(); err != nil && !c.spares(p) {
				return err
			}
		}
		found := c.problems(ctx)
		if ctx.Err() != nil {
			return fmt.Errorf("the cluster is not ready (%s); its logs are in %s: %w", strings.Join(problems, "; "), c.options.Dir, ctx.Err())
		}
		if problems = found; len(problems) == 0 {
			return nil
		}
		time.Sleep(readyPoll)
	}
}

// spares reports a placer that has ended, as one does whose account is suspended, and that the cluster can do without.
func (c *Cluster) spares(p *Process) bool {
	return c.options.SparePlacers && !c.isNew && p.Role == "placer" && p.Failure() != nil && slices.ContainsFunc(c.Placers, func(other *Process) bool { return other.Failure() == nil })
}

func (c *Cluster) problems(ctx context.Context) []string {
	health := c.Health(ctx)
	for i := range health.Nodes {
		// These outlast their causes, and keep nothing from serving. On a busy machine every ledger is slow.
		health.Nodes[i].Slow, health.Nodes[i].UploadError = "", ""
		health.Nodes[i].PlacerZones = nil
		health.Nodes[i].Unreadable = nil // One job's loss must not keep the cluster from starting.
		if c.options.Attended {
			health.Nodes[i].Troubles = slices.DeleteFunc(health.Nodes[i].Troubles, func(trouble string) bool { return strings.Contains(trouble, "`capline cluster vouch`") })
		}
	}
	problems := c.ownPart(health).Problems()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Second}
	for _, p := range slices.DeleteFunc(slices.Clone(c.Placers), c.spares) {
		response, err := client.Get("http://" + p.MetricsAddr + "/readyz")
		if err == nil {
			_ = response.Body.Close()
		}
		if err != nil || response.StatusCode != http.StatusOK {
			problems = append(problems, p.Name+" is not ready")
		}
	}
	return problems
}

// ownPart leaves out of a survey the servers that this process does not run, and so cannot wait for.
// While a ledger of those is away, a group need only have a leader.
func (c *Cluster) ownPart(health layout.Health) layout.Health {
	for i := range health.Nodes {
		maps.DeleteFunc(health.Nodes[i].Attendance, func(addr netip.AddrPort, present bool) bool {
			return !present && !slices.ContainsFunc(c.Placers, func(p *Process) bool { return !c.spares(p) && strings.HasSuffix(p.Addr, fmt.Sprint(":", addr.Port())) })
		})
	}
	if !slices.ContainsFunc(health.Nodes, func(n layout.NodeHealth) bool { return n.Error != "" && c.Ledger(n.ID) == nil }) {
		return health
	}
	health.Nodes = slices.DeleteFunc(health.Nodes, func(n layout.NodeHealth) bool { return c.Ledger(n.ID) == nil })
	health.Layout.Groups = slices.DeleteFunc(slices.Clone(health.Layout.Groups), func(g layout.Group) bool { return g.Creating || health.Leader(g.ID) != 0 })
	return health
}

// Stop shuts every server down, and waits for them. The folder stays.
func (c *Cluster) Stop() {
	var wg sync.WaitGroup
	for _, p := range c.Processes() {
		wg.Go(p.Stop)
	}
	wg.Wait()
	if c.Mesh != nil {
		c.Mesh.Close()
	}
	c.ports.release()
}
