// Package backup copies a cluster's ledger state into a folder, and founds the cluster's next incarnation from one.
//
// A backup has one sealed file for each group. It holds neither the cluster secret nor the blob store,
// which has the input, the later entries of each log and the jobs that had ended.
package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/safefile"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

const (
	format    = "capline-backup/1"
	labelName = "backup.json"

	quorumTimeout = 10 * time.Second
	// groupPatience is how long the download of a group may make no headway.
	groupPatience = 10 * time.Minute
)

// A Label describes a backup. Each file is sealed to the whole label, so files cannot be mixed between backups or left out.
type Label struct {
	Format  string        `json:"format"`
	ID      string        `json:"id"`
	Taken   time.Time     `json:"taken"`
	Cluster pki.Root      `json:"cluster"`
	Groups  []ident.Shard `json:"groups"`
	// Rotations counts those of the cluster's secret before the backup. It is only for messages.
	Rotations uint32 `json:"rotations,omitempty"`
	// LeftOut lists the shards that have just been saved as empty. It is for the caller, and is not stored.
	LeftOut []ident.Shard `json:"left_out,omitempty"`
}

// A storedLabel also lists the files, so that one which is lost is missed. Earlier releases' list none.
type storedLabel struct {
	Label
	Files []string `json:"files,omitempty"`
}

// A folder is a backup that is being written or read.
type folder struct {
	Label
	dir   string
	vault *custody.Vault
}

// Take backs up a running cluster into dir, without pausing it. The backup has everything that was acknowledged before the call.
// If some shards have no leader, or some rolled-back ledgers do not answer, it saves the rest, and fails.
func Take(ctx context.Context, dir string, config setup.LedgerConfig) (Label, error) {
	ledgers, err := config.Reach(ctx)
	if err != nil {
		return Label{}, err
	}
	defer ledgers.Close()
	label, err := TakeVia(ctx, dir, config.Vault(), ledgers)
	if err == nil {
		ledgers.NoteBackup(ctx)
	}
	return label, err
}

// TakeVia is Take over the given connections.
func TakeVia(ctx context.Context, dir string, vault *custody.Vault, ledgers *mesh.Mesh) (Label, error) {
	found := takeStock(ctx, ledgers)
	l := found.Layout
	if !found.isStranded(layout.Directory) {
		asking, cancel := context.WithTimeout(ctx, quorumTimeout)
		defer cancel()
		var err error
		if l, err = ledgers.ReadLayout(asking); err != nil {
			return Label{}, err
		}
	}
	leftOut := slices.DeleteFunc(l.ReadyShards(), func(shard ident.Shard) bool { return !found.isLeaderless(shard) || found.isStranded(shard) })
	label, err := write(dir, vault, l.ReadyShards(), func(f folder, group ident.Shard) (err error) {
		ctx, cancel := headway.Within(ctx, groupPatience)
		defer cancel()
		switch {
		case slices.Contains(leftOut, group):
			err = f.save(group, emptyShard().Snapshot())
		case found.isStranded(group):
			err = f.downloadStranded(ctx, ledgers, group, found.haltedAt(group))
		default:
			err = f.download(ctx, ledgers, group)
		}
		if err != nil || group != layout.Directory {
			return err
		}
		if slices.ContainsFunc(f.Groups, found.isStranded) {
			if err := f.recordRollback(); err != nil {
				return err
			}
		}
		return errors.Join(f.savePlacers(placersIn(found.Health)), f.saveWitness(ctx, ledgers, found.Health), f.downloadCopies(ctx, ledgers, found.Health))
	})
	if label.LeftOut = leftOut; err != nil {
		return label, err
	}
	if len(leftOut) > 0 {
		err = fmt.Errorf("%s has a backup of all but shards %v, which have no leader. A restore from it would lose their jobs that are not archived: "+
			"see `capline cluster status`, and back up again once they are mended", dir, leftOut)
	}
	if unheard := found.unheard(); len(unheard) > 0 {
		err = errors.Join(err, fmt.Errorf("%s has a backup of the rolled-back ledgers that answer, and the disks of ledgers %v may have more. "+
			"Unless those are lost, start them, and back up again", dir, unheard))
	}
	return label, err
}

// download saves a group's state from its leader.
func (f folder) download(ctx context.Context, ledgers *mesh.Mesh, group ident.Shard) error {
	// Only a search that has stopped making progress is given up early.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	search := time.AfterFunc(quorumTimeout, cancel)
	defer search.Stop()
	return ledgers.AtLeader(ctx, group, func(ctx context.Context, addr string) error {
		state, err := ledgers.Stream(ctx, addr, mesh.SnapshotPath+strconv.Itoa(int(group)), nil)
		if err != nil {
			return err
		}
		defer func() { _ = state.Close() }()
		search.Stop()
		defer search.Reset(quorumTimeout)
		err = f.save(group, func(w io.Writer) error {
			_, err := io.Copy(w, headway.Reader(ctx, state))
			return err
		})
		if _, local := errors.AsType[*os.PathError](err); local {
			return mesh.RemoteError(err.Error())
		}
		return err
	})
}

// write saves the shards and then the directory, in that order so that the directory knows all that they do.
func write(dir string, vault *custody.Vault, shards []ident.Shard, save func(folder, ident.Shard) error) (Label, error) {
	label := Label{
		Format: format, ID: rand.Text(), Taken: time.Now().UTC().Truncate(time.Second),
		Cluster: vault.Root(), Rotations: vault.Rotations(), Groups: append(slices.Clone(shards), layout.Directory),
	}
	return label, setup.WriteFolder(dir, func(dir string) error {
		for _, group := range label.Groups {
			if err := save(folder{label, dir, vault}, group); err != nil {
				return fmt.Errorf("cannot back up %s: %w", layout.GroupName(group), err)
			}
		}
		files, err := sealedFilesIn(dir)
		if err != nil {
			return err
		}
		text, err := json.MarshalIndent(storedLabel{label, files}, "", "  ")
		if err != nil {
			return err
		}
		return safefile.Write(filepath.Join(dir, labelName), append(text, '\n'))
	}, labelName) // The label comes last, since it makes the folder a backup.
}

func open(dir string, vault *custody.Vault) (folder, error) {
	f := folder{dir: dir, vault: vault}
	text, err := os.ReadFile(filepath.Join(dir, labelName))
	if err == nil {
		err = json.Unmarshal(text, &f.Label)
	}
	switch {
	case err != nil:
		return f, fmt.Errorf("%s is not a folder that `capline backup` wrote: %w", dir, err)
	case f.Format != format:
		return f, fmt.Errorf("the backup's format is %.40q, and this release reads %q", f.Format, format)
	case f.Cluster != vault.Root():
		return f, errors.New("the backup is of another cluster: give the config of one of that cluster's ledgers")
	case f.Rotations > vault.Rotations():
		return f, errors.New("the backup is from after the cluster's secret was rotated, and the config from before: give a present one")
	}
	return f, nil
}

func sealedFilesIn(dir string) (names []string, _ error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if name := file.Name(); strings.HasPrefix(name, copyPrefix) || strings.HasSuffix(name, ".sealed") {
			names = append(names, name)
		}
	}
	return names, err
}

// missingFiles lists those that the backup had when it was taken, and lacks now.
func (f folder) missingFiles() ([]string, error) {
	var label storedLabel
	text, err := os.ReadFile(filepath.Join(f.dir, labelName))
	if err == nil {
		err = json.Unmarshal(text, &label)
	}
	present, listErr := sealedFilesIn(f.dir)
	return slices.DeleteFunc(label.Files, func(name string) bool {
		_, found := slices.BinarySearch(present, name)
		return found
	}), errors.Join(err, listErr)
}

func (f folder) stateOf(group ident.Shard) sealedFile {
	return sealedFile{
		f.vault, filepath.Join(f.dir, fmt.Sprintf("group-%d.sealed", group)),
		fmt.Sprintf("backup %s at %d, group %d of %v", f.ID, f.Taken.Unix(), group, f.Groups),
	}
}

func (f folder) save(group ident.Shard, state func(io.Writer) error) error {
	return f.stateOf(group).save(state)
}

func (f folder) load(group ident.Shard, restore func(io.Reader) error) error {
	return f.stateOf(group).load(restore)
}

// A sealedFile opens only under its binding.
type sealedFile struct {
	vault         *custody.Vault
	path, binding string
}

func (f sealedFile) save(state func(io.Writer) error) (err error) {
	file, err := os.OpenFile(f.path, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	sealed := f.vault.SealArchive(file, f.binding)
	if err := state(sealed); err != nil {
		return err
	}
	return errors.Join(sealed.Close(), file.Sync())
}

func (f sealedFile) load(restore func(io.Reader) error) error {
	file, err := os.Open(f.path)
	if err != nil {
		return fmt.Errorf("the backup is incomplete: %w", err)
	}
	defer func() { _ = file.Close() }()
	state, err := f.vault.OpenArchive(file, f.binding)
	if err == nil {
		err = restore(state)
	}
	if err != nil {
		return fmt.Errorf("%s is damaged, or is from another backup: %w", f.path, err)
	}
	return nil
}
