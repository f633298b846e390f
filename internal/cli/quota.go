package cli

import (
	"cmp"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/cli/profile"
	"capline/internal/ledger/directory"
)

func (a *accountCommands) quotaCommand() *cobra.Command {
	var memory, stored, share string
	var common bool
	cmd := &cobra.Command{
		Use:   "quota [NAME]",
		Short: "Set how much ledger memory and storage a customer may take, and its share of the fleet",
		Long: `Set how much ledger memory a customer's running jobs may reserve, and how many bytes its jobs may store.
Jobs that are already admitted stay. "capline customers list" shows each customer's use and quota.

Unless you set them, a customer may reserve what others leave of nine tenths of the ledgers' room, and at least an equal share,
and may store 4 TiB.
Customers who have work divide the fleet in the ratio of their shares, which are 1 unless you set them. A change applies to running jobs.
Give "default" to take a setting back.`,
		Example: `  capline customers quota smith-llp --memory 2GiB --stored 500GiB
  capline customers quota smith-llp --share 3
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
			request.Memory, err = parseQuota("memory", memory)
			if err != nil {
				return err
			}
			request.Stored, err = parseQuota("stored", stored)
			if err != nil {
				return err
			}
			request.Share, err = parseShare(share)
			if err != nil {
				return err
			}
			if request.Memory == nil && request.Stored == nil && request.Share == nil {
				return usageErrorf("give --memory, --stored or --share")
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
	cmd.Flags().StringVar(&share, "share", "", "its `weight` against other customers for the fleet's time, from 1 to 1000")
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

// parseShare returns nil for a flag that was not given.
func parseShare(text string) (*int64, error) {
	if text == "" || text == "default" {
		return parseQuota("share", text)
	}
	share, err := strconv.ParseInt(text, 10, 64)
	if err != nil || share < 1 || share > directory.MaxShare {
		return nil, usageErrorf(`--share must be a whole number from 1 to %d, or "default"`, directory.MaxShare)
	}
	return &share, nil
}

func describeUsage(u *client.Usage) string {
	return humanize.IBytes(uint64(u.Used)) + " of " + humanize.IBytes(uint64(u.Quota))
}
