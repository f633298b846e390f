package cli

import (
	"cmp"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/cli/profile"
)

func (a *app) quotaCommand() *cobra.Command {
	var memory, stored string
	var common bool
	cmd := &cobra.Command{
		Use:   "quota [NAME]",
		Short: "Set how much ledger memory and storage a customer may take",
		Long: `Set how much ledger memory a customer's running jobs may reserve, and how many bytes its jobs may store.
Jobs that are already admitted stay. "capline customers list" shows each customer's use and quota.

Unless you set them, the customers with running jobs divide nine tenths of the ledgers' room equally, and each may store 4 TiB.
Give the size "default" to take a setting back.`,
		Example: `  capline customers quota smith-llp --memory 2GiB --stored 500GiB
  capline customers quota --default --stored 1TiB
  capline customers quota smith-llp --memory default`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var request client.QuotaRequest
			if len(args) > 0 {
				request.Customer = args[0]
			}
			if common == (request.Customer != "") {
				return usageErrorf("name a customer, or else give --default")
			}
			if request.Memory, err = parseQuota("memory", memory); err != nil {
				return err
			}
			if request.Stored, err = parseQuota("stored", stored); err != nil {
				return err
			}
			if request.Memory == nil && request.Stored == nil {
				return usageErrorf("give --memory, --stored or both")
			}
			c, err := a.connect(profile.Operator)
			if err != nil {
				return err
			}
			if err := c.SetQuota(cmd.Context(), request); err != nil {
				return err
			}
			return a.emit(request, func(p *page) {
				p.linef("Set the quota of %s.", cmp.Or(request.Customer, "every customer that has none of its own"))
			})
		},
	}
	cmd.Flags().StringVar(&memory, "memory", "", "`size` of ledger memory for its running jobs")
	cmd.Flags().StringVar(&stored, "stored", "", "`size` of its jobs in the blob store")
	cmd.Flags().BoolVar(&common, "default", false, "set it for every customer that has none of its own")
	return cmd
}

// parseQuota returns nil for a flag that was not given.
func parseQuota(flag, text string) (*int64, error) {
	switch text {
	case "":
		return nil, nil
	case "default":
		return new(int64), nil
	}
	size, err := parseSize(text)
	if err != nil || size == 0 || size > math.MaxInt64 {
		return nil, usageErrorf(`--%s must be a size above zero, such as 2GiB or 1.5TB, or "default"`, flag)
	}
	return new(int64(size)), nil
}

func describeUsage(u *client.Usage) string {
	return humanize.IBytes(uint64(u.Used)) + " of " + humanize.IBytes(uint64(u.Quota))
}
