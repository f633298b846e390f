package stage

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/scenario"
)

// gatherTimeout is long enough to start subfleets on other hosts by hand.
const gatherTimeout = 15 * time.Minute

// A child is a subfleet on this host. It ends by itself if this process dies, since its connection closes.
type child struct {
	process *os.Process
	ended   chan struct{}
}

func (c *child) end() {
	_ = c.process.Kill() // it may have ended already
	<-c.ended
}

func (s *Stage) gatherFleet(ctx context.Context) (err error) {
	o := s.options
	options := fleet.Options{Subfleets: o.Subfleets, Secret: o.Secret, DataAtHand: o.DataAtHand, Records: o.Records, Failed: o.Failed}
	options.Throttle = o.Throttle || slices.ContainsFunc(s.cast.Jobs, func(class scenario.JobClass) bool { return class.DataMB > 0 || class.ResultBytes.High > 0 })
	if o.Listen == "" {
		o.Listen, options.Secret, options.OneClock = "127.0.0.1:0", rand.Text(), true
		if options.Subfleets, err = localSubfleets(s.cast, OpenFileLimit(), false); err != nil {
			return err
		}
	}
	if options.Listener, err = net.Listen("tcp", o.Listen); err != nil {
		return err
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	for n := 0; options.OneClock && n < options.Subfleets; n++ {
		if err := s.startSubfleet(n, options, giveUp); err != nil {
			giveUp(err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()
	s.Fleet, err = fleet.Gather(ctx, s.cast, options)
	return err
}

func (s *Stage) startSubfleet(n int, options fleet.Options, ended func(error)) error {
	path := filepath.Join(s.options.Dir, fmt.Sprintf("slice-%d.log", n))
	log, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(s.options.Binary, "drill", "slice", "--join", options.Listener.Addr().String())
	cmd.Stdout, cmd.Stderr = log, log
	// Subfleets that each thought the whole host theirs would spend it on idle threads.
	cores := min(runtime.GOMAXPROCS(0), max(2, ceilDiv(runtime.GOMAXPROCS(0), options.Subfleets)))
	cmd.Env = append(os.Environ(), fleet.SecretVariable+"="+options.Secret, fmt.Sprint("GOMAXPROCS=", cores))
	if err := cmd.Start(); err != nil {
		return err
	}
	c := &child{cmd.Process, make(chan struct{})}
	s.children = append(s.children, c)
	go func() {
		_ = cmd.Wait() // however it ended, it matters only while the fleet is being gathered
		ended(fmt.Errorf("a slice ended (%s): see %s", cmd.ProcessState, path))
		close(c.ended)
	}()
	return nil
}
