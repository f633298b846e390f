package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestConfirmedCommandsSurviveEveryKindOfRestartUnderLoad(t *testing.T) {
	c := newCluster(t, 3, 3, 2)
	c.ballast = 1 << 20
	c.start(c.nodes...)
	stop := c.load()
	restart := func(harm func(dir string), nodes ...*node) {
		c.awaitCleared(c.nodes...)
		c.awaitProgress(300)
		c.kill(nodes...)
		harm(nodes[0].dir)
		c.start(nodes...)
	}
	unharmed := func(string) {}
	wipe := func(dir string) { c.must(os.RemoveAll(dir)) }

	restart(unharmed, c.leader())
	restart(unharmed, c.nodes...)
	restart(wipe, c.follower())
	restart(wipe, c.nodes...)
	restart(func(dir string) { flipBits(t, dir, "snapshot-*") }, c.follower())
	restart(func(dir string) { flipBits(t, dir, "log-*") }, c.nodes...)

	victim, backup := c.leader(), t.TempDir()
	_ = os.CopyFS(backup, os.DirFS(victim.dir)) // files come and go meanwhile, as in a real copy
	restart(func(dir string) {
		wipe(dir)
		c.must(os.CopyFS(dir, os.DirFS(backup)))
	}, victim)

	c.awaitProgress(300)
	stop()
	c.agree(c.nodes...)
}

// flipBits flips a bit in the middle of each of group 0's files that match.
func flipBits(t *testing.T, dir, pattern string) {
	paths, _ := filepath.Glob(filepath.Join(groupPath(dir, 0), pattern))
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil && len(data) > 0 {
			data[len(bytes.TrimRight(data, "\x00"))/2] ^= 4
			err = os.WriteFile(path, data, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestRollingRestartLeavesNoOutcomeUnknown(t *testing.T) {
	c := newCluster(t, 3, 3, 3)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	stop := c.load()
	for range 4 {
		c.awaitProgress(200)
		leader := c.leader()
		c.must(leader.boot.Load().host.Close())
		c.awaitProgress(200)
		c.start(leader)
		c.awaitCleared(leader)
	}
	if unknown := stop(); unknown != 0 {
		t.Errorf("%d proposals had an unknown outcome", unknown)
	}
	c.agree(c.nodes...)
}

func TestEveryMemberIsReplacedUnderLoad(t *testing.T) {
	c := newCluster(t, 6, 3, 1)
	c.start(c.nodes...)
	stop := c.load()
	for i, old := range c.nodes[:3] {
		c.awaitProgress(100)
		c.await("a node is added", func() bool { return c.leader().group(0).AddMember(t.Context(), c.seeds[3+i]) == nil })
		c.await("a node is removed", func() bool { return c.leader().group(0).RemoveMember(t.Context(), old.Node) == nil })
		c.await("it learns of its removal", func() bool { return old.group(0).Status().Role == Outside })
		c.must(old.boot.Load().host.Remove(0))
		if groups, err := Groups(old.dir); len(groups) != 0 || err != nil {
			t.Fatalf("after removal the folder holds %v, %v", groups, err)
		}
	}
	stop()
	c.kill(c.nodes...)
	c.start(c.nodes[3:]...)
	c.agree(c.nodes[3:]...)
}

func TestLeadershipGoesWhereItIsSent(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	c.start(c.nodes...)
	first, second := c.leader(), c.follower()
	_, changed := first.group(0).Leader()
	c.must(first.group(0).TransferLeadership(t.Context(), second.Node))
	<-changed

	first.group(0).Propose([]byte("x"), func(_ Applied[tallyState], err error) {
		if hint, ok := errors.AsType[*NotLeaderError](err); !ok || hint.Leader != second.Member {
			t.Errorf("a follower answered %v", err)
		}
	})
	for _, n := range c.nodes {
		n.group(0).PreferLeader(first.Node)
	}
	c.await("the preferred node leads", first.group(0).IsLeader)
}

func TestEmptyDisksNeverStartAGroup(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	c.must(os.RemoveAll(c.nodes[1].dir))
	c.must(os.RemoveAll(c.nodes[2].dir))
	c.start(c.nodes...)
	for _, n := range c.nodes {
		c.await("each says why it waits", func() bool {
			status := n.group(0).Status()
			return status.Role == Recovering && strings.Contains(status.Waiting, "a majority has lost data")
		})
	}
}

func TestTheStoredStateStartsANewGroupThatRefusesTheOldDisks(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	c.start(c.nodes...)
	for range 3 {
		c.agree(c.nodes...)
	}
	survivor := c.leader()
	c.kill(c.nodes...)
	var kept tally
	_, err := ReadStored(t.Context(), c.marks.Store, c.marks, 0, &kept)
	c.must(err)
	if sum := c.confirmed[kept.state.Count]; kept.state.Count < 2 || sum != kept.state.Sum {
		t.Fatalf("read %+v of %v", kept.state, c.confirmed)
	}
	if err := Create(survivor.dir, 0, c.seeds, nil); !errors.Is(err, ErrExists) {
		t.Fatalf("Create over a group's data returned %v", err)
	}

	c.marks.Name = "restored"
	var backup bytes.Buffer
	c.must(kept.Snapshot()(&backup))
	for _, n := range c.nodes[:2] {
		c.must(os.RemoveAll(n.dir))
		c.must(Create(n.dir, 0, c.seeds, bytes.NewReader(backup.Bytes())))
	}
	c.start(c.nodes...)
	c.await("the old disk is named", func() bool {
		return strings.Contains(c.nodes[0].group(0).Status().Waiting, "restored differently from node 3")
	})
	if got := c.nodes[0].state(); got != kept.state {
		t.Fatalf("restored %+v, want %+v", got, kept.state)
	}
	c.kill(c.nodes[2])
	c.must(os.RemoveAll(c.nodes[2].dir))
	c.start(c.nodes[2])
	clear(c.confirmed)
	c.agree(c.nodes...)
}

func TestAFolderThatCannotBeWrittenStopsTheHostClearly(t *testing.T) {
	c := newCluster(t, 3, 3, 1)
	c.start(c.nodes...)
	stop := c.load()
	c.awaitCleared(c.nodes...)
	victim := c.leader()
	c.must(os.Rename(groupPath(victim.dir, 0), filepath.Join(victim.dir, "gone")))
	host := victim.boot.Load().host
	<-host.Failed()
	if !errors.Is(host.Err(), os.ErrNotExist) || victim.group(0).Status().Role != Stopped {
		t.Errorf("the host reports %v and %+v", host.Err(), victim.group(0).Status())
	}
	c.awaitProgress(100)
	stop()
}

func TestBadInputIsRefused(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	c.start(c.nodes...)
	n := c.leader()
	for _, size := range []int{0, MaxCommand + 1, MaxCommand} {
		result := make(chan error, 1)
		n.group(0).Propose(make([]byte, size), func(_ Applied[tallyState], err error) { result <- err })
		if err := <-result; errors.Is(err, ErrCommandSize) == (size == MaxCommand) {
			t.Errorf("a command of %d bytes got %v", size, err)
		}
	}
	_, sameFolder := NewHost(Config{Node: 2, Dir: n.dir, Dial: c.dial, Marks: c.marks})
	_, sameGroup := Open(n.boot.Load().host, 0, &tally{}, nil)
	for what, err := range map[string]error{
		"a second host in a folder": sameFolder,
		"opening a group twice":     sameGroup,
		"no members":                Create(n.dir, 1, nil, nil),
		"a member twice":            Create(n.dir, 1, []Member{n.Member, n.Member}, nil),
		"a member with no address":  n.group(0).AddMember(t.Context(), Member{Node: 2}),
		"removing the last voter":   n.group(0).RemoveMember(t.Context(), n.Node),
		"a handover to a stranger":  n.group(0).TransferLeadership(t.Context(), 9),
	} {
		if err == nil {
			t.Errorf("%s was accepted", what)
		}
	}
}
