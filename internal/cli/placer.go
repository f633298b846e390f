package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"capline/internal/base/monitor"
	"capline/internal/base/sleep"
	"capline/internal/ledger/setup"
	"capline/internal/placer"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
)

// storeWithin is how long the blob store may take to show that it is this cluster's.
const storeWithin = time.Second

func (a *serverCommands) placerCommand() *cobra.Command {
	var flags serverFlags
	cmd := &cobra.Command{
		Use:   "placer --config PATH",
		Short: "Run a placer, which holds machines' connections and sees no key",
		Long: "Run a placer from a config that `capline init` wrote.\n\n" +
			"A placer keeps nothing on disk. To add one, copy a placer's config to another machine, give it a token from\n`capline invite --role placer NAME`, and run this there.",
		Example: "  capline placer --config cluster/placer-1",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := setup.LoadPlacer(flags.config)
			if err != nil {
				return usageErrorf("%w", err)
			}
			ctx, cancel := flags.apply(cmd, &config.Server)
			defer cancel()
			if err := runPlacer(ctx, config, a.logger()); ctx.Err() == nil {
				return err
			}
			return nil
		},
	}
	flags.addTo(cmd)
	return cmd
}

func runPlacer(ctx context.Context, config setup.PlacerConfig, log *slog.Logger) error {
	go placer.TuneRuntime(ctx)
	store, err := config.OpenStore()
	if err != nil {
		return err
	}
	var ready atomic.Bool
	registry := monitor.NewRegistry()
	// The placer's other metrics begin only once a ledger has given it a certificate.
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "capline_placer_ready", Help: "1 while the placer reaches the ledgers."}, func() float64 {
		if ready.Load() {
			return 1
		}
		return 0
	}))
	stopMonitor, err := monitor.Start(config.Metrics, registry, func() error {
		if err := strangeStore(ctx, store); err != nil || ready.Load() {
			return err
		}
		return errors.New("no ledger answers")
	})
	if err != nil {
		return err
	}
	defer stopMonitor()

	var learnt atomic.Pointer[[]string]
	learnt.Store(new([]string))
	known := func() []string { return slices.Concat(*learnt.Load(), config.Ledgers) }
	findLedgers := func(ctx context.Context) []string {
		posted, _ := store.PostedLedgers(ctx) // It is only a hint, and a store that fails is reported elsewhere.
		return layout.Layout{Nodes: posted}.Addrs()
	}
	var credential *pki.Credential
	err = await(ctx, log, "a ledger", func() (err error) {
		if credential, err = pki.PlacerCredential(ctx, config.Root, config.Token, known); err != nil {
			learnt.Store(new(findLedgers(ctx)))
		}
		return err
	})
	if err != nil {
		return err
	}
	go credential.KeepFresh(ctx, log)
	registry.MustRegister(monitor.Certificate("placer", credential.Expires))
	if err := await(ctx, log, "the blob store", func() error { return strangeStore(ctx, store) }); err != nil {
		return err
	}
	// Listening only now lets machines move on at once from a placer that cannot serve them.
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return fmt.Errorf("cannot serve: %w", err)
	}
	log.Info("started", "listen", config.Listen, "metrics", config.Metrics)
	return placer.Run(context.WithoutCancel(ctx), placer.Config{
		Leave: ctx.Done(), StoreProblem: watchStore(ctx, store), Zone: config.Zone, Kin: rollcall.KinOf(config.Token, config.Zone),
		Listener: listener, Credential: credential, Ledgers: config.Ledgers, Blobs: store.Store,
		TicketKey: config.TicketKey, CacheBytes: config.CacheMiB << 20, Logger: log, Metrics: registry,
		FindLedgers: findLedgers, PostedLife: store.PostedLife, Ready: ready.Store, LedgersChanged: func(addrs []string) { learnt.Store(&addrs) },
	})
}

// strangeStore reports a store that is not this cluster's. One that is only down is no reason to turn callers away,
// since the ledgers can tell them so.
func strangeStore(ctx context.Context, store *setup.Store) error {
	ctx, cancel := context.WithTimeout(ctx, storeWithin)
	defer cancel()
	if err := store.Check(ctx); errors.Is(err, setup.ErrStrangeStore) {
		return err
	}
	return nil
}

// watchStore returns a function that says why the store has failed two checks in a row. An idle placer would not know otherwise.
func watchStore(ctx context.Context, store *setup.Store) (problem func() string) {
	const checkEvery, recheckAfter, checkWithin = 5 * time.Second, time.Second, 10 * time.Second
	var last atomic.Value
	last.Store("")
	go func() {
		for pause := checkEvery; sleep.For(ctx, pause); {
			checking, cancel := context.WithTimeout(ctx, checkWithin)
			switch err := store.CheckJobs(checking); {
			case err == nil:
				last.Store("")
				pause = checkEvery
			case pause == recheckAfter:
				last.Store(err.Error())
			default:
				pause = recheckAfter
			}
			cancel()
		}
	}()
	return func() string { return last.Load().(string) }
}

// await repeats try until it succeeds, or this placer's token is refused or from an earlier secret, so that servers may start in any order.
func await(ctx context.Context, log *slog.Logger, what string, try func() error) error {
	const longestPause = 2 * time.Second
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, longestPause) {
		err := try()
		if _, rotated := errors.AsType[*pki.RotatedError](err); err == nil || rotated || errors.Is(err, pki.ErrTokenRefused) {
			return err
		}
		if pause == longestPause {
			log.Warn("waiting for "+what, "error", err)
		}
		if !sleep.For(ctx, pause) {
			return ctx.Err()
		}
	}
}
