package volunteer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"capline/internal/base/safefile"
	"capline/internal/base/sleep"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
	"capline/internal/worker/update"
)

// trialDir has the copy of the record from which a new program connects.
const trialDir = "trial"

// install tries a new program, and installs it if it connects. No agent of this folder may be running.
func (f *folder) install(ctx context.Context, staged *update.Staged, r record) error {
	defer staged.Discard()
	trial := folder{dir: filepath.Join(f.dir, trialDir)}
	defer f.removeTrial()
	if err := errors.Join(safefile.MkdirAll(trial.dir), trial.write(r)); err != nil {
		return fmt.Errorf("cannot try release %s: %w", staged.Version, err)
	}
	if err := staged.Try(ctx, trial.dir, function.SandboxReady(ctx) == nil); err != nil {
		return err
	}
	return staged.Install(ctx)
}

func (f *folder) removeTrial() { _ = os.RemoveAll(filepath.Join(f.dir, trialDir)) } // The next start tries again.

// TryConnection is the new program's part in that. It returns once a ledger has answered the folder's machine.
// The machine only sends a heartbeat, so its tasks stay as they are.
func TryConnection(ctx context.Context, dir string, sandbox bool) error {
	f, err := openFolder(ctx, dir, 0)
	if err != nil {
		return err
	}
	defer func() { _ = f.close() }() // The folder is thrown away.
	if err := function.SandboxReady(ctx); sandbox && err != nil {
		return fmt.Errorf("its sandbox does not work: %w", err)
	}
	// With stamps it would write to shards. Without them it must not be taken for a respondent.
	identity := f.Identity
	identity.Stamps, identity.EarlierStamps, identity.Unsure = nil, nil, true
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	connected := errors.New("connected")
	machine, err := agent.New(identity, agent.Config{Fresh: true, Hooks: agent.Hooks{Online: func() { end(connected) }}})
	if err != nil {
		return err
	}
	machine.Halt()
	go func() {
		for sleep.For(ctx, 100*time.Millisecond) {
			if machine.Stats().Outdated {
				end(errors.New("the cluster no longer speaks its protocol"))
			}
		}
	}()
	if err := machine.Run(ctx); !errors.Is(err, connected) {
		return err
	}
	return nil
}
