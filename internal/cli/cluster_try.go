package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"capline/internal/base/blob"
	"capline/internal/ledger/replica"
)

const (
	storeTrialTimeout = 2 * time.Minute
	syncUntried       = "No client can see whether a store syncs a write before it confirms it. SeaweedFS 4.18 does not: see Durability in docs/blob-stores.md."
)

func (a *clusterCommands) clusterTryStoreCommand() *cobra.Command {
	var placer bool
	cmd := &cobra.Command{
		Use:   "try-store LOCATION",
		Short: "Check that a blob store can serve a cluster, before any data depends on it",
		Long: "Make each kind of request that a ledger makes, with the credentials in the environment. The exit code is 0 only if the store suits.\n" +
			"It needs no cluster, and is safe beside one. It leaves one small blob, marks/trial.\n\n" +
			"With --placer it checks that a placer's credentials can store a blob, and can neither replace nor delete it. That leaves jobs/trial/blob.",
		Example: `  capline cluster try-store 's3://capline?region=eu-west-1'
  AWS_PROFILE=placer capline cluster try-store 's3://capline?region=eu-west-1' --placer`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			store, err := blob.Open(args[0])
			if err != nil {
				return usageErrorf("%w", err)
			}
			role, try := "ledgers", tryAsLedger
			if placer {
				role, try = "placers", tryAsPlacer
			}
			_, folder := store.(blob.Local)
			if folder && placer {
				return usageErrorf("a folder has no credentials, so nothing keeps its placers from changing it: try it without --placer")
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), storeTrialTimeout)
			defer cancel()
			if err := try(ctx, store); err != nil {
				return exitErrorf(exitFailed, "%s cannot use the store: %w", role, err)
			}
			report := map[string]string{"suits": role}
			if !folder && !placer {
				report["untried"] = syncUntried
			}
			return a.emit(report, func(p *page) {
				p.linef("The store suits %s.", role)
				if report["untried"] != "" {
					p.linef("%s", syncUntried)
				}
			})
		},
	}
	cmd.Flags().BoolVar(&placer, "placer", false, "try a placer's credentials, in place of a ledger's")
	return cmd
}

// tryAsLedger keeps to keys that the documented policy allows, and that no cluster lists.
func tryAsLedger(ctx context.Context, store blob.Store) error {
	if err := blob.TryRights(ctx, store, "marks/trial"); err != nil {
		return err
	}
	// Others may be trying the store too, and only here and among the logs may a ledger remove a cell of its own.
	own := "archives/trial-" + rand.Text()
	err := blob.TryCells(ctx, store, own+"/cell", blob.ManyRaces)
	if err = cmp.Or(err, store.DeletePrefix(ctx, own)); err != nil {
		return err
	}
	if err := blob.TryBlobs(ctx, store, own); err != nil {
		return err
	}
	return tryLogs(ctx, store)
}

// tryLogs shows that the store takes a head that is full of entries, and that the policy has the logs' folder.
func tryLogs(ctx context.Context, store blob.Store) error {
	own := replica.LogsFolder + "trial-" + rand.Text()
	err := blob.TryLargestCell(ctx, store, own+"/cell")
	if err = cmp.Or(err, store.DeletePrefix(ctx, own)); err != nil {
		return err
	}
	return blob.TryBlobs(ctx, store, own)
}

func tryAsPlacer(ctx context.Context, store blob.Store) error {
	const key, text = "jobs/trial/blob", "trial"
	if err := store.Create(ctx, key, []byte(text)); err != nil && !errors.Is(err, blob.ErrExists) {
		return err
	}
	if err := store.ReadAt(ctx, key, make([]byte, len(text)), 0); err != nil {
		return err
	}
	forbidden := func(act string, err error) error {
		if err == nil {
			return fmt.Errorf("these credentials may %s a job's input: give placers the policy in docs/blob-stores.md", act)
		} else if errors.Is(err, blob.ErrDenied) {
			return nil
		}
		return err
	}
	if err := forbidden("replace", store.Put(ctx, key, strings.NewReader(text), int64(len(text)))); err != nil {
		return err
	}
	// A deletion that worked may still be denied its look for old versions.
	err := store.Delete(ctx, key)
	if _, look := store.Stat(ctx, key); errors.Is(look, blob.ErrNotFound) {
		err = nil
	} else if look != nil {
		return look
	}
	return forbidden("delete", err)
}
