// Package stage sets up what a drill or the demo runs on: a cluster, a fleet in its subfleets, and their accounts.
package stage

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"capline/client"
	"capline/internal/base/sleep"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/drill/faults"
	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/s3front"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const (
	// arrivalSilence is how long the fleet may go without one more machine coming online.
	arrivalSilence = time.Minute
	stopTimeout    = 2 * time.Minute
	watchEvery     = 50 * time.Millisecond
)

// Options describe a stage.
type Options struct {
	// Binary is the capline executable. The default is the running one.
	Binary string
	// Dir holds the servers' folders and logs.
	Dir string
	// Blobs is the blob store. The default is a folder in Dir.
	Blobs string
	// Witness, if set, is the cluster's, whatever the drill says.
	Witness string
	// Attach, if set, is the operator's token of a running cluster to use in place of a local one.
	Attach string
	// Patience is that of the operator's and the customers' clients.
	Patience time.Duration
	// Listen, if set, is where so many Subfleets from other hosts join, showing the Secret.
	Listen, Secret string
	Subfleets      int
	// Throttle, DataAtHand and Records are the fleet's.
	Throttle   bool
	DataAtHand string
	Records    func(job int, records history.Log)
	// Failed is told when a server crashes or part of the fleet is lost.
	Failed func(error)
}

// A Stage is a cluster and a fleet.
type Stage struct {
	// Slicing is the rule by which the cluster cuts jobs.
	Slicing api.Slicing
	// Cluster is nil when attached to another. Network is nil unless the drill isolates servers, and Store unless it has store_ms.
	Store    *s3front.Store
	Cluster  *localcluster.Cluster
	Network  *faults.Network
	Fleet    *fleet.Fleet
	Operator *client.Client
	// Blobs is where the blob store is, and Witness any witness. Both are empty when attached to another cluster.
	Blobs, Witness string
	// Places gives each enrollment's place in the cast.
	Places map[ident.Enrollment]uint32

	cast    *scenario.Cast
	options Options
	// prefix keeps this run's names apart from those of earlier runs on an attached cluster.
	prefix      string
	invitations []string
	children    []*child
	closing     chan struct{}
	// mirror is nil unless the drill has one.
	mirror *httptest.Server
	// witness is nil unless the drill has one, and store_ms.
	witness *s3front.Store
}

// Fits reports why a drill cannot run with these options, before anything is started.
func Fits(cast *scenario.Cast, options Options) error {
	for _, event := range cast.Events {
		if (event.Target != "" || event.OnStore() || event.Do == scenario.LoseLogs) && options.Attach != "" {
			return fmt.Errorf("%s: the drill did not start these servers, so take the event out and make the fault from outside", event)
		}
		if err := faults.Supported(event); err != nil {
			return err
		}
	}
	if cast.Cluster.StoreMs != nil && options.Blobs != "" {
		return errors.New("store_ms gives the drill a blob store of its own: take it out, or leave out --blobs")
	}
	if cast.Cluster.Mirror && options.Attach+options.Listen != "" {
		return errors.New("the drill's mirror serves only its own cluster and fleet, on this host: take cluster.mirror out")
	}
	if options.Listen != "" && slices.ContainsFunc(cast.Fleet, func(class scenario.OwnerClass) bool { return len(class.HasData) > 0 }) {
		return errors.New("only machines on this host can start with data: take has_data out")
	}
	if options.Listen != "" {
		return nil
	}
	_, err := localSubfleets(cast, OpenFileLimit(), options.Attach == "")
	return err
}

// Open starts the cluster and the subfleets, and invites the owners. No machine has enrolled yet.
func Open(ctx context.Context, cast *scenario.Cast, options Options) (_ *Stage, err error) {
	if err := Fits(cast, options); err != nil {
		return nil, err
	}
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	s := &Stage{cast: cast, options: options, closing: make(chan struct{})}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	token := options.Attach
	if token != "" {
		s.prefix = "drill-" + strings.ToLower(rand.Text()[:6]) + "-"
	} else if token, err = s.startCluster(ctx); err != nil {
		return nil, err
	}
	if s.Operator, err = client.New(token, client.Options{Patience: options.Patience}); err != nil {
		return nil, err
	}
	asked := api.Slicing{Groups: cast.Cluster.SliceGroups, Machines: cast.Cluster.SliceMachines}
	if options.Attach != "" { // Its rule is its operator's.
		asked = api.Slicing{}
	}
	if s.Slicing, err = api.SetSlicing.Call(ctx, s.Operator.Caller(), asked); err != nil {
		return nil, fmt.Errorf("setting the rule for slices: %w", err)
	}
	if err := s.invite(ctx); err != nil {
		return nil, fmt.Errorf("inviting the owners: %w", err)
	}
	return s, s.gatherFleet(ctx)
}

func (s *Stage) startCluster(ctx context.Context) (token string, err error) {
	shape := s.cast.Cluster
	if s.Store, s.Blobs, err = s.startStore(s.options.Blobs, "blobs"); err != nil {
		return "", err
	}
	if shape.Witness || s.options.Witness != "" {
		if s.witness, s.Witness, err = s.startStore(s.options.Witness, "witness"); err != nil {
			return "", err
		}
	}
	options := localcluster.Options{
		Binary: s.options.Binary, Dir: s.options.Dir, Blobs: s.Blobs, Witness: s.Witness,
		Ledgers: shape.Ledgers, Placers: shape.Placers, Replicas: shape.ReplicaCount(), Zones: shape.Zones, CacheMiB: shape.CacheMiB, Env: s.serverEnv,
	}
	if slices.ContainsFunc(s.cast.Events, func(e scenario.Event) bool { return e.Do == scenario.Isolate }) {
		s.Network = faults.NewNetwork()
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return "", err
	}
	s.Cluster = cluster
	go s.watchServers()
	return cluster.OperatorToken, nil
}

// startStore returns the location that was given, or else that of a folder of this name, which store_ms puts behind an S3 interface.
func (s *Stage) startStore(given, name string) (_ *s3front.Store, location string, _ error) {
	dir, ms := filepath.Join(s.options.Dir, name), s.cast.Cluster.StoreMs
	if given != "" || ms == nil {
		return nil, cmp.Or(given, dir), nil
	}
	store, err := s3front.Start(s3front.Options{Dir: dir, Delay: scenario.Seconds(*ms / 1000).Duration(), Counted: isInput})
	if err != nil {
		return nil, "", err
	}
	return store, store.URL(), nil
}

// isInput reports whether a blob is under some job's prefix, where all that customers upload goes.
func isInput(key string) bool { return strings.HasPrefix(key, uploads) }

var uploads = path.Dir(pack.Prefix(ident.Job{})) + "/"

func (s *Stage) serverEnv(name string) (env []string) {
	if given := s.cast.Cluster.LedgerMiB; given > 0 && strings.HasPrefix(name, "ledger") {
		env = append(env, fmt.Sprint("GOMEMLIMIT=", given<<20/10*9)) // as a ledger would take of a host with that much
	}
	if s.Store != nil {
		env = append(env, s3front.Env...)
	}
	if s.Network != nil {
		proxy, err := s.Network.Proxy(name)
		if err != nil {
			s.options.Failed(fmt.Errorf("opening a relay for %s: %w", name, err))
		}
		env = append(env, "ALL_PROXY="+proxy, "all_proxy="+proxy, "NO_PROXY=", "no_proxy=")
	}
	return env
}

func (s *Stage) watchServers() {
	for {
		select {
		case <-s.closing:
			return
		case <-time.After(watchEvery):
		}
		for _, p := range s.Cluster.Processes() {
			if err := p.Failure(); err != nil {
				s.options.Failed(err)
				return
			}
		}
	}
}

// Name returns what the cluster calls an enrollment or a customer of the drill.
func (s *Stage) Name(name string) string { return s.prefix + name }

func (s *Stage) invite(ctx context.Context) error {
	names := make([]string, len(s.cast.Enrollments))
	for i, enrollment := range s.cast.Enrollments {
		names[i] = s.Name(enrollment.Name)
	}
	invitations, err := s.Operator.Invite(ctx, client.Owner, names...)
	s.Places = make(map[ident.Enrollment]uint32, len(invitations))
	for i, invitation := range invitations {
		s.Places[invitation.Enrollment] = uint32(i)
		s.invitations = append(s.invitations, invitation.Token.Encode())
	}
	return err
}

// Customer opens a customer's account, and returns its client.
func (s *Stage) Customer(ctx context.Context, name string) (*client.Client, error) {
	// The cluster comes with a customer of its own, whose name a drill may well use too.
	invited, err := s.Operator.Invite(ctx, client.Customer, s.Name(name)+"-customer")
	if err != nil {
		return nil, fmt.Errorf("inviting the customer %s: %w", name, err)
	}
	// Each has its own record of what it has sent, as on its own machine. A submit reads all of that.
	sent := filepath.Join(s.options.Dir, "jobs", "sent", hex.EncodeToString([]byte(name)))
	return client.New(invited[0].Token.Encode(), client.Options{Patience: s.options.Patience, SentDir: sent})
}

// Enroll starts a class's machines, and does not wait for them.
func (s *Stage) Enroll(class int) { s.Fleet.Enroll(class, s.invitations) }

// EnrollFirst starts every class that has no later moment, and waits until all its machines have been online.
func (s *Stage) EnrollFirst(ctx context.Context, progress func(ready, total int64)) error {
	var total int64
	for _, machine := range s.cast.Machines {
		if s.cast.Fleet[machine.Class].JoinAt == nil {
			total++
		}
	}
	for class := range s.cast.Fleet {
		if s.cast.Fleet[class].JoinAt == nil {
			s.Enroll(class)
		}
	}
	for ready, lastArrival := int64(0), time.Now(); ready < total; progress(ready, total) {
		if !sleep.For(ctx, watchEvery) {
			return context.Cause(ctx)
		}
		if now := s.Fleet.Tally().Ready; now > ready {
			ready, lastArrival = now, time.Now()
		} else if time.Since(lastArrival) > arrivalSilence {
			return fmt.Errorf("only %d of %d machines came online, and none in the last %v", ready, total, arrivalSilence)
		}
	}
	return nil
}

// StopFleet ends every machine, and returns once their records are in. The cluster stays.
func (s *Stage) StopFleet() error {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	err := s.Fleet.Stop(ctx)
	for _, c := range s.children {
		c.end()
	}
	return err
}

// Close ends every process that the stage started.
func (s *Stage) Close() {
	close(s.closing)
	if s.Fleet != nil {
		s.Fleet.Abandon()
	}
	for _, c := range s.children {
		c.end()
	}
	if s.Operator != nil {
		s.Operator.Close()
	}
	if s.Cluster != nil {
		// Nothing will start on these folders again, and a paused server could not stop cleanly.
		for _, p := range s.Cluster.Processes() {
			p.Kill()
		}
		s.Cluster.Stop()
	}
	if s.mirror != nil {
		s.mirror.Close()
	}
	if s.Network != nil {
		s.Network.Close()
	}
	for _, store := range []*s3front.Store{s.Store, s.witness} {
		if store != nil {
			store.Close()
		}
	}
}
