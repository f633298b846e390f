package cli

import (
	"math/rand/v2"

	"github.com/spf13/cobra"

	"capline/internal/customer/export"
	"capline/internal/customer/intake"
	"capline/internal/worker/function"
)

// sampleFlags have try run a random part of its input.
type sampleFlags struct {
	size  uint32
	seed  uint64
	given func(flag string) bool
}

func (f *sampleFlags) addTo(cmd *cobra.Command) {
	f.given = cmd.Flags().Changed
	cmd.Flags().Var((*positive)(&f.size), "sample", "run only so many `documents`, drawn at random")
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "the `number` that settles which documents --sample draws (default: a new one, which is printed)")
}

func (f sampleFlags) check() error {
	if f.size == 0 && f.given("seed") {
		return usageErrorf("--seed needs --sample")
	}
	return nil
}

// draw returns the rows to run and those to write, which are nil for all. A function that sees families is given them whole.
func (f sampleFlags) draw(in *intake.Input, program function.Program) (runs, writes func(row uint32) bool, _ *export.SampleReport) {
	if f.size == 0 {
		return nil, nil, nil
	}
	if !f.given("seed") {
		const easilyTyped = 1_000_000
		f.seed = rand.Uint64N(easilyTyped)
	}
	sample := in.Sample(int(f.size), f.seed)
	report := &export.SampleReport{Documents: sample.Size, Of: in.Documents, Seed: f.seed}
	if function.SeesGroups(program) {
		return sample.WithFamilies(), sample.Has, report
	}
	return sample.Has, sample.Has, report
}
