package replay

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const whyAndWhatToDo = `
THIS IS A CAP BREACH. Ledgers replay their logs when they are upgraded, and the release has already sent out the keys
of the draws that it computed. Once a replay differs, owners hold keys that they are not charged for.
Do not record the logs again. Leave existing commands as they are, constants included. Make the change before the
log, in the policy, the gate or control, or in a new kind of command.
A new snapshot format must load the old one into the state that replaying the log gives.`

// A recording is one group's log, and what a release made of it.
type recording struct {
	// Name starts with "shard", "kernel" or "directory".
	Name     string
	Commands [][]byte
	// Effects has an account of each command, and Summary one of the state after the last.
	Effects []string
	Summary string
	// Snapshots are by the number of commands before them. The first is at zero.
	Snapshots map[int][]byte
}

// A machine is a replicated state machine that says what it did in words, which outlast any format.
type machine interface {
	Snapshot() func(io.Writer) error
	Restore(io.Reader) error
	apply(command []byte) (effect string)
	summary() string
}

func TestEveryReleasesLogsReplayAsThatReleaseAppliedThem(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.gob.gz")
	if err != nil || len(paths) == 0 {
		t.Fatalf("there are no recordings: %v", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".gob.gz"), func(t *testing.T) {
			if checkReplays(t, load(t, path)); t.Failed() {
				t.Error(whyAndWhatToDo)
			}
		})
	}
}

func checkReplays(t *testing.T, recordings []recording) {
	for _, r := range recordings {
		for _, from := range slices.Sorted(maps.Keys(r.Snapshots)) {
			if err := r.replay(t, from); err != nil {
				t.Errorf("%s, from the snapshot after %d of %d commands: %v", r.Name, from, len(r.Commands), err)
				break
			}
		}
	}
}

func (r *recording) replay(t *testing.T, from int) error {
	m := r.restore(t, from)
	var drift error
	for i := from; i < len(r.Commands); i++ {
		if err := firstDifference(r.Effects[i], m.apply(r.Commands[i])); err != nil {
			return fmt.Errorf("command %d has another effect: %w", i, err)
		}
		// Both sides are written by today's code, so the format does not matter. This sees what has yet to change a draw.
		if r.Snapshots[i+1] != nil && drift == nil && !bytes.Equal(snapshot(t, m), snapshot(t, r.restore(t, i+1))) {
			drift = fmt.Errorf("the state after %d commands is not the one in the release's snapshot", i+1)
		}
	}
	if err := firstDifference(r.Summary, m.summary()); err != nil {
		return fmt.Errorf("the log ends in another state: %w", err)
	}
	return drift
}

func (r *recording) restore(t *testing.T, at int) machine {
	var m machine = newShard()
	if strings.HasPrefix(r.Name, "directory") {
		m = newDirectory()
	} else if strings.HasPrefix(r.Name, "kernel") {
		m = newKernel()
	}
	if err := m.Restore(bytes.NewReader(r.Snapshots[at])); err != nil {
		t.Fatalf("%s: a released snapshot must load in every later release, if need be through a migration: %v", r.Name, err)
	}
	return m
}

func firstDifference(released, today string) error {
	if released == today {
		return nil
	}
	was, is := strings.Split(released+"(nothing more)", "\n"), strings.Split(today+"(nothing more)", "\n")
	i := 0
	for was[i] == is[i] {
		i++
	}
	return fmt.Errorf("\n  released: %.300s\n  today:    %.300s", was[i], is[i])
}

func snapshot(t *testing.T, m interface{ Snapshot() func(io.Writer) error }) []byte {
	var buf bytes.Buffer
	must(t, m.Snapshot()(&buf))
	return buf.Bytes()
}

func load(t *testing.T, path string) (recordings []recording) {
	data, err := os.ReadFile(path)
	must(t, err)
	unzipped, err := gzip.NewReader(bytes.NewReader(data))
	must(t, err)
	must(t, gob.NewDecoder(unzipped).Decode(&recordings))
	return recordings
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
