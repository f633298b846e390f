package replay

import (
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"capline/internal/lab/hostile"
)

var release = flag.String("release", "", "record this code's logs in testdata, under this name")

// TestTodaysLogsReplayToo is also the generator. It never replaces a release's file.
func TestTodaysLogsReplayToo(t *testing.T) {
	var recordings []recording
	for seed := range uint64(kernelLogs) {
		recordings = append(recordings, record(t, fmt.Sprint("kernel: ", seed), newKernel(), kernelLog(seed)))
	}
	for seed := range uint64(3) {
		recordings = append(recordings, record(t, fmt.Sprint("directory: ", seed), founded(t), directoryLog(t, seed)))
	}
	if checkReplays(t, recordings); *release != "" && !t.Failed() {
		save(t, filepath.Join("testdata", *release+".gob.gz"), recordings)
	}
}

func save(t *testing.T, path string, recordings []recording) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	must(t, err)
	zipped, err := gzip.NewWriterLevel(file, gzip.BestCompression)
	must(t, err)
	must(t, gob.NewEncoder(zipped).Encode(recordings))
	must(t, zipped.Close())
	must(t, file.Close())
}

const kernelLogs = 24

func kernelLog(seed uint64) (entries [][]byte) {
	rig := hostile.New(seed)
	rig.Observe = func(entry []byte) { entries = append(entries, slices.Clone(entry)) }
	hostile.Play(rig)
	return entries
}

// record takes a snapshot after each third of the log's bytes, which puts them where there is work in hand.
// Of large ones it keeps only the first.
func record(t *testing.T, name string, m machine, commands [][]byte) recording {
	r := recording{Name: name, Commands: commands, Snapshots: map[int][]byte{0: snapshot(t, m)}}
	total, applied, thirds := len(slices.Concat(commands...)), 0, 0
	for i, command := range commands {
		r.Effects = append(r.Effects, m.apply(command))
		if applied += len(command); 3*applied/total > thirds {
			if state := snapshot(t, m); thirds == 0 || len(state) < 24<<10 {
				r.Snapshots[i+1] = state
			}
			thirds = 3 * applied / total
		}
	}
	r.Summary = m.summary()
	return r
}
