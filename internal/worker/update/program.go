package update

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"capline/internal/base/safefile"
	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	"capline/internal/proto/release"
)

const (
	// TrialCommand is the subcommand of `worker` by which an old program tries a new one, so it must never change.
	// It prints the program's release.Note. With --connect it first connects as the worker whose record is in --dir.
	TrialCommand = "trial"
	// trialWithin outlasts an election, and a placer that is down.
	trialWithin = time.Minute
	// sparePrefix begins the names of the files that an update leaves beside the program. One that is abandonedAfter old is removed.
	sparePrefix    = "capline-update-"
	abandonedAfter = 24 * time.Hour
)

// Staged is a new program beside the one that it is to replace.
type Staged struct {
	release.Note
	path, program string
}

// Stage downloads an offer, and sees that its program starts.
func Stage(ctx context.Context, caller *api.Caller, offer Offer, program string, pace Pace) (*Staged, error) {
	removeAbandoned(filepath.Dir(program))
	file, err := os.CreateTemp(filepath.Dir(program), sparePrefix+"*"+filepath.Ext(program))
	if err != nil {
		return nil, fmt.Errorf("the worker cannot replace its program, so update that by hand or move it to a folder of your own: %w", err)
	}
	s := &Staged{offer.Note, file.Name(), program}
	if err = errors.Join(fill(ctx, caller, offer, file, pace), file.Close()); err == nil {
		err = s.copyMode()
	}
	if err == nil {
		err = s.expectNote(ctx)
	}
	if err != nil {
		s.Discard()
		return nil, err
	}
	return s, nil
}

func fill(ctx context.Context, caller *api.Caller, offer Offer, file *os.File, pace Pace) error {
	archive, err := download(ctx, caller, offer.Hashes[offer.archive], offer.size, pace)
	if err != nil {
		return fmt.Errorf("cannot download release %s: %w", offer.Version, err)
	}
	content, err := offer.Program(offer.archive, archive)
	if err != nil {
		return fmt.Errorf("release %s is refused, since %w", offer.Version, err)
	}
	if _, err := io.Copy(file, content); err != nil {
		return err
	}
	return file.Sync()
}

func (s *Staged) copyMode() error {
	info, err := os.Stat(s.program)
	if err != nil {
		return err
	}
	return os.Chmod(s.path, info.Mode().Perm())
}

func removeAbandoned(dir string) {
	files, _ := os.ReadDir(dir) // Whatever stays is tried again next time.
	for _, file := range files {
		if info, err := file.Info(); err == nil && strings.HasPrefix(file.Name(), sparePrefix) && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(dir, file.Name()))
		}
	}
}

// Try has the new program connect to the cluster, as the worker whose record is in a folder that it may spoil.
// That worker must not be running, or the cluster would take the two for a folder that was copied. If sandbox is set, that must work too.
func (s *Staged) Try(ctx context.Context, dir string, sandbox bool) error {
	return s.expectNote(ctx, "--connect", "--dir", dir, fmt.Sprint("--sandbox=", sandbox))
}

func (s *Staged) expectNote(ctx context.Context, flags ...string) error {
	note, err := noteOf(ctx, s.path, flags...)
	if err == nil && note != s.Note { // It would be offered the same release for ever.
		err = fmt.Errorf("it says that it is %s", note)
	}
	if err != nil {
		return fmt.Errorf("the worker keeps its program, since that of release %s %w: %w", s.Version, ErrBroken, err)
	}
	return nil
}

func noteOf(ctx context.Context, program string, flags ...string) (note release.Note, err error) {
	ctx, cancel := context.WithTimeout(ctx, trialWithin)
	defer cancel()
	var stdout, stderr bytes.Buffer
	for {
		cmd := exec.CommandContext(ctx, program, append([]string{"worker", TrialCommand}, flags...)...)
		cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &stdout, &stderr, time.Second
		// A sandbox that was being started while the file was open holds it for a moment.
		if err = cmd.Run(); !errors.Is(err, syscall.ETXTBSY) || !sleep.For(ctx, shortestWait) {
			break
		}
	}
	switch said := strings.TrimPrefix(strings.TrimSpace(stderr.String()), "capline: "); {
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return note, fmt.Errorf("it had not connected after %v", trialWithin)
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		return note, fmt.Errorf("%.300s", cmp.Or(said, err.Error()))
	}
	return note, json.Unmarshal(stdout.Bytes(), &note)
}

// Install puts the new program in the place of the old, unless something newer has come there since the worker started.
func (s *Staged) Install(ctx context.Context) error {
	if present, err := noteOf(ctx, s.program); err == nil && s.Before(present) {
		return fmt.Errorf("release %s is not installed, since the program's file is %s by now", s.Version, present)
	}
	if err := replace(s.path, s.program); err != nil {
		return fmt.Errorf("cannot replace the worker's program: %w", err)
	}
	_ = safefile.SyncDir(filepath.Dir(s.program)) // A power cut could only bring the old program back.
	return nil
}

// Discard removes the new program, unless it has been installed.
func (s *Staged) Discard() { _ = os.Remove(s.path) }
