package cli

import (
	"context"

	"capline/internal/base/terminal"
	"capline/internal/cli/jobtext"
)

// confirmStandIn asks a person who may have forgotten --model, since what owners have read cannot be taken back. A script is not asked.
func (a *submitCommands) confirmStandIn(ctx context.Context) error {
	if !terminal.Is(a.stdin) || !terminal.Is(a.stderr) {
		return nil
	}
	a.notef("With no --model or --function, this runs the built-in classifier, which is %s. What volunteers read for it counts toward these documents' cap for good.", jobtext.StandIn)
	return a.confirm(ctx, "Spend their budget on the stand-in?")
}
